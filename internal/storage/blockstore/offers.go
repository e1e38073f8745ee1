package blockstore

import (
	"context"
	"sync"

	"tierstore.example/tierstore/internal/base/cluster"
)

// offerKey names one repair queue of a node.
type offerKey struct {
	node         *cluster.Node
	urgency      urgency
	isSubstitute bool
}

type offer struct {
	block BlockInfo
	// helper is repairStep.helper.
	helper *cluster.Node
}

// offerQueue collects the blocks that other nodes are asked to fetch. It is not safe for concurrent use.
type offerQueue struct {
	store  *Store
	offers map[offerKey][]offer
	length int
	// isFull marks the queues that have refused an offer, and get no more.
	isFull map[offerKey]bool
}

func newOfferQueue(store *Store) *offerQueue {
	return &offerQueue{store: store, offers: make(map[offerKey][]offer), isFull: make(map[offerKey]bool)}
}

// selectQueue returns the queue for step and its next choice, or false if neither has room.
func (q *offerQueue) selectQueue(step repairStep, repairUrgency urgency) (_ offerKey, helper *cluster.Node, hasRoom bool) {
	if key := (offerKey{step.node, repairUrgency, step.isSubstitute}); !q.isFull[key] {
		return key, step.helper, true
	}
	key := offerKey{step.helper, repairUrgency, true}
	return key, nil, step.helper != nil && !q.isFull[key]
}

// hasRoom reports whether addBlock would add an offer.
func (q *offerQueue) hasRoom(plan repairPlan) bool {
	for _, step := range plan.steps {
		if _, _, hasRoom := q.selectQueue(step, plan.urgency); hasRoom {
			return true
		}
	}
	return false
}

func (q *offerQueue) addBlock(block BlockInfo, plan repairPlan) {
	for _, step := range plan.steps {
		if key, helper, hasRoom := q.selectQueue(step, plan.urgency); hasRoom {
			q.offers[key] = append(q.offers[key], offer{block, helper})
			q.length++
		}
	}
}

// flush sends the offers, and passes those that are refused on to their helpers.
func (q *offerQueue) flush(ctx context.Context) {
	for q.length > 0 {
		offersByKey := q.offers
		q.offers, q.length = make(map[offerKey][]offer), 0
		var mutex sync.Mutex
		var calls sync.WaitGroup
		for key, offers := range offersByKey {
			request := checkRequest{CheckOptions: CheckOptions{Repair: true}, isForSubstitute: key.isSubstitute, urgency: key.urgency}
			for _, next := range offers {
				request.blocks = append(request.blocks, next.block)
			}
			calls.Go(func() {
				reply, err := q.store.checkBatch(ctx, key.node.ID, request)
				mutex.Lock()
				defer mutex.Unlock()
				q.isFull[key] = q.isFull[key] || err != nil
				for index, isRefused := range reply.isRefused[:min(len(reply.isRefused), len(offers))] {
					if isRefused {
						q.isFull[key] = true
						q.addBlock(offers[index].block, repairPlan{urgency: key.urgency, steps: []repairStep{{key.node, offers[index].helper, key.isSubstitute}}})
					}
				}
			})
		}
		calls.Wait()
	}
}
