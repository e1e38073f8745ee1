package objectserver

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
)

type growthStorage struct {
	Storage
	destageErr error
	notedBytes int
}

func (s *growthStorage) DestageKey(context.Context, string) error { return s.destageErr }

func (s *growthStorage) NoteGrowth(_ string, byteCount int) { s.notedBytes += byteCount }

func TestPatchAtTheExtentLimitIsRetriedWhileExtentsAreMerged(t *testing.T) {
	for _, testCase := range []struct {
		kind       object.MutationKind
		destageErr error
		expected   object.Status
		mayRetry   bool
	}{
		{object.Patch, object.ErrOverloaded, object.StatusBusy, true},
		{object.Append, context.DeadlineExceeded, object.StatusBusy, true},
		{object.Patch, nil, object.StatusTooLarge, true},
		{object.Patch, object.ErrTooLarge, object.StatusTooLarge, false},
		{object.Put, object.ErrOverloaded, object.StatusTooLarge, false},
	} {
		s := &Server{config: Config{Storage: &growthStorage{destageErr: testCase.destageErr}}}
		status, mayRetry := s.destageAfterRefusal(t.Context(), &object.Mutation{Kind: testCase.kind}, object.StatusTooLarge)
		require.Equal(t, testCase.expected, status, "%+v", testCase)
		require.Equal(t, testCase.mayRetry, mayRetry, "%+v", testCase)
	}
}

func TestPutOfManyShortExtentsStartsDefragmentation(t *testing.T) {
	for length, expected := range map[int64]bool{8: true, 4 << 20: false} {
		storage := new(growthStorage)
		s := &Server{config: Config{Storage: storage}}
		s.noteGrowth(&object.Mutation{Kind: object.Put, Value: slices.Repeat(object.Value{{Length: length}}, 1000)}, 0)
		require.Equal(t, expected, storage.notedBytes > 0, "extents of %d bytes", length)
	}
}
