//go:build !nextversion

package protocol

const nextVersionOffset = 0
