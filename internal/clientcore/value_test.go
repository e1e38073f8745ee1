package clientcore_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
)

func TestOversizedValueIsTooLarge(t *testing.T) {
	store := clienttest.Start(t, clienttest.Options{}).NewClient(t, 0)
	largest := clientcore.Zeros(math.MaxInt64)
	for name, value := range map[string]clientcore.Value{
		"one byte too long":    clientcore.Zeros(clientcore.MaxObjectSize + 1),
		"sum wraps below zero": clientcore.Concat(largest, clientcore.Zeros(1)),
		"sum wraps to one":     clientcore.Concat(largest, largest, clientcore.Zeros(3)),
	} {
		_, err := store.ReadValue(t.Context(), value)
		require.ErrorIs(t, err, clientcore.ErrTooLarge, name)
		_, err = store.Apply(t.Context(), clientcore.Put("key", value))
		require.ErrorIs(t, err, clientcore.ErrTooLarge, name)
		_, err = store.Update(t.Context(), func(tx *clientcore.Tx) error {
			tx.Apply(clientcore.Put("key", value), clientcore.Append("key", value))
			_, err := tx.Get(t.Context(), "key")
			return err
		})
		require.ErrorIs(t, err, clientcore.ErrTooLarge, name)
	}
}
