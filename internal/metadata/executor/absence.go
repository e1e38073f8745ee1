package executor

import (
	"runtime"

	"github.com/zeebo/xxh3"

	"tierstore.example/tierstore/internal/base/keyfilter"
)

const (
	// keysPerWord gives a full keyFilter about 2% false positives.
	keysPerWord        = 6
	minFilterWordCount = 256
	// filterShareDivisor is the ratio of the cache's limit to the filter's.
	filterShareDivisor = 4
	// scannedKeysPerRead is the number of keys that a scan passes in the time of one read of the store.
	scannedKeysPerRead = 32
	// filterStepLength bounds the keys that one Maintain scans.
	filterStepLength = 1 << 16
)

// keyFilter answers for absent keys. Creating an object begins with a read
// of its key, which takes the store as long as the rest of the write.
type keyFilter struct {
	words keyfilter.Filter
	// keyCount counts the additions that set a new bit.
	keyCount int
}

// addKey does nothing to a nil filter.
func (f *keyFilter) addKey(hash uint64) {
	if f != nil && f.words.AddKey(hash) {
		f.keyCount++
	}
}

// excludesKey reports whether key was never added. A nil filter excludes nothing.
func (f *keyFilter) excludesKey(key string) bool {
	return f != nil && f.words.ExcludesKey(xxh3.HashString(key))
}

// filterBuild is a scan of the store that fills filter. Checkpoints add their keys
// too, so each step may read another snapshot.
type filterBuild struct {
	filter *keyFilter
	// next is the first key that has not been scanned.
	next string
}

// maintainFilter builds a new filter once the reads of absent keys have cost as much
// as the scan will. So a partition that creates nothing never scans, even on a restart.
func (e *Executor) maintainFilter() error {
	m, t := &e.maintenance, &e.table
	if keyCount := m.header.Usage.ObjectCount; m.filterBuild.filter == nil {
		e.mutex.Lock()
		// The filter has room for twice the keys, memory permitting.
		wordCount := max(min(2*keyCount/keysPerWord, t.cacheLimit/filterShareDivisor/keyfilter.WordSize), minFilterWordCount)
		isDue := t.absentReadCount*scannedKeysPerRead > keyCount && (t.filter == nil || t.filter.keyCount > len(t.filter.words)/keyfilter.WordSize*keysPerWord)
		e.mutex.Unlock()
		if !isDue || keyCount > wordCount*keysPerWord*3/4 {
			return nil
		}
		m.filterBuild = filterBuild{filter: &keyFilter{words: keyfilter.New(int(wordCount))}}
	}
	build, count := &m.filterBuild, 0
	err := readSnapshot(e.config.Store, func(snapshot Snapshot) error {
		return readKeys(snapshot, recordPrefix, build.next, func(key []byte, _ Iterator) (bool, error) {
			count++
			if count > filterStepLength {
				build.next = string(key)
				return false, nil
			}
			build.filter.addKey(xxh3.Hash(key))
			if count%(16*stepLength) == 0 {
				runtime.Gosched()
			}
			return true, nil
		})
	})
	if err == nil && count <= filterStepLength {
		e.mutex.Lock()
		t.filter, t.absentReadCount, m.filterBuild = build.filter, 0, filterBuild{}
		e.mutex.Unlock()
	}
	return err
}
