package cachelease

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
)

func TestDamagedRecordIsAMiss(t *testing.T) {
	holder := NewHolder(1, NewTable(1<<20, (*object.Record).GetMemorySize))
	record := &object.Record{Value: object.NewInlineValue([]byte("price=100"))}
	call := holder.NewCall(0, 1)
	holder.AcceptLookup(&call, &Reply{Validity: time.Second}, "key", nil, record)
	require.True(t, holder.Get(0, "key", 0).IsFresh)
	record.Value[0].Data[6] ^= 8
	require.Zero(t, holder.Get(0, "key", 0))
}
