package metadata

import (
	"time"

	"tierstore.example/tierstore/internal/clock"
	"tierstore.example/tierstore/internal/cluster"
	"tierstore.example/tierstore/internal/codec"
	"tierstore.example/tierstore/internal/replica"
	"tierstore.example/tierstore/internal/transport"
	"tierstore.example/tierstore/internal/workerpool"
)

// environment implements replica.Environment.
type environment struct {
	network    *transport.Network
	wakeups    chan struct{}
	workers    workerpool.Pool
	compressor compressor
}

var laneClasses = [...]transport.Class{
	replica.LaneControl: transport.ClassControl,
	replica.LaneLog:     transport.ClassLog,
	replica.LaneBulk:    transport.ClassBulk,
}

func (*environment) Now() time.Duration { return clock.Now() }

func (e *environment) Send(to cluster.NodeID, lane replica.Lane, message codec.Message) {
	send := func(method transport.Method, message codec.Message) {
		e.network.Send(to, laneClasses[lane], method, message)
	}
	if lane == replica.LaneLog {
		e.compressor.sendMessage(clock.GetUptime(), to, message, send)
	} else {
		send(methodReplicaMessage, message)
	}
}

// Spawn runs work even after Close, because a caller may await its callback.
func (e *environment) Spawn(work func()) {
	if !e.workers.Run(work) {
		go work()
	}
}

func (e *environment) Wake() {
	select {
	case e.wakeups <- struct{}{}:
	default:
	}
}
