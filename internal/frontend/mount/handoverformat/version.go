// Package handoverformat numbers the formats in which a mount passes its state to another executable.
package handoverformat

// Version covers all that passes between two executables: the encodings of the mount's files state*.go and of what they
// call, the messages of its handover.go, the state and scope of package supervisor and the inherited descriptors.
// A released version never changes, and both ends use the newest that they share.
type Version uint8

const (
	// V1 is that of protocol version 4. It lacks tagged fields.
	V1 Version = 1
	// V2 is that of protocol version 5.
	V2 Version = 2
	// V3 is that of protocol version 6.
	V3 Version = 3

	// Newest is the latest version that this executable supports. It also reads and writes all earlier ones.
	Newest = V3
)
