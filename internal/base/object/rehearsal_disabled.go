//go:build !rehearsal

package object

// applyRehearsalRule has an effect only under the build tag rehearsal, for the upgrade tests.
func (*evaluation) applyRehearsalRule(string, *Record) {}
