package executor_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/metadata/executor"
	"tierstore.example/tierstore/internal/metadata/executor/executortest"
)

// damagedStore fails each read that reaches the value of damagedKey.
type damagedStore struct {
	*executortest.Store
	damagedKey string
}

type damagedSnapshot struct {
	executor.Snapshot
	executor.Iterator
	damagedKey string
	err        error
}

func (s *damagedStore) NewSnapshot() (executor.Snapshot, error) {
	snapshot, err := s.Store.NewSnapshot()
	return &damagedSnapshot{Snapshot: snapshot, damagedKey: s.damagedKey}, err
}

func (s *damagedSnapshot) Read(lower, upper []byte, read func(executor.Iterator) error) error {
	return s.Snapshot.Read(lower, upper, func(iterator executor.Iterator) error {
		s.Iterator = iterator
		if err := read(s); err != nil {
			return err
		}
		return s.err
	})
}

func (s *damagedSnapshot) Value() []byte {
	if string(s.Key()) == s.damagedKey {
		s.err = object.ErrCorrupt
	}
	return s.Iterator.Value()
}

func TestScrubFindsDamageThatNoRequestReads(t *testing.T) {
	h := newHarness(t, 1)
	for index := range 500 {
		h.commitTransaction(h.newTransaction(nil, newPut(fmt.Sprintf("key%03d", index), "content")))
	}
	h.checkpoint(0, true, h.closed)
	// The second key lies behind the scrub's position, so it needs a second pass.
	store := &damagedStore{Store: h.stores[0]}
	e, err := executor.Open(executor.Config{Partition: h.partitions[0], Store: store, Stable: &h.stable, FlushInterval: time.Minute})
	require.NoError(t, err)
	for _, store.damagedKey = range []string{"rkey499", "rkey000"} {
		err = nil
		stepCount := 0
		for ; err == nil && stepCount < 20; stepCount++ {
			h.now += 500 * time.Millisecond
			require.True(t, e.NeedsMaintenance(h.now))
			err = e.Maintain(h.now, h.closed)
		}
		require.ErrorIs(t, err, object.ErrCorrupt, "damaged key %q", store.damagedKey)
		require.Greater(t, stepCount, 1, "steps until key %q", store.damagedKey)
	}
}
