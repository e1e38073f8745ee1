// Package faulttest checks the promises of docs/guarantees.md on clusters of real
// processes. Each test injects faults under load, and judges the cluster only by
// what its clients sent and received.
package faulttest
