// Package faulttest checks the promises of docs/guarantees.md on clusters of real
// processes. Each test injects faults under load from the Go client, the mount and
// S3 at once, and checks what all of them sent and received as one history.
package faulttest
