// Package client is the Go API of tierstore. Reads are linearizable and
// transactions are strictly serializable, from every site.
//
// A [Client] is safe for concurrent use. It retries and fails over between nodes
// and sites, and a transaction applies at most once however often it is retried.
//
// Connect with [Open]. Read with [Client.Get], [Client.OpenReader] and [Client.ListAll].
// Write with [Client.PutBytes], [Client.Commit] and [Client.Update]. Package clienttest
// runs a cluster inside a test.
package client
