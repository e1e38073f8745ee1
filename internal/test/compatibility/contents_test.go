package compatibility

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
)

// The archives hold the result of these histories under each of the prefixes,
// so neither may change.
var recordedPrefixes = []string{destagedPrefix, checkpointedPrefix, loggedPrefix}

const (
	destagedPrefix     = "destaged/"
	checkpointedPrefix = "checkpointed/"
	loggedPrefix       = "logged/"
)

var testAttributes = clientcore.Attributes{
	Mode: 0o100640, UID: 1001, GID: 1002, AccessTime: 1e18, ModifyTime: 1e18 + 1,
	Extended: []clientcore.ExtendedAttribute{{Name: "user.color", Value: "blue"}},
}

// makeContent returns compressible bytes that differ by seed and in each 4 KiB.
func makeContent(seed string, length int) []byte {
	var data []byte
	for len(data) < length {
		data = append(data, bytes.Repeat(fmt.Appendf(nil, "%-10.10s%06d", seed, len(data)>>12), 256)...)
	}
	return data[:length]
}

// history is the writes of one key, one transaction each, and their result.
type history struct {
	key    string
	writes []clientcore.Mutation
	// expected is nil if the key does not exist afterwards.
	expected      []byte
	hasAttributes bool
}

// buildHistories returns every kind of object. store uploads the large values; without it they are left out of writes.
func buildHistories(t *testing.T, store *clientcore.Client, prefix string) []history {
	put := func(name string, length int) history {
		key, data := prefix+name, makeContent(prefix[:3]+name, length)
		value := clientcore.Bytes(data)
		if store != nil && length > object.MaxInlineSize {
			var err error
			value, err = store.Upload(t.Context(), bytes.NewReader(data))
			require.NoError(t, err)
		}
		return history{key: key, writes: []clientcore.Mutation{clientcore.Put(key, value)}, expected: append([]byte{}, data...)}
	}
	extend := func(h history, expected []byte, writes ...clientcore.Mutation) history {
		h.writes, h.expected = append(h.writes, writes...), expected
		return h
	}
	patch := func(h history, offset int) history {
		data, tail := makeContent("patch", 100), makeContent("tail", 200)
		return extend(h, slices.Concat(h.expected[:offset], data, h.expected[offset+len(data):], tail),
			clientcore.Patch(h.key, int64(offset), clientcore.Bytes(data)), clientcore.Append(h.key, clientcore.Bytes(tail)))
	}
	attributes, sparse, truncated := put("attributes", 500), put("sparse", 300), put("truncated", 100<<10)
	attributes.hasAttributes = true
	const mask = object.SetMode | object.SetUID | object.SetGID | object.SetAccessTime | object.SetModifyTime
	return []history{
		put("empty", 0), put("tiny", 10), put("small", 3000), put("nested/directory/file", 20000), put("two-blocks", 4<<20+5000),
		put("empty-directory/", 0), patch(put("patched-small", 2000), 700), patch(put("patched-large", 200<<10), 70000),
		extend(put("overwritten", 900), makeContent("new", 800), clientcore.Put(prefix+"overwritten", clientcore.Bytes(makeContent("new", 800)))),
		extend(put("deleted-small", 1000), nil, clientcore.Delete(prefix+"deleted-small")),
		extend(put("deleted-large", 80<<10), nil, clientcore.Delete(prefix+"deleted-large")),
		extend(attributes, attributes.expected, clientcore.SetAttributes(attributes.key, testAttributes, mask)),
		extend(sparse, slices.Concat(sparse.expected, make([]byte, 1<<20-300)), clientcore.Truncate(sparse.key, 1<<20)),
		extend(truncated, truncated.expected[:70000], clientcore.Truncate(truncated.key, 70000)),
		extend(history{key: prefix + "counter"}, []byte("42"), clientcore.Add(prefix+"counter", 50), clientcore.Add(prefix+"counter", -8)),
	}
}

func writeContents(t *testing.T, store *clientcore.Client, prefix string) {
	t.Helper()
	var group errgroup.Group
	for _, h := range buildHistories(t, store, prefix) {
		group.Go(func() error {
			for index, write := range h.writes {
				if _, err := store.Apply(t.Context(), write); err != nil {
					return fmt.Errorf("write %d of %q: %w", index, h.key, err)
				}
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())
}

// verifyContents compares each object under prefix, and the listing.
func verifyContents(t *testing.T, store *clientcore.Client, prefix string) {
	t.Helper()
	expectedKeys := []string{prefix, prefix + "nested/", prefix + "nested/directory/"}
	for _, h := range buildHistories(t, nil, prefix) {
		actual, err := store.Get(t.Context(), h.key)
		if h.expected == nil {
			if !errors.Is(err, clientcore.ErrNotFound) {
				t.Errorf("Get(%q) = %v, expected ErrNotFound", h.key, err)
			}
			continue
		}
		expectedKeys = append(expectedKeys, h.key)
		if err != nil || !bytes.Equal(actual.Data, h.expected) {
			t.Errorf("Get(%q) = %d bytes %.16q, %v; expected %d bytes %.16q", h.key, len(actual.Data), actual.Data, err, len(h.expected), h.expected)
		}
		actual.ChangeTime = 0
		if h.hasAttributes && !reflect.DeepEqual(actual.Attributes, testAttributes) {
			t.Errorf("attributes of %q are %+v, expected %+v", h.key, actual.Attributes, testAttributes)
		}
	}
	var actualKeys []string
	for entry, err := range store.ListAll(t.Context(), clientcore.ListRequest{Prefix: strings.TrimSuffix(prefix, "/")}) {
		require.NoError(t, err)
		actualKeys = append(actualKeys, entry.Key)
	}
	slices.Sort(expectedKeys)
	if !slices.Equal(actualKeys, expectedKeys) {
		t.Errorf("keys under %q are %q, expected %q", prefix, actualKeys, expectedKeys)
	}
}
