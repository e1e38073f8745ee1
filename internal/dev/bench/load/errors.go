package load

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/dev/bench/report"
)

var errorKinds = slices.Concat(object.SentinelErrors, []error{errRetryTimeout, context.DeadlineExceeded})

// errorCounter is indexed like errorKinds, with other errors last. It takes no
// lock, because under overload nearly every operation fails.
type errorCounter []struct {
	count   atomic.Int64
	example string
}

func (c errorCounter) add(err error) {
	index := 0
	for index < len(errorKinds) && !errors.Is(err, errorKinds[index]) {
		index++
	}
	if c[index].count.Add(1) == 1 {
		c[index].example = err.Error()
	}
}

// export returns the counts by kind, once every add has returned.
func (c errorCounter) export() map[string]report.ErrorCount {
	counts := map[string]report.ErrorCount{}
	for index := range c {
		kind := "other"
		if index < len(errorKinds) {
			kind = errorKinds[index].Error()
		}
		if count := c[index].count.Load(); count > 0 {
			counts[kind] = report.ErrorCount{Count: count, Example: c[index].example}
		}
	}
	return counts
}
