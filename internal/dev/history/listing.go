package history

import (
	"cmp"
	"slices"
	"sort"
	"sync"
	"time"
)

// KeyRange is the keys from First to Last, both included.
type KeyRange struct{ First, Last Key }

// Listing says which keys of a range existed.
type Listing struct {
	Site         int
	Call, Return time.Duration
	// Covered is the range that the listing speaks for: to its last key if the
	// page was full, and otherwise to the end of the prefix.
	Covered KeyRange
	// IsAtomic says that the store promises a snapshot of the whole range.
	IsAtomic bool
	// Present is set by RecordListing.
	Present []KeyRange
}

// RecordListing adds a listing that returned keys, in that order.
func (h *History) RecordListing(listing Listing, keys []Key) {
	for index, key := range keys {
		switch {
		case key < listing.Covered.First || key > listing.Covered.Last || index > 0 && key <= keys[index-1]:
			h.RecordViolation(WrongListing, "entry %d of the listing at site %d during %s is repeated, out of order or out of range",
				index, listing.Site, formatInterval(listing.Call, listing.Return))
			return
		case index > 0 && key == keys[index-1]+1:
			listing.Present[len(listing.Present)-1].Last = key
		default:
			listing.Present = append(listing.Present, KeyRange{key, key})
		}
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.listings = append(h.listings, listing)
}

// keyLifetime summarizes the writes that can change whether a key exists.
type keyLifetime struct {
	key Key
	// firstCall is the earliest time at which a write can have created the key.
	firstCall time.Duration
	// settledAt is the time from which the key certainly exists, or never.
	settledAt time.Duration
	// onlyValue is the only value that the key can have had, or Absent.
	onlyValue Value
}

// getLifetimes returns, sorted, the keys that were created or deleted.
func (c *checker) getLifetimes() (lifetimes []keyLifetime) {
	var mutex sync.Mutex
	c.visitRegisters(func(entries []Entry) {
		if entries[0].Seat != 0 {
			return
		}
		lifetime := keyLifetime{key: entries[0].Key, firstCall: never, settledAt: never}
		isInitial := c.options.GetInitialValue(lifetime.key) != Absent
		putCount, isDeleted := 0, false
		for _, entry := range entries {
			switch {
			case entry.Kind != Write || entry.Outcome == Failed:
			case entry.Value == Absent:
				isDeleted = true
			default:
				putCount++
				lifetime.firstCall, lifetime.settledAt = min(lifetime.firstCall, entry.Call), min(lifetime.settledAt, entry.Return)
				lifetime.onlyValue = entry.Value
			}
		}
		if !isDeleted && (isInitial || putCount == 0) {
			return
		}
		if isInitial {
			lifetime.firstCall = -never
		}
		if isDeleted {
			lifetime.settledAt = never
		}
		if isInitial || putCount != 1 {
			lifetime.onlyValue = Absent
		}
		if isInitial && putCount == 0 {
			lifetime.onlyValue = c.options.GetInitialValue(lifetime.key)
		}
		mutex.Lock()
		defer mutex.Unlock()
		lifetimes = append(lifetimes, lifetime)
	})
	slices.SortFunc(lifetimes, func(a, b keyLifetime) int { return cmp.Compare(a.key, b.key) })
	return lifetimes
}

// expandListings checks listings against the keys that were never created or deleted, and
// turns what they say about the others into reads.
func (c *checker) expandListings() {
	if len(c.history.listings) == 0 {
		return
	}
	lifetimes := c.getLifetimes()
	// earliestCalls[i] is the earliest firstCall in lifetimes[i:]. It ends the
	// scan of an open range at the keys that were created after the listing.
	earliestCalls := make([]time.Duration, len(lifetimes))
	for index, earliest := len(lifetimes)-1, never; index >= 0; index-- {
		earliest = min(earliest, lifetimes[index].firstCall)
		earliestCalls[index] = earliest
	}
	for _, listing := range c.history.listings {
		if c.isExpired() {
			return
		}
		first := sort.Search(len(lifetimes), func(index int) bool { return lifetimes[index].key >= listing.Covered.First })
		end := sort.Search(len(lifetimes), func(index int) bool { return lifetimes[index].key > listing.Covered.Last })
		if key, isWrong := c.findWrongStaticKey(&listing, lifetimes[first:end]); isWrong {
			c.report(newViolation(WrongListing, "the listing at site %d during %s is wrong about %s, which was never created or deleted",
				listing.Site, formatInterval(listing.Call, listing.Return), c.options.FormatKey(key)))
			continue
		}
		var accesses []Access
		for index := first; index < end; index++ {
			lifetime := lifetimes[index]
			isPresent := containsKey(listing.Present, lifetime.key)
			if earliestCalls[index] > listing.Return && (len(listing.Present) == 0 || lifetime.key > listing.Present[len(listing.Present)-1].Last) {
				break
			}
			switch {
			case isPresent && lifetime.settledAt < listing.Call, !isPresent && lifetime.firstCall > listing.Return:
			case isPresent && lifetime.onlyValue == Absent:
				accesses = append(accesses, Access{Key: lifetime.key, Kind: Exists})
			case isPresent:
				accesses = append(accesses, Access{Key: lifetime.key, Value: lifetime.onlyValue})
			default:
				accesses = append(accesses, Access{Key: lifetime.key, Value: Absent})
			}
		}
		groupSize := 1
		if listing.IsAtomic {
			groupSize = max(1, len(accesses))
		}
		for group := range slices.Chunk(accesses, groupSize) {
			c.history.Record(Operation{Site: listing.Site, Call: listing.Call, Return: listing.Return, Accesses: group})
		}
	}
}

func containsKey(ranges []KeyRange, key Key) bool {
	index := sort.Search(len(ranges), func(index int) bool { return ranges[index].Last >= key })
	return index < len(ranges) && ranges[index].First <= key
}

// findWrongStaticKey returns a key outside lifetimes on which the listing and
// the initial state disagree.
func (c *checker) findWrongStaticKey(listing *Listing, lifetimes []keyLifetime) (Key, bool) {
	findIn := func(keys KeyRange, isWrong func(Key) bool) (Key, bool) {
		for key := keys.First; key <= keys.Last; key++ {
			if isWrong(key) {
				if _, isDynamic := slices.BinarySearchFunc(lifetimes, key, func(l keyLifetime, key Key) int { return cmp.Compare(l.key, key) }); !isDynamic {
					return key, true
				}
			}
		}
		return 0, false
	}
	for _, present := range listing.Present {
		if key, isFound := findIn(present, func(key Key) bool { return c.options.GetInitialValue(key) == Absent }); isFound {
			return key, true
		}
	}
	for _, initial := range c.options.InitialKeys {
		overlap := KeyRange{max(initial.First, listing.Covered.First), min(initial.Last, listing.Covered.Last)}
		if key, isFound := findIn(overlap, func(key Key) bool { return !containsKey(listing.Present, key) }); isFound {
			return key, true
		}
	}
	return 0, false
}
