//go:build rehearsal

package protocol

// The build tag rehearsal makes a stand-in for the next release, to which tests upgrade.
const rehearsalOffset = 1
