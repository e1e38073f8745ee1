package simulation

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/dev/history"
	"tierstore.example/tierstore/internal/metadata/executor"
	"tierstore.example/tierstore/internal/metadata/replica"
	"tierstore.example/tierstore/internal/metadata/router"
	"tierstore.example/tierstore/internal/rpc/cachelease"
)

// maxSnapshotCount is the number of named snapshots that the clients keep.
const maxSnapshotCount = 4

// namedSnapshot is a snapshot whose creation has been acknowledged.
type namedSnapshot struct {
	name, prefix string
	version      object.Timestamp
	// creation has the times between which every read of the snapshot takes effect.
	creation history.Operation
	// mayBeDeleted says that its deletion has been submitted.
	mayBeDeleted bool
}

// startSnapshotClients takes, reads and deletes snapshots, and prunes as the routers do.
func (s *simulator) startSnapshotClients() {
	if s.clients.isStopped {
		return
	}
	s.schedule(s.drawDuration(0, 40*time.Millisecond), s.startSnapshotClients)
	p := chooseOne(s, s.nodes...).process
	switch choice := s.random.IntN(40); {
	case p == nil || p.node.mayDiverge:
	case choice == 0 || len(s.snapshots) == 0:
		s.createSnapshot(p)
	case len(s.snapshots) > maxSnapshotCount:
		// The first snapshot outlasts every fault of the run.
		s.deleteSnapshot(p, 1+s.random.IntN(len(s.snapshots)-1))
	case choice < 3:
		s.pruneVersions(p)
	default:
		s.readSnapshot(p, chooseOne(s, s.snapshots...))
	}
}

// submitUntilApplied retries one transaction through any process, and calls done with its first outcome.
func (s *simulator) submitUntilApplied(p *process, conditions []object.Condition, mutations []object.Mutation, done func(object.Timestamp)) {
	t := &object.Transaction{
		ID: object.TransactionID{s.random.Uint64(), s.random.Uint64()}, Deadline: p.replica.GetLogTime().Add(transactionLifetime),
		Conditions: conditions, Mutations: mutations,
	}
	var version object.Timestamp
	acceptOutcome := func(outcome object.Outcome, err error) {
		switch {
		case err != nil:
			s.checkError("policy", err)
		case outcome.Status == object.StatusExpired:
		case outcome.Status != object.StatusApplied || version != 0 && version != outcome.Version:
			s.fail("the change of %q has the outcome %+v, expected it to apply once; it applied at %d", mutations[0].Key, outcome, version)
		case version == 0:
			version = outcome.Version
			done(version)
		}
	}
	for _, delay := range []time.Duration{0, 30 * time.Millisecond, time.Second, 3 * time.Second} {
		s.schedule(delay, func() {
			if target := s.chooseProcess(nil, executor.GetDecidingSlots(t, s.config.PartitionCount)); target != nil && !s.clients.isStopped {
				s.scheduleOn(target, 0, func() { target.replica.Submit(t, acceptOutcome) })
			}
		})
	}
}

func (s *simulator) createSnapshot(p *process) {
	snapshot := &namedSnapshot{
		name: fmt.Sprint(s.sequence), prefix: chooseOne(s, "", "", "directory0/", "directory1/"),
		creation: history.Operation{Site: p.node.Site, Call: s.now},
	}
	put := object.Policy{Prefix: snapshot.prefix}.NewMutation(object.Put, snapshot.name)
	s.submitUntilApplied(p, []object.Condition{{Kind: object.IfVersion, Key: put.Key}}, []object.Mutation{put}, func(version object.Timestamp) {
		s.counts["named snapshot"]++
		snapshot.version, snapshot.creation.Return = version, s.now
		s.snapshots = append(s.snapshots, snapshot)
	})
}

func (s *simulator) deleteSnapshot(p *process, index int) {
	snapshot := s.snapshots[index]
	snapshot.mayBeDeleted, s.snapshots = true, slices.Delete(s.snapshots, index, index+1)
	deletion := object.Policy{}.NewMutation(object.Delete, snapshot.name)
	s.submitUntilApplied(p, []object.Condition{{Kind: object.IfExists, Key: deletion.Key}}, []object.Mutation{deletion},
		func(object.Timestamp) { s.counts["named snapshot deletion"]++ })
}

func (s *simulator) pruneVersions(p *process) {
	s.scheduleOn(p, 0, func() {
		for partition := range p.replica.GetState().IteratePartitions() {
			e, err := p.replica.GetOpenExecutor(partition)
			if err != nil {
				continue
			}
			page, err := e.FindUnneededVersions(object.RetainedPrefix, keyCount)
			if err != nil {
				s.checkError("pruning", err)
				continue
			}
			var deletions []object.Mutation
			for _, key := range page.Keys {
				deletions = append(deletions, object.Mutation{Kind: object.Delete, Key: key})
			}
			if len(deletions) > 0 {
				s.submitUntilApplied(p, nil, deletions, func(object.Timestamp) { s.counts["pruning"]++ })
			}
		}
	})
}

// readSnapshotKey calls done with the record of key in snapshot, or with false after an error. p must run the key.
func (s *simulator) readSnapshotKey(p *process, snapshot *namedSnapshot, key int, done func(_ *object.Record, ok bool)) {
	finish := func(record *object.Record, _ cachelease.Reply, err error) {
		switch {
		case errors.Is(err, object.ErrExpired) && !snapshot.mayBeDeleted:
			s.fail("%s has lost snapshot %s at key %d: %v", p.node.Name, snapshot.name, key, err)
		case err != nil:
			s.checkError("named snapshot read", err)
		default:
			s.observeVersion("a named snapshot", key, record.GetVersion(), snapshot.version)
		}
		done(record, err == nil)
	}
	s.scheduleOn(p, s.drawDuration(0, 200*time.Microsecond), func() {
		if err := p.replica.StartLookup(&replica.Lookup{Key: formatKey(history.Key(key)), At: snapshot.version}, finish); err != nil {
			finish(nil, cachelease.Reply{}, err)
		}
	})
}

// readSnapshot reads or lists one directory of snapshot at any nodes.
func (s *simulator) readSnapshot(p *process, snapshot *namedSnapshot) {
	directory := cmp.Or(snapshot.prefix, fmt.Sprintf("directory%d/", s.random.IntN(3)))
	if s.drawBool(0.3) {
		request := object.ListRequest{Prefix: directory, Limit: object.MaxListLimit, At: snapshot.version}
		s.listPartitions(p, request, func(pages []executor.PartialPage) {
			result := &listing{prefix: directory, operation: snapshot.creation}
			s.recordListing(result, router.MergePages(pages, request.Limit, request.At))
			result.operation.Return = snapshot.creation.Return
		})
		return
	}
	keys, operation := getDirectoryKeys(directory), snapshot.creation
	for _, key := range keys {
		reader := s.chooseProcess(chooseOne(s, p, nil), s.getSlots(key))
		if reader == nil {
			return
		}
		s.readSnapshotKey(reader, snapshot, key, func(record *object.Record, ok bool) {
			if !ok {
				return
			}
			if operation.Accesses = append(operation.Accesses, s.newReadAccess(key, record)); len(operation.Accesses) == len(keys) {
				s.counts["named snapshot read"]++
				s.clients.history.Record(operation)
			}
		})
	}
}

// auditSnapshots reads every key of every snapshot at every replica of the healed cluster.
func (s *simulator) auditSnapshots() {
	pendingCount := 0
	for _, snapshot := range s.snapshots {
		for _, n := range s.nodes {
			for _, key := range getDirectoryKeys(snapshot.prefix) {
				if s.err != nil || !s.runsKey(n, key) {
					continue
				}
				pendingCount++
				s.readSnapshotKey(n.process, snapshot, key, func(_ *object.Record, ok bool) {
					if ok {
						pendingCount--
					}
				})
			}
		}
	}
	s.runUntil(requestTimeout, func() string {
		if pendingCount > 0 {
			return fmt.Sprintf("%d reads of snapshots in the audit have no result", pendingCount)
		}
		return ""
	})
}
