package objectserver

import (
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/hotspot"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/slowlog"
	"tierstore.example/tierstore/internal/rpc/clientwire"
	"tierstore.example/tierstore/internal/rpc/transport"
)

// stage is a part of a request. docs/diagnosis.md describes each.
type stage uint8

const (
	stageQueue stage = iota
	stageQuery
	stageLookup
	stageAdmission
	stageContent
	stageReplication
	stagePreparation
	stageLog
	stageRetry
	stageCount
)

var stageNames = [stageCount]string{"queue", "query", "lookup", "admission", "content", "replication", "preparation", "log", "retry"}

// requestTrace has the time of each stage of one request. Only the goroutine that currently drives the request uses it.
type requestTrace struct {
	// operation is nil if the request is never logged, and once it has finished.
	operation *slowlog.Operation
	// key is one of the request's keys, and is set only after the caller's access has been checked.
	key string
	// These are uptimes.
	startedAt, stageStartedAt time.Duration
	stage                     stage
	durations                 [stageCount]time.Duration
}

func startTrace(operation *slowlog.Operation, first stage) requestTrace {
	now := clock.GetUptime()
	return requestTrace{operation: operation, startedAt: now, stageStartedAt: now, stage: first}
}

func (t *requestTrace) enterStage(next stage) (previous stage) {
	now := clock.GetUptime()
	t.durations[t.stage] += now - t.stageStartedAt
	previous, t.stage, t.stageStartedAt = t.stage, next, now
	return previous
}

// finish logs the request if it was slow, and returns its duration. A second call does nothing.
func (t *requestTrace) finish(request *transport.Request, reply codec.Message, err error) time.Duration {
	operation := t.operation
	if operation == nil {
		return 0
	}
	t.enterStage(t.stage)
	t.operation = nil
	duration := t.stageStartedAt - t.startedAt
	if operation.Admit(duration) {
		entry := &slowlog.Entry{
			Duration: duration, Key: strings.Clone(hotspot.TruncateName(redactKey(t.key))),
			Client: getClientName(request), Result: describeResult(reply, err),
		}
		for stage, duration := range t.durations {
			if duration > 0 {
				entry.Stages = append(entry.Stages, slowlog.Stage{Name: stageNames[stage], Duration: duration})
			}
		}
		operation.Record(entry)
	}
	return duration
}

func describeResult(reply codec.Message, err error) string {
	if err != nil {
		if index := findSentinel(err); index < len(object.SentinelErrors) {
			return object.SentinelErrors[index].Error()
		}
		return "error"
	}
	switch reply := reply.(type) {
	case *clientwire.ReadReply:
		var tier object.Tier
		for index := range reply.Results {
			tier = max(tier, reply.Results[index].Tier)
		}
		return tier.String()
	case *clientwire.DataReply:
		return reply.Tier.String()
	case *clientwire.CommitReply:
		if reply.IsDeadlineRefused || reply.Outcome.Status != object.StatusApplied {
			return "refused"
		}
	}
	return ""
}

// addOperation registers a kind of request with the slow log, and the metric that counts its slow ones.
func (s *Server) addOperation(name string) *slowlog.Operation {
	operation := s.config.SlowLog.AddOperation(name)
	promauto.With(s.config.Registerer).NewCounterFunc(prometheus.CounterOpts{
		Name: "tierstore_client_slow_requests_total", Help: "Client requests that reached slow_request_threshold.",
		ConstLabels: prometheus.Labels{"operation": name},
	}, func() float64 { return float64(operation.GetSlowCount()) })
	return operation
}

// redactKey returns what any credential without a prefix may know of key.
func redactKey(key string) string {
	if key = object.GetObjectKey(key); strings.HasPrefix(key, adminPrefix) {
		return adminPrefix
	}
	return key
}

// getClientName adds the host, because all hosts of an application usually share a credential.
func getClientName(request *transport.Request) string {
	return request.Credential.Name + "@" + request.GetRemoteHost()
}

// sampleUsage counts a part of request. key is empty, or has passed the check of the caller's access.
func (s *Server) sampleUsage(request *transport.Request, key string, usage hotspot.Usage) {
	if weight := s.config.Hotspots.Sample(usage); weight > 0 {
		var client string
		// The node's own S3 endpoint counts its clients itself.
		if request.From != s.config.Self {
			client = getClientName(request)
		}
		s.config.Hotspots.Add(client, redactKey(key), usage, weight)
	}
}

// noteQuery counts a request of newHandler that has succeeded as one read.
func (t *task) noteQuery(message codec.Message) {
	switch message := message.(type) {
	case *object.ListRequest:
		t.trace.key = message.Prefix
	case *clientwire.Read:
		t.trace.key = message.Key
	}
	t.server.sampleUsage(&t.origin, t.trace.key, hotspot.Usage{Reads: 1})
}
