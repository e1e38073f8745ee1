package simulation

import (
	"slices"
	"strings"
	"time"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/dev/history"
	"tierstore.example/tierstore/internal/metadata/executor"
	"tierstore.example/tierstore/internal/metadata/router"
)

// listing is a complete listing of one directory.
type listing struct {
	prefix    string
	operation history.Operation
	timestamp object.Timestamp
	// versions holds the version of each key of the directory, or zero.
	versions map[int]object.Timestamp
}

func getDirectoryKeys(prefix string) (keys []int) {
	for key := range keyCount {
		if strings.HasPrefix(formatKey(history.Key(key)), prefix) {
			keys = append(keys, key)
		}
	}
	return keys
}

// startListing lists the directory of key as the router does. done may be nil.
func (s *simulator) startListing(p *process, key int, done func(*listing)) {
	directory, _, _ := strings.Cut(formatKey(history.Key(key)), "/")
	result := &listing{prefix: directory + "/", operation: history.Operation{Site: p.node.Site, Call: s.now}}
	request := object.ListRequest{Prefix: result.prefix, Limit: object.MaxListLimit}
	finish := func(pages []executor.PartialPage) {
		s.recordListing(result, router.MergePages(pages, request.Limit, request.At))
		if done != nil {
			s.schedule(0, func() { done(result) })
		}
	}
	s.listPartitions(p, request, func(pages []executor.PartialPage) {
		var isConsistent bool
		request.At, isConsistent = router.SelectSnapshot(pages)
		if isConsistent {
			finish(pages)
		} else {
			s.listPartitions(p, request, finish)
		}
	})
}

// listPartitions calls done if every partition returns its page.
func (s *simulator) listPartitions(p *process, request object.ListRequest, done func([]executor.PartialPage)) {
	var pages []executor.PartialPage
	state := p.replica.GetState()
	for index := range state.Partitions {
		partition := state.GetPartition(index)
		reader := s.chooseProcess(chooseOne(s, p, p, nil), partition.GetSlots())
		if reader == nil {
			return
		}
		s.scheduleOn(reader, s.drawDuration(0, 200*time.Microsecond), func() {
			e, reported, err := reader.replica.GetPartitionExecutor(partition)
			if err != nil {
				s.checkError("list", err)
				return
			}
			e.List(request, "", reported, reader.Spawn, func(page executor.PartialPage, err error) {
				if err != nil {
					s.checkError("list", err)
				} else {
					pages = append(pages, page)
					if len(pages) == len(state.Partitions) {
						done(pages)
					}
				}
			})
		})
	}
}

func (s *simulator) recordListing(result *listing, page object.ListPage) {
	s.counts["listing"]++
	result.operation.Return, result.timestamp, result.versions = s.now, page.Timestamp, make(map[int]object.Timestamp)
	entries := slices.Clone(page.Entries)
	for _, key := range getDirectoryKeys(result.prefix) {
		if index := slices.IndexFunc(entries, func(entry object.ListEntry) bool { return entry.Key == formatKey(history.Key(key)) }); index >= 0 {
			result.versions[key] = entries[index].Version
			entries = slices.Delete(entries, index, index+1)
		}
		s.observeVersion("a listing", key, result.versions[key], page.Timestamp)
	}
	// The first put creates the directory marker, which nothing deletes.
	if hasMarker := len(entries) == 1 && entries[0].Key == result.prefix; !hasMarker && len(page.Entries) > 0 {
		s.fail("the listing of %s has the entries %+v besides its keys, expected its marker", result.prefix, entries)
	}
	s.clients.listings = append(s.clients.listings, result)
}

// startPrefixUpdate writes key if nothing in the directory has changed since source.
func (s *simulator) startPrefixUpdate(p *process, key int, source *listing) {
	t := s.newTransaction(p, []int{key}, nil)
	t.Conditions, t.listing = []object.Condition{{Kind: object.IfPrefixUnchanged, Key: source.prefix, Version: source.timestamp}}, source
	s.retryTransaction(p, t)
}

// recordListingReads adds the listings to the history. A listing names versions,
// and the values of most are known only later.
func (s *simulator) recordListingReads() {
	values := make(map[object.Timestamp]history.Value)
	for value, version := range s.agreement.versions {
		values[version] = value
	}
	for _, result := range s.clients.listings {
		for _, key := range getDirectoryKeys(result.prefix) {
			access := history.Access{Key: history.Key(key), Value: values[result.versions[key]]}
			if access.Value == history.Absent && result.versions[key] != 0 {
				access.Kind = history.Exists
			}
			result.operation.Accesses = append(result.operation.Accesses, access)
		}
		s.clients.history.Record(result.operation)
	}
}
