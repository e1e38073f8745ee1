package clientcore

import (
	"context"
	"fmt"
	"time"

	"tierstore.example/tierstore/internal/rpc/clientwire"
)

// maxRequestAge leaves a commit enough of its lifetime to survive a failover.
const maxRequestAge = clientwire.TransactionLifetime - 3*time.Second

type requestAgeKey struct{}

// WithRequestAge is for a server that commits on behalf of a remote caller. getAge returns the
// time since the caller sent its request, by which each commit under the result shortens its
// lifetime, or an error that stops the commit. It runs after the commit has read the clock,
// so no pause of the process can separate the check from the deadline.
func WithRequestAge(ctx context.Context, getAge func() (time.Duration, error)) context.Context {
	return context.WithValue(ctx, requestAgeKey{}, getAge)
}

func getRequestAge(ctx context.Context) (time.Duration, error) {
	getAge, _ := ctx.Value(requestAgeKey{}).(func() (time.Duration, error))
	if getAge == nil {
		return 0, nil
	}
	age, err := getAge()
	if err == nil && age > maxRequestAge {
		err = fmt.Errorf("the request arrived %v ago, limit %v: %w", age, maxRequestAge, ErrUnavailable)
	}
	return age, err
}
