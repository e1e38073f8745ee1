package backup

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
	"tierstore.example/tierstore/internal/frontend/snapshotrestore"
)

// Each user of these tests is in the group with the same number. Users 1 and 2 are also in sharedGID.
const userCount, sharedGID = 3, 9

// The size of a file tells whether it is of the saved tree.
const savedSize, otherSize = 1, 2

// storeState has the Info of each key. The root has the key "".
type storeState map[string]clientcore.Info

func readStoreState(ctx context.Context, store *clientcore.Client) (storeState, error) {
	state := make(storeState)
	for entry, err := range store.ListAll(ctx, clientcore.ListRequest{}) {
		if err != nil {
			return nil, err
		}
		if key := strings.TrimPrefix(entry.Key, clientcore.RootKey); !strings.HasPrefix(key, clientcore.ReservedPrefix) {
			state[key] = entry.Info
		}
	}
	return state, nil
}

// getShownAccess returns the mode and the owner that a mount shows.
func (s storeState) getShownAccess(key string) clientcore.Attributes {
	access := s[key].Attributes
	for parent := key; parent != ""; {
		parent = object.GetParent(parent)
		access.InheritAccess(key, new(s[parent].Attributes))
	}
	access.Mode = cmp.Or(access.Mode, 0o777)
	return access.GetAccess()
}

func (s storeState) getPermissions(key string, uid uint32) uint32 {
	switch access := s.getShownAccess(key); {
	case access.UID == uid:
		return access.Mode >> 6 & 7
	case access.GID == uid || access.GID == sharedGID && uid < userCount:
		return access.Mode >> 3 & 7
	default:
		return access.Mode & 7
	}
}

// getFilePermissions returns the bits for reading and writing that uid can use.
func (s storeState) getFilePermissions(key string, uid uint32) uint32 {
	if _, exists := s[key]; !exists {
		return 0
	}
	for parent := key; parent != ""; {
		if parent = object.GetParent(parent); s.getPermissions(parent, uid)&1 == 0 {
			return 0
		}
	}
	return s.getPermissions(key, uid) & 6
}

func newRandomPut(random *rand.Rand, key string, size int) clientcore.Mutation {
	var access clientcore.Attributes
	modes := []uint32{0o100600, 0o100640, 0o100644, 0o100666}
	if object.IsDirectory(key) || key == clientcore.RootKey {
		modes, size = []uint32{0o40700, 0o40750, 0o40711, 0o40755, 0o40755, 0o40777, 0o41777}, 0
	}
	if random.IntN(3) > 0 {
		access = clientcore.Attributes{Mode: modes[random.IntN(len(modes))], UID: random.Uint32N(userCount)}
		access.GID = []uint32{access.UID, sharedGID}[random.IntN(2)]
	}
	return clientcore.Put(key, clientcore.Bytes(make([]byte, size))).WithAttributes(access, object.SetAccess)
}

// putRandomTree gives each key that isSelected accepts a random mode and owner, or none.
func putRandomTree(t *testing.T, store *clientcore.Client, random *rand.Rand, size int, isSelected func(key string) bool) {
	var puts []clientcore.Mutation
	for _, key := range []string{clientcore.RootKey, "a/", "a/f", "a/b/", "a/b/f", "a/b/c/", "a/b/c/f", "a/b/z", "a/d/", "a/d/f", "f", "x/", "x/f", "x/c/", "x/c/f"} {
		if isSelected(key) {
			puts = append(puts, newRandomPut(random, key, size))
		}
	}
	if len(puts) > 0 {
		_, err := store.Apply(t.Context(), puts...)
		require.NoError(t, err)
	}
}

// commitMonitor splits the transactions of a restore, checks the state after each, and interrupts the restore once.
type commitMonitor struct {
	mutex sync.Mutex
	// checkState is nil outside a restore.
	checkState     func()
	remainingCount int
	// keepsTransactions turns the splitting off.
	keepsTransactions bool
}

type monitoredMetadata struct {
	object.Metadata
	*commitMonitor
}

func (m monitoredMetadata) Submit(ctx context.Context, transaction *object.Transaction) (object.Outcome, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	switch {
	case m.checkState == nil:
		return m.Metadata.Submit(ctx, transaction)
	case !m.keepsTransactions && slices.ContainsFunc(transaction.Mutations, func(other object.Mutation) bool { return other.Key != transaction.Mutations[0].Key }):
		return object.Outcome{}, object.ErrTooLarge
	case m.remainingCount == 0:
		return object.Outcome{}, object.ErrInvalid
	}
	m.remainingCount--
	defer m.checkState()
	return m.Metadata.Submit(ctx, transaction)
}

func (m *commitMonitor) setCheck(checkState func(), commitCount int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.checkState, m.remainingCount = checkState, commitCount
}

func startMonitoredStore(t *testing.T) (*clientcore.Client, *commitMonitor) {
	monitor := new(commitMonitor)
	return clienttest.Start(t, clienttest.Options{WrapMetadata: func(_ int, metadata object.Metadata) object.Metadata {
		return monitoredMetadata{metadata, monitor}
	}}).NewClient(t, 0), monitor
}

// checkRestore runs restore with an interruption after commitCount commits, and then to its end. It returns the states before and after.
func (m *commitMonitor) checkRestore(
	t *testing.T, store *clientcore.Client, saved storeState, mapping keyMapping, commitCount int, restore func(isRepeated bool) error,
) (before, after storeState) {
	before, err := readStoreState(t.Context(), store)
	require.NoError(t, err)
	checkState := func() {
		state, err := readStoreState(t.Context(), store)
		assert.NoError(t, err)
		for savedKey := range saved {
			if savedKey == "" || object.IsDirectory(savedKey) || !mapping.Contains(savedKey) {
				continue
			}
			key := mapping.mapKey(savedKey)
			for uid := uint32(1); uid <= userCount; uid++ {
				allowed := saved.getFilePermissions(savedKey, uid)
				if state[key].Version == before[key].Version {
					allowed |= before.getFilePermissions(key, uid)
				}
				assert.Zero(t, state.getFilePermissions(key, uid)&^allowed, "user %d, key %q\nsaved  %s\nbefore %s\nnow    %s", uid, key, saved, before, state)
			}
		}
	}
	m.setCheck(checkState, commitCount)
	err = restore(false)
	if m.setCheck(checkState, -1); err != nil {
		require.ErrorIs(t, err, clientcore.ErrInvalid)
		require.NoError(t, restore(true))
	}
	m.setCheck(nil, 0)
	after, err = readStoreState(t.Context(), store)
	require.NoError(t, err)
	for savedKey, info := range saved {
		if savedKey != "" && mapping.Contains(savedKey) {
			restored := after[mapping.mapKey(savedKey)]
			require.NotZero(t, restored.Version, savedKey)
			require.Equal(t, info.Size, restored.Size, savedKey)
			require.Empty(t, restored.Extended, savedKey)
			if info.Mode != 0 && object.GetParent(mapping.mapKey(savedKey)) != mapping.getParent() {
				require.Equal(t, info.GetAccess(), restored.GetAccess(), savedKey)
			}
		}
	}
	return before, after
}

func (s storeState) String() (text string) {
	for _, key := range slices.Sorted(maps.Keys(s)) {
		text += fmt.Sprintf("%q=%o,%d:%d ", key, s[key].Mode&0o7777, s[key].UID, s[key].GID)
	}
	return text
}

func forEachSeed(t *testing.T, test func(*testing.T, *rand.Rand)) {
	for seed := range uint64(60) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { test(t, rand.New(rand.NewPCG(seed, 0))) })
	}
}

func getRandomSelection(random *rand.Rand) Selection {
	return []Selection{{}, {Prefix: "a/"}, {Prefix: "a/b/"}, {Prefix: "a/b/"}, {"a/b/f", true}}[random.IntN(5)]
}

func TestRestoreNeverWidensAccess(t *testing.T) {
	forEachSeed(t, func(t *testing.T, random *rand.Rand) {
		source := clienttest.New(t)
		putRandomTree(t, source, random, savedSize, func(string) bool { return true })
		saved, err := readStoreState(t.Context(), source)
		require.NoError(t, err)
		options := Options{getRandomSelection(random), []string{"", "", "x/"}[random.IntN(3)], random.IntN(2) == 0}
		var archive bytes.Buffer
		write := []func(context.Context, *clientcore.Client, string, io.Writer) (Summary, error){Write, writeUnordered}[random.IntN(2)]
		_, err = write(t.Context(), source, []string{"", options.Selection.Prefix}[random.IntN(2)], &archive)
		require.NoError(t, err)
		mapping, err := newKeyMapping(&options, "")
		require.NoError(t, err)
		isInDestination := Selection{mapping.destination, mapping.IsExact}.Contains

		store, monitor := startMonitoredStore(t)
		putRandomTree(t, store, random, otherSize, func(key string) bool {
			isEmptyDestination := key == clientcore.RootKey || key == mapping.destination && object.IsDirectory(key)
			return random.IntN(3) > 0 && (options.MayOverwrite || isEmptyDestination || !isInDestination(key))
		})
		before, after := monitor.checkRestore(t, store, saved, mapping, random.IntN(30), func(isRepeated bool) error {
			options.MayOverwrite = options.MayOverwrite || isRepeated
			return restoreFromPipe(t, store, archive.Bytes(), options)
		})
		for key, info := range after {
			if _, existed := before[key]; existed && !isInDestination(key) {
				require.Equal(t, before[key].Version, info.Version, key)
			} else if !existed && key != "" && !isInDestination(key) && info.UID != 0 {
				require.True(t, !mapping.isMove() && saved[key].UID == info.UID, "ancestor %q belongs to user %d", key, info.UID)
			}
		}
	})
}

func TestSnapshotRestoreNeverWidensAccess(t *testing.T) {
	forEachSeed(t, func(t *testing.T, random *rand.Rand) {
		store, monitor := startMonitoredStore(t)
		putRandomTree(t, store, random, savedSize, func(key string) bool { return key != clientcore.RootKey || random.IntN(3) > 0 })
		saved, err := readStoreState(t.Context(), store)
		require.NoError(t, err)
		_, err = store.CreateSnapshot(t.Context(), "saved", "")
		require.NoError(t, err)
		snapshot, err := store.OpenSnapshot(t.Context(), "saved")
		require.NoError(t, err)
		putRandomTree(t, store, random, otherSize, func(string) bool { return random.IntN(2) == 0 })
		deleted := []string{"a/", "a/b/", "a/b/f", "x/"}[random.IntN(4)]
		for key := range saved {
			if strings.HasPrefix(key, deleted) {
				_, err = store.Apply(t.Context(), clientcore.Delete(key))
				require.NoError(t, err)
			}
		}
		selection := getRandomSelection(random)
		options := snapshotrestore.Options{Prefix: selection.Prefix}
		if selection.IsExact {
			options = snapshotrestore.Options{Key: selection.Prefix}
		}
		monitor.checkRestore(t, store, saved, keyMapping{selection, selection.Prefix}, random.IntN(15), func(bool) error {
			_, err := snapshotrestore.Restore(t.Context(), snapshot, options)
			return err
		})
		_, err = snapshotrestore.Restore(t.Context(), snapshot, snapshotrestore.Options{})
		require.NoError(t, err)
		restored, err := readStoreState(t.Context(), store)
		require.NoError(t, err)
		require.Equal(t, saved.String(), restored.String())
	})
}
