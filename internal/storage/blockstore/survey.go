package blockstore

import (
	"context"
	"slices"
	"sync"

	"tierstore.example/tierstore/internal/base/cluster"
)

// survey is what the nodes have answered about one block.
type survey struct {
	// targets are those of the map, with a substitute for each node in refusers.
	targets []*cluster.Node
	// holders have confirmed an intact copy. refusers have none, and their disks store none.
	holders, refusers []*cluster.Node
	asked             []*cluster.Node
}

// isComplete reports whether every target has a copy, and those copies satisfy I1.
func (v *survey) isComplete() bool {
	return IsDurable(v.targets) && !slices.ContainsFunc(v.targets, v.isMissingOn)
}

func (v *survey) isMissingOn(node *cluster.Node) bool { return !slices.Contains(v.holders, node) }

// FindHolders returns, for each of blocks, the targets under m and their substitutes that
// confirm an intact copy. With options.Verify, only nodes that are at version m count.
func (s *Store) FindHolders(ctx context.Context, m *cluster.Map, blocks []BlockInfo, options CheckOptions) [][]*cluster.Node {
	holders := make([][]*cluster.Node, len(blocks))
	for index, result := range s.surveyBlocks(ctx, newPlacement(m), blocks, options) {
		holders[index] = result.holders
	}
	return holders
}

// surveyBlocks asks the live targets of blocks for their copies. Like a write, it
// continues down the ranking past each node that cannot store a copy.
func (s *Store) surveyBlocks(ctx context.Context, current placement, blocks []BlockInfo, options CheckOptions) []survey {
	surveys := make([]survey, len(blocks))
	for request := (checkRequest{CheckOptions: options}); ctx.Err() == nil; request.isForSubstitute = true {
		indexesByNode := make(map[*cluster.Node][]int)
		for index, block := range blocks {
			result := &surveys[index]
			result.targets = current.getTargets(block.ID)
			if len(result.refusers) > 0 {
				slices.SortFunc(result.refusers, func(a, b *cluster.Node) int { return int(a.ID) - int(b.ID) })
				result.targets = current.getTargetsWithout(block.ID, result.refusers)
			}
			for _, target := range result.targets {
				if !slices.Contains(result.asked, target) {
					result.asked = append(result.asked, target)
					if s.peers.IsLive(target) {
						indexesByNode[target] = append(indexesByNode[target], index)
					}
				}
			}
		}
		if len(indexesByNode) == 0 {
			break
		}
		var mutex sync.Mutex
		var calls sync.WaitGroup
		for node, indexes := range indexesByNode {
			nodeRequest := request
			for _, index := range indexes {
				nodeRequest.blocks = append(nodeRequest.blocks, blocks[index])
			}
			calls.Go(func() {
				reply, err := s.checkBatch(ctx, node.ID, nodeRequest)
				if err != nil || options.Verify && reply.mapVersion != current.m.Version {
					return
				}
				mutex.Lock()
				defer mutex.Unlock()
				for position, index := range indexes {
					if result := &surveys[index]; reply.isHeld[position] {
						result.holders = append(result.holders, node)
					} else if reply.isUnwritable {
						result.refusers = append(result.refusers, node)
					}
				}
			})
		}
		calls.Wait()
	}
	return surveys
}
