package fusedevice

import (
	"time"

	"tierstore.example/tierstore/internal/base/clock"
)

// GetDeadline returns the time at which the result of GetContext ends, unless Sleep postpones that.
func (r *Request) GetDeadline() time.Time {
	r.GetContext()
	return time.Now().Add(r.call.deadline - clock.Now())
}
