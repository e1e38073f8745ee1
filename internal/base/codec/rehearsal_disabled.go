//go:build !rehearsal

package codec

// RehearsalField codes a field only under the build tag rehearsal, for the upgrade tests.
func RehearsalField(*Coder, Message) {}
