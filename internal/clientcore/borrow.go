package clientcore

import (
	"context"

	"tierstore.example/tierstore/internal/rpc/transport"
)

// loan is the memory of a borrowed Object that the client reuses afterwards.
type loan struct{ payload []byte }

// keepPayload takes the reply to request, unless the cache may refer to it. l may be nil.
func (l *loan) keepPayload(request *ReadRequest, payload []byte) {
	if l != nil && !request.IsShared && !request.Pin {
		l.payload = payload
	}
}

// Borrow is Read without a copy or an allocation of the content of a small object. It returns the error
// of use, which must not change the Data or the attributes of the object, nor keep them after it has returned.
func (v *readScope) Borrow(ctx context.Context, request ReadRequest, use func(Object) error) error {
	var borrowed loan
	object, err := requireObject(v.readWithLoan(ctx, &request, &borrowed))
	if err == nil {
		err = use(object)
	}
	transport.ReleaseSmallPayload(borrowed.payload)
	return err
}
