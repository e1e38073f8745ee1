package clientcore_test

import (
	"bytes"
	"errors"
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
)

// The replies of all keys have one size class, so a buffer that is reused too early shows another key's bytes.
func TestBorrowedObjectsAndOwnedOnesKeepTheirBytes(t *testing.T) {
	const keyCount, readCount, size = 8, 400, 3000
	c := clienttest.Start(t, clienttest.Options{}).NewClient(t, 0)
	getContent := func(index int) []byte { return bytes.Repeat([]byte{byte(index + 1)}, size) }
	for index := range keyCount {
		putObject(t, c, fmt.Sprint(index), getContent(index))
	}
	var readers sync.WaitGroup
	for index := range keyCount {
		readers.Go(func() {
			check := func(result clientcore.Object) error {
				if !bytes.Equal(result.Data, getContent(index)) {
					return fmt.Errorf("key %d has the bytes of another", index)
				}
				return nil
			}
			request := clientcore.ReadRequest{Key: fmt.Sprint(index), Length: clientcore.ToEnd}
			first, err := c.Read(t.Context(), request)
			assert.NoError(t, err)
			for count := range readCount {
				request.IsShared = count%50 == 49
				assert.NoError(t, c.Borrow(t.Context(), request, check))
				request.IsShared = false
				owned, err := c.Read(t.Context(), request)
				assert.NoError(t, errors.Join(err, check(owned)))
				clear(owned.Data)
			}
			assert.NoError(t, check(first))
		})
	}
	readers.Wait()
}

func TestBorrowReturnsErrorOfReadOrOfItsFunction(t *testing.T) {
	c := clienttest.Start(t, clienttest.Options{}).NewClient(t, 0)
	errUse := errors.New("error of use")
	borrow := func() error {
		return c.Borrow(t.Context(), clientcore.ReadRequest{Key: "key"}, func(clientcore.Object) error { return errUse })
	}
	require.ErrorIs(t, borrow(), clientcore.ErrNotFound)
	putObject(t, c, "key", nil)
	require.ErrorIs(t, borrow(), errUse)
}
