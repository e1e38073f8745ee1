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
