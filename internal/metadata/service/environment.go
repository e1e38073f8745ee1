package service

import (
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/workerpool"
	"tierstore.example/tierstore/internal/metadata/replica"
	"tierstore.example/tierstore/internal/rpc/transport"
)

// environment implements replica.Environment.
type environment struct {
	network    *transport.Network
	wakeups    chan struct{}
	workers    workerpool.Pool
	compressor compressor
}

var transportClasses = [...]transport.TrafficClass{
	replica.ClassControl: transport.ClassControl,
	replica.ClassLog:     transport.ClassLog,
	replica.ClassBulk:    transport.ClassBulk,
}

func (*environment) Now() time.Duration { return clock.Now() }

func (e *environment) Send(to cluster.NodeID, trafficClass replica.TrafficClass, message codec.Message) {
	if trafficClass != replica.ClassLog {
		e.network.Send(to, transportClasses[trafficClass], transport.MethodReplicaMessage, message)
		return
	}
	// The encoding may span several connections, so it has the version that every node supports.
	send := func(method transport.Method, encoded *transport.Encoded) { e.network.SendStriped(to, method, encoded) }
	e.compressor.sendMessage(clock.GetUptime(), to, message, e.network.GetClusterVersion(), send)
}

// Spawn runs work even after Close, because a caller may await its callback.
func (e *environment) Spawn(work func()) {
	if !e.workers.Run(work) {
		go work()
	}
}

func (*environment) GetWallTime() int64 { return time.Now().UnixNano() }

func (e *environment) Wake() {
	select {
	case e.wakeups <- struct{}{}:
	default:
	}
}
