//go:build !nextversion

package object

// applyNextVersionRule has an effect only under the build tag nextversion, for the upgrade tests.
func (*evaluation) applyNextVersionRule(string, *Record) {}
