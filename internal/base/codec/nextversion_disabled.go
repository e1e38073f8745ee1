//go:build !nextversion

package codec

// NextVersionField codes a field only under the build tag nextversion, for the upgrade tests.
func NextVersionField(*Coder, Message) {}
