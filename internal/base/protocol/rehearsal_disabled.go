//go:build !rehearsal

package protocol

const rehearsalOffset = 0
