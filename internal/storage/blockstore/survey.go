package blockstore

import (
	"context"
	"slices"
	"sync"

	"tierstore.example/tierstore/internal/base/cluster"
)

// survey is what the nodes have answered about one block, or about the blocks of a range alike.
type survey struct {
	// BlockInfo is the first block of a range.
	BlockInfo
	// blockRange is set if blockCount exceeds one.
	blockRange blockRange
	blockCount int
	// isMixed says that a node may hold only some blocks of the range, so the other fields say nothing.
	isMixed bool
	// hasOtherMap says that a node has answered under another map version than that of the survey.
	hasOtherMap bool

	// targets are those of the map, with a substitute for each node in refusers.
	targets []*cluster.Node
	// holders have confirmed an intact copy, and lackers have denied it. refusers are the lackers whose disks store none.
	holders, lackers, refusers []*cluster.Node
	asked                      []*cluster.Node
}

func newSurvey(block BlockInfo) *survey { return &survey{BlockInfo: block, blockCount: 1} }

func (v *survey) isMissingOn(node *cluster.Node) bool { return !slices.Contains(v.holders, node) }

// FindHolders returns, for each of blocks, the targets under m and their substitutes that
// confirm an intact copy. With options.Verify, only nodes that are at version m count.
func (s *Store) FindHolders(ctx context.Context, m *cluster.Map, blocks []BlockInfo, options CheckOptions) [][]*cluster.Node {
	layout, surveys := newLayout(m), make([]*survey, len(blocks))
	for index, block := range blocks {
		surveys[index] = newSurvey(block)
	}
	s.runSurveys(ctx, layout, surveys, options.Verify)
	offers := newOfferQueue(s)
	holders := make([][]*cluster.Node, len(blocks))
	for index, answers := range surveys {
		holders[index] = answers.holders
		if options.Repair {
			offers.addBlock(answers.BlockInfo, layout.planRepair(answers, nil))
		}
	}
	offers.flush(ctx)
	return holders
}

// runSurveys asks the live targets for their copies. Like a write, it continues down the
// ranking past each node that cannot store a copy. It then asks the likely holders of a missing one.
func (s *Store) runSurveys(ctx context.Context, layout *Layout, surveys []*survey, verifies bool) {
	for ctx.Err() == nil {
		surveysByNode := make(map[*cluster.Node][]*survey)
		for _, answers := range surveys {
			for _, node := range layout.selectQueries(answers, !verifies) {
				answers.asked = append(answers.asked, node)
				if s.peers.IsLive(node) {
					surveysByNode[node] = append(surveysByNode[node], answers)
				}
			}
		}
		if len(surveysByNode) == 0 {
			return
		}
		var mutex sync.Mutex
		var calls sync.WaitGroup
		for node, surveys := range surveysByNode {
			calls.Go(func() {
				reply, err := s.checkBatch(ctx, node.ID, newCheckRequest(surveys, verifies))
				if err == nil && (!verifies || reply.mapVersion == layout.m.Version) {
					mutex.Lock()
					defer mutex.Unlock()
					recordAnswers(surveys, node, reply, layout.m.Version)
				}
			})
		}
		calls.Wait()
	}
}

func newCheckRequest(surveys []*survey, verifies bool) checkRequest {
	request := checkRequest{CheckOptions: CheckOptions{Verify: verifies}}
	for _, answers := range surveys {
		if answers.blockCount > 1 {
			request.ranges = append(request.ranges, answers.blockRange)
		} else {
			request.blocks = append(request.blocks, answers.BlockInfo)
		}
	}
	return request
}

func recordAnswers(surveys []*survey, node *cluster.Node, reply checkReply, mapVersion uint64) {
	for _, answers := range surveys {
		answers.hasOtherMap = answers.hasOtherMap || reply.mapVersion != mapVersion
		// A node of protocol version 4 answers no range.
		match := matchUnknown
		if answers.blockCount == 1 {
			match = matchNone
			if reply.isHeld[0] {
				match = matchAll
			}
			reply.isHeld = reply.isHeld[1:]
		} else if len(reply.matches) > 0 {
			match, reply.matches = reply.matches[0], reply.matches[1:]
		}
		switch match {
		case matchAll:
			answers.holders = append(answers.holders, node)
		case matchNone:
			answers.lackers = append(answers.lackers, node)
			if reply.isUnwritable {
				answers.refusers = append(answers.refusers, node)
			}
		default:
			answers.isMixed = true
		}
	}
}
