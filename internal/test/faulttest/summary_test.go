package faulttest

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"
)

func (r response) getDuration() time.Duration { return r.returnTime - r.callTime }

// getInterfaceName returns the name of the interface that s uses.
func (s *session) getInterfaceName() string {
	switch {
	case s.isMount():
		return "mount"
	case s.isS3():
		return "S3"
	}
	return "client"
}

// logResponses summarizes the latencies and the failures of each interface, which show how near a passing test was to its limits.
func (o *observer) logResponses() {
	for _, name := range []string{"client", "S3", "mount"} {
		responses := o.selectResponses(func(r response) bool { return r.session.getInterfaceName() == name })
		failures := make(map[int][]response)
		for _, r := range responses {
			if r.isFailure() && !errors.Is(r.err, context.Canceled) {
				index := slices.IndexFunc(explicitErrors, func(sentinel error) bool { return errors.Is(r.err, sentinel) })
				failures[index] = append(failures[index], r)
			}
		}
		for _, index := range slices.Sorted(maps.Keys(failures)) {
			first := failures[index][0]
			o.t.Logf("%s: %d failures like that of kind %d through %s from %.2fs to %.2fs: %v",
				name, len(failures[index]), first.kind, first.session.name, first.callTime.Seconds(), first.returnTime.Seconds(), first.err)
		}
		writes := slices.DeleteFunc(slices.Clone(responses), func(r response) bool { return r.kind != kindPut || r.err != nil })
		if len(writes) == 0 {
			continue
		}
		compareDurations := func(a, b response) int { return cmp.Compare(a.getDuration(), b.getDuration()) }
		slices.SortFunc(writes, compareDurations)
		slowest := slices.MaxFunc(responses, compareDurations)
		o.t.Logf("%s: the median put took %d ms, and the slowest request %d ms, of kind %d through %s from %.2fs", name,
			writes[len(writes)/2].getDuration().Milliseconds(), slowest.getDuration().Milliseconds(), slowest.kind, slowest.session.name, slowest.callTime.Seconds())
	}
}
