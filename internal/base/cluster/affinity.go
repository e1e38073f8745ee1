package cluster

import (
	"math/bits"
	"slices"
)

// ScoreForKey ranks a node for the requests of a key, given the XXH3 hashes of the
// key and of the node's address. Clients send a key's requests to the node with the
// highest score, and the nodes make the same one the home of a small object.
func ScoreForKey(keyHash, addressHash uint64, runsExecutor bool) uint64 {
	high, low := bits.Mul64(keyHash^addressHash, 0x9e3779b97f4a7c15)
	score := (high ^ low) * 0xd6e8feb86659fd93 >> 1
	if runsExecutor {
		score |= 1 << 63
	}
	return score
}

// minReservingSiteSize is the number of nodes from which a site can spare its voters' disks.
const minReservingSiteSize = 12

// IsReservedVoter reports whether node should get no clients, blocks or cached bytes. The
// voters' bandwidth limits the cluster's writes, so a large site leaves it to the log, as long
// as two other nodes can hold its copies.
func (m *Map) IsReservedVoter(node *Node) bool {
	if node == nil || !node.Metadata || !slices.Contains(m.Voters, node.ID) {
		return false
	}
	siteSize, usableCount := 0, 0
	for index := range m.Nodes {
		other := &m.Nodes[index]
		if other.Site != node.Site {
			continue
		}
		siteSize++
		if other.State != NodeOut && !other.Draining && !slices.Contains(m.Voters, other.ID) {
			usableCount++
		}
		if siteSize >= minReservingSiteSize && usableCount >= 2 {
			return true
		}
	}
	return false
}

// GroupCount is the number of placement groups of blocks. With 300 nodes in a site,
// each holds about 220 groups, which keeps their shares within about 20%.
const GroupCount = 1 << 16

// GetGroupHash returns the hash by which nodes are ranked for the block whose ID has
// the random part blockRandom. The node with the highest RankNode holds the site's
// copy, and clients send their reads of the block to it.
func GetGroupHash(blockRandom uint64) uint64 { return MixBits(blockRandom % GroupCount) }

// ScoreNode ranks node id for hash, by rendezvous hashing.
func ScoreNode(hash uint64, id NodeID) uint64 { return MixBits(hash + uint64(id)*0x9e3779b97f4a7c15) }

// MixBits is the finalizer of SplitMix64. Placement and stored checksums depend on it.
func MixBits(value uint64) uint64 {
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}
