package cluster

import (
	"slices"
	"sync/atomic"

	"github.com/zeebo/xxh3"
)

// minHomesPerPartition keeps the busiest home within a third of the mean. A site with fewer
// nodes has one group of homes for all partitions.
const minHomesPerPartition = 3

// Home is a node that gets the reads of some keys, and caches their records and bytes.
type Home struct {
	*Node
	// AddressHash is the argument of ScoreForKey.
	AddressHash uint64
}

// SiteHomes divides the keys among the nodes of a site. It is a hint: any node can answer any read.
// See journal/read-routing.md.
type SiteHomes struct {
	// Groups holds the possible homes of a key at the index GetPartition(key, len(Groups)). In a
	// large site each node is in one group, so that one cache lease covers all its keys.
	Groups [][]Home
	// AreExecutors says that each group is the nodes that run the partition's executors.
	AreExecutors bool
	// Hash changes when Groups does. It is never zero.
	Hash uint64
	// all is the nodes that are not reserved voters.
	all []Home
}

// SelectHome returns the home of key among the nodes that isLive accepts, or nil.
func (s *SiteHomes) SelectHome(key string, isLive func(*Node) bool) *Node {
	keyHash := xxh3.HashString(key)
	home := selectBestHome(s.Groups[GetPartition(key, len(s.Groups))], keyHash, isLive)
	if home == nil {
		home = selectBestHome(s.all, keyHash, isLive)
	}
	return home
}

// GetAddressHashes returns the form of Groups that clients get.
func (s *SiteHomes) GetAddressHashes() [][]uint64 {
	hashes := make([][]uint64, len(s.Groups))
	for index, group := range s.Groups {
		for _, home := range group {
			hashes[index] = append(hashes[index], home.AddressHash)
		}
	}
	return hashes
}

func selectBestHome(homes []Home, keyHash uint64, isLive func(*Node) bool) (best *Node) {
	var bestScore uint64
	for _, home := range homes {
		score := ScoreForKey(keyHash, home.AddressHash, false)
		if score >= bestScore && isLive(home.Node) {
			best, bestScore = home.Node, score
		}
	}
	return best
}

// HomeCache holds the homes under the latest map. The zero value is ready, and it is safe for concurrent use.
type HomeCache struct {
	latest atomic.Pointer[mapHomes]
}

type mapHomes struct {
	m     *Map
	sites [SiteCount]SiteHomes
}

// GetHomes returns the homes of site under m.
func (c *HomeCache) GetHomes(m *Map, site int) *SiteHomes {
	homes := c.latest.Load()
	if homes == nil || homes.m != m {
		homes = &mapHomes{m: m}
		for index := range homes.sites {
			homes.sites[index] = m.computeHomes(index)
		}
		c.latest.Store(homes)
	}
	return &homes.sites[site]
}

func (m *Map) computeHomes(site int) (homes SiteHomes) {
	var ordinary []Home
	metadataCount, siteSize := 0, 0
	for index := range m.Nodes {
		node := &m.Nodes[index]
		if node.Site != site {
			continue
		}
		siteSize++
		home := Home{node, xxh3.HashString(node.Address)}
		if !m.IsReservedVoter(node) {
			homes.all = append(homes.all, home)
		}
		if node.Metadata {
			metadataCount++
		} else if node.State != NodeOut && !node.Draining {
			ordinary = append(ordinary, home)
		}
	}
	switch partitionCount := len(m.Partitions); {
	case partitionCount > 0 && 2*metadataCount >= siteSize:
		homes.AreExecutors = true
		for _, executors := range m.Partitions {
			isOther := func(home Home) bool { return !slices.Contains(executors, home.ID) }
			homes.Groups = append(homes.Groups, slices.DeleteFunc(slices.Clone(homes.all), isOther))
		}
	case partitionCount > 0 && len(ordinary) >= minHomesPerPartition*partitionCount:
		homes.Groups = divideHomes(ordinary, partitionCount)
	default:
		homes.Groups = [][]Home{homes.all}
	}
	homes.Hash = hashGroups(homes.Groups)
	return homes
}

// divideHomes returns groups whose sizes differ by at most one. Each node takes the first group
// in its own rendezvous order that has room, so adding or removing a node moves few others.
func divideHomes(homes []Home, groupCount int) [][]Home {
	groups := make([][]Home, groupCount)
	for homeIndex, home := range homes {
		capacity := len(homes) / groupCount
		if homeIndex >= capacity*groupCount {
			capacity++
		}
		best, bestScore := 0, uint64(0)
		for index, group := range groups {
			score := ScoreNode(MixBits(uint64(index)), home.ID)
			if score >= bestScore && len(group) < capacity {
				best, bestScore = index, score
			}
		}
		groups[best] = append(groups[best], home)
	}
	return groups
}

func hashGroups(groups [][]Home) (hash uint64) {
	for _, group := range groups {
		hash++
		for _, home := range group {
			hash = MixBits(hash ^ home.AddressHash)
		}
	}
	return hash | 1
}
