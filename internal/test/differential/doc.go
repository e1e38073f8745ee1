// Package differential tests the mount against a local directory. It runs seeded
// random programs of libc calls on both, with the processes spread over the mounts
// of two sites, and expects equal results. differences_test.go lists every
// permitted difference.
package differential
