package simulation

import (
	"context"
	"fmt"
	"log/slog"
)

// logHandler counts a replica's log messages and copies them to the trace.
type logHandler struct {
	simulator *simulator
	prefix    string
}

func (h *logHandler) Enabled(_ context.Context, level slog.Level) bool {
	return level >= slog.LevelInfo || h.simulator.trace != nil
}

func (h *logHandler) Handle(_ context.Context, record slog.Record) error {
	if record.Level >= slog.LevelInfo {
		h.simulator.counts["log: "+record.Message]++
	}
	if h.simulator.trace == nil && record.Message != electionMessage {
		return nil
	}
	line := record.Message
	record.Attrs(func(attribute slog.Attr) bool {
		line += " " + attribute.String()
		return true
	})
	h.simulator.logf("%s %s", h.prefix, line)
	if record.Message == electionMessage {
		h.simulator.recordElection(h.prefix, line)
	}
	return nil
}

func (h *logHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return &logHandler{h.simulator, fmt.Sprint(h.prefix, " ", attributes)}
}

func (h *logHandler) WithGroup(string) slog.Handler { return h }
