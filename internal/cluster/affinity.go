package cluster

import "math/bits"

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

// PrefersExecutors reports whether the requests of a key should go to a node of site
// that runs its executor. Where most nodes run none, they must share the site's load.
func (m *Map) PrefersExecutors(site int) bool {
	majority := 0
	for index := range m.Nodes {
		if node := &m.Nodes[index]; node.Site == site && node.Metadata {
			majority++
		} else if node.Site == site {
			majority--
		}
	}
	return majority >= 0
}

// GroupCount is the number of placement groups of blocks. With 300 nodes in a site,
// each holds about 220 groups, which keeps their shares within about 20%.
const GroupCount = 1 << 16

// GetGroupHash returns the hash by which nodes are ranked for the block whose ID has
// the random part blockRandom. The node with the highest ScoreNode holds the site's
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
