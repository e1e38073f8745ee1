//go:build nextversion

package protocol

// The build tag nextversion makes a stand-in for the next release, to which tests upgrade.
const nextVersionOffset = 1
