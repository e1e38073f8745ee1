package executor

import "time"

// A store whose hot records are cached can stay damaged for long without a failed
// read. Meanwhile it counts as a durable copy, for which the log is truncated (I1).
// So each executor reads through its store in small steps, again and again.
const (
	scrubInterval = 500 * time.Millisecond
	// A step ends after scrubStepLength pairs or scrubStepSize bytes.
	scrubStepLength, scrubStepSize = 128, 128 << 10
)

// scrub is the progress of the pass through the store.
type scrub struct {
	// next is the store key at which the next step starts.
	next      string
	steppedAt time.Duration
}

func (s *scrub) isDue(now time.Duration) bool { return now-s.steppedAt >= scrubInterval }

// advance reads the next pairs of store if a step is due. The store verifies their checksums.
func (s *scrub) advance(now time.Duration, store Store) error {
	if !s.isDue(now) {
		return nil
	}
	start, count, size := s.next, 0, 0
	s.next, s.steppedAt = "", now
	return readSnapshot(store, func(snapshot Snapshot) error {
		return readKeys(snapshot, "", start, func(key []byte, iterator Iterator) (bool, error) {
			if count == scrubStepLength || size >= scrubStepSize {
				s.next = string(key)
				return false, nil
			}
			count, size = count+1, size+len(iterator.Value())
			return true, nil
		})
	})
}
