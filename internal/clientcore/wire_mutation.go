package clientcore

import "tierstore.example/tierstore/internal/rpc/clientwire"

// GetWireMutation returns what a node receives of m, for an adapter that evaluates mutations itself.
func (m Mutation) GetWireMutation() clientwire.Mutation { return m.wire }

// WithWireMutation replaces the result of GetWireMutation.
func (m Mutation) WithWireMutation(wire clientwire.Mutation) Mutation {
	m.wire = wire
	return m
}
