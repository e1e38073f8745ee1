package clientwire

import (
	"encoding/json"
)

// Locations says where an object is. It travels as JSON.
type Locations struct {
	// Executors names the nodes that hold the record and the inline bytes.
	Executors []string `json:"executors"`
	// Content describes the extents, and Description is the same as text.
	Content     json.RawMessage `json:"content,omitempty"`
	Description string          `json:"description,omitempty"`
}
