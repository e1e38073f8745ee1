package transport_test

import (
	"context"
	"testing"
	"time"

	"tierstore.example/tierstore/internal/rpc/transport"
	"tierstore.example/tierstore/internal/rpc/transport/transporttest"
)

func TestHandlerGetsAsLongAsTheCallerWaits(t *testing.T) {
	networks := transporttest.Start(t, 3)
	getDeadline := transport.NewProcedure[struct{}, time.Time](138, transport.AccessNode)
	getDeadline.Handle(networks.GetNetwork(2), func(ctx context.Context, _ struct{}) (time.Time, error) {
		deadline, _ := ctx.Deadline()
		return deadline, nil
	})
	for _, timeout := range []time.Duration{time.Hour, 24 * time.Hour} {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		deadline, err := getDeadline.CallNode(ctx, networks.GetNetwork(1), 2, struct{}{})
		cancel()
		if err != nil || !deadline.IsZero() && time.Until(deadline) < timeout/2 {
			t.Errorf("with a timeout of %v the handler's deadline is %v and the error %v, expected none or a later one", timeout, deadline, err)
		}
	}
}
