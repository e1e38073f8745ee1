package bench

import (
	"cmp"
	"context"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/dev/bench/load"
	"tierstore.example/tierstore/internal/dev/bench/report"
	"tierstore.example/tierstore/internal/dev/workload"
)

const (
	// siteRoutingLead is how far ahead generators that each drive one site learn
	// of a new routing. They must all switch at the same operation.
	siteRoutingLead = 500 * time.Millisecond
	// siteKillLead is how far ahead they learn of a site's kill, so that its clients move as it dies.
	siteKillLead = 5 * time.Second
	// usageLead is how long before a fault the counters of its nodes are saved.
	usageLead = 300 * time.Millisecond
	// rejoinTimeout bounds the wait for restarted nodes after the load has ended.
	rejoinTimeout = 2 * time.Minute
)

// faultState is the faults in force.
type faultState struct {
	mutex  sync.Mutex
	active []*activeFault
	// routing is the last one that the generators have received.
	routing load.Routing
}

type activeFault struct {
	workload.Fault
	injected Fault
}

func (f *activeFault) isKill() bool {
	return f.Action == "kill" || f.Action == "stop" || f.Action == "wipe"
}

func (f *activeFault) isIsolation() bool {
	return f.Action == "pause" || f.Action == "partition" && !strings.HasPrefix(f.Target, "link:")
}

// getRouting derives where requests go. The caller holds the mutex.
func (s *faultState) getRouting(nodes []cluster.Node) (routing load.Routing) {
	var downCounts [workload.SiteCount]int
	for _, node := range nodes {
		isAffected := func(matches func(*activeFault) bool) bool {
			return slices.ContainsFunc(s.active, func(fault *activeFault) bool {
				return matches(fault) && slices.Contains(fault.injected.Nodes, node.Name)
			})
		}
		site := &routing.Sites[node.Site]
		site.NodeCount++
		if isAffected((*activeFault).isKill) {
			downCounts[node.Site]++
		} else if isAffected((*activeFault).isIsolation) {
			site.IsolatedNodes = append(site.IsolatedNodes, node.Name)
		}
	}
	for index := range routing.Sites {
		site := &routing.Sites[index]
		site.IsDown = downCounts[index] == site.NodeCount
		site.IsIsolated = !site.IsDown && downCounts[index]+len(site.IsolatedNodes) == site.NodeCount
	}
	return routing
}

func getLostSites(routing load.Routing) []int {
	lostSites := []int{}
	for index, site := range routing.Sites {
		if site.IsDown || site.IsIsolated {
			lostSites = append(lostSites, index)
		}
	}
	return lostSites
}

// validateFaults rejects an unknown node before any time is spent.
func (r *run) validateFaults(context.Context) error {
	for _, fault := range r.workload.Faults {
		name, isNode := strings.CutPrefix(fault.Target, "node:")
		if disk, isDisk := strings.CutPrefix(fault.Target, "disk:"); isDisk {
			name, _, isNode = strings.Cut(disk, "/")
		}
		if nodes := r.target.GetNodes(); isNode && name != "any" && !strings.HasPrefix(name, "any@") &&
			!slices.ContainsFunc(nodes, func(node cluster.Node) bool { return node.Name == name }) {
			return fmt.Errorf("fault target %s names no node; the first node is %s: %w", fault.Target, nodes[0].Name, object.ErrInvalid)
		}
	}
	return nil
}

// setActive adds or removes fault, tells the generators, and returns the lost sites.
// The routing applies no earlier than from.
func (r *run) setActive(ctx context.Context, fault *activeFault, isActive bool, from time.Duration) ([]int, error) {
	r.faults.mutex.Lock()
	defer r.faults.mutex.Unlock()
	r.faults.active = slices.DeleteFunc(r.faults.active, func(other *activeFault) bool { return other == fault })
	if isActive {
		r.faults.active = append(r.faults.active, fault)
	}
	routing := r.getRouting()
	if reflect.DeepEqual(routing.Sites, r.faults.routing.Sites) {
		return getLostSites(routing), nil
	}
	now := time.Since(r.measureStart)
	routing.From = now
	if r.isSiteBound() {
		routing.From = max(now+siteRoutingLead, from, r.faults.routing.From)
	}
	r.faults.routing = routing
	err := r.callAll(ctx, func(ctx context.Context, _ int, link *Link) error { return link.call(ctx, "AddRouting", routing, nil) })
	if err == nil && r.isSiteBound() && time.Since(r.measureStart) > routing.From {
		err = fmt.Errorf("the generators took more than %v to receive a routing: %w", routing.From-now, object.ErrUnavailable)
	}
	return getLostSites(routing), err
}

// isSiteBound reports whether each generator drives one site.
func (r *run) isSiteBound() bool { return r.links[0].role.Site != load.AllSites }

// newActiveFault names the nodes of a site's kill before it is injected. Its clients move as it is
// killed, not once its processes have been reaped and its disks emptied, which can take seconds.
func (r *run) newActiveFault(definition workload.Fault) *activeFault {
	fault := &activeFault{Fault: definition}
	for _, node := range r.target.GetNodes() {
		if fault.isKill() && definition.Target == fmt.Sprint("site:", node.Site) {
			fault.injected.Nodes = append(fault.injected.Nodes, node.Name)
		}
	}
	return fault
}

// waitForFault returns at the time of fault, with the generators and the counters prepared for it.
func (r *run) waitForFault(ctx context.Context, fault *activeFault, background *errgroup.Group) error {
	at := fault.At.Duration
	if r.isSiteBound() && len(fault.injected.Nodes) > 0 && r.sleepUntil(ctx, at-siteKillLead) == nil {
		if _, err := r.setActive(ctx, fault, true, at); err != nil {
			return err
		}
	}
	if time.Since(r.measureStart) < at-usageLead && r.sleepUntil(ctx, at-usageLead) == nil {
		background.Go(func() error {
			_, err := r.target.GetUsage(ctx)
			return err
		})
	}
	return r.sleepUntil(ctx, at)
}

// runFaults injects and undoes the faults in the order of their times. It
// returns when the nodes that it restarted serve again.
func (r *run) runFaults(ctx context.Context) error {
	type event struct {
		at         time.Duration
		faultIndex int
		isUndo     bool
	}
	var events []event
	for index, fault := range r.workload.Faults {
		if fault.At.Duration >= r.workload.Duration.Duration {
			r.report.Notes = append(r.report.Notes, fmt.Sprintf("%s %s at %v is past the duration and was not injected", fault.Action, fault.Target, fault.At.Duration))
			continue
		}
		events = append(events, event{fault.At.Duration, index, false})
		if end := fault.At.Duration + fault.Duration.Duration; fault.Duration.Duration > 0 && end < r.workload.Duration.Duration {
			events = append(events, event{end, index, true})
		}
	}
	slices.SortStableFunc(events, func(a, b event) int { return cmp.Compare(a.at, b.at) })
	ctx, cancel := context.WithDeadline(ctx, r.measureStart.Add(r.workload.Duration.Duration+rejoinTimeout))
	defer cancel()
	var background errgroup.Group
	undoers := map[int]func() error{}
	for _, event := range events {
		var err error
		if !event.isUndo {
			undoers[event.faultIndex], err = r.injectFault(ctx, r.newActiveFault(r.workload.Faults[event.faultIndex]), &background)
		} else if err = r.sleepUntil(ctx, event.at); err == nil {
			err = undoers[event.faultIndex]()
		}
		if err != nil {
			cancel()
			return cmp.Or(err, background.Wait())
		}
	}
	return background.Wait()
}

// injectFault waits for the time of fault, and returns a function that undoes it.
func (r *run) injectFault(ctx context.Context, fault *activeFault, background *errgroup.Group) (func() error, error) {
	if err := r.waitForFault(ctx, fault, background); err != nil {
		return nil, err
	}
	index := len(r.report.Faults)
	result := report.Fault{Action: fault.Action, Target: fault.Target, AtSeconds: time.Since(r.measureStart).Seconds()}
	var announcement errgroup.Group
	announcement.Go(func() error {
		_, err := r.setActive(ctx, fault, true, fault.At.Duration)
		return err
	})
	injected, err := r.target.InjectFault(ctx, fault.Action, fault.Target)
	err = cmp.Or(err, announcement.Wait())
	if err != nil {
		return nil, fmt.Errorf("inject %s %s: %w", fault.Action, fault.Target, err)
	}
	r.faults.mutex.Lock()
	fault.injected = injected
	r.faults.mutex.Unlock()
	result.Nodes = injected.Nodes
	result.LostSites, err = r.setActive(ctx, fault, true, fault.At.Duration)
	r.report.Faults = append(r.report.Faults, result)
	r.LogProgress("%.1f s: %s %s", result.AtSeconds, fault.Action, fault.Target)
	return func() error {
		r.report.Faults[index].Heal = &report.Heal{AtSeconds: time.Since(r.measureStart).Seconds()}
		r.LogProgress("%.1f s: undoing %s %s", r.report.Faults[index].Heal.AtSeconds, fault.Action, fault.Target)
		if err := injected.Undo(ctx); err != nil {
			return fmt.Errorf("undo %s %s: %w", fault.Action, fault.Target, err)
		}
		background.Go(func() error {
			// Clients that left a dead site return once it serves. Others never left.
			if fault.isKill() {
				if err := injected.WaitUntilServing(ctx); err != nil {
					return fmt.Errorf("wait for %v after undoing %s: %w", injected.Nodes, fault.Action, err)
				}
				r.LogProgress("%.1f s: %s serves again", time.Since(r.measureStart).Seconds(), fault.Target)
			}
			_, err := r.setActive(ctx, fault, false, fault.At.Duration)
			return err
		})
		return nil
	}, err
}
