# The client as a small library

**Problem.** `client` imported 125 third-party packages from 30 modules, built only on Linux, left a goroutine and a timerfd
after `Close`, and aliased internal structs, whose fields `go doc` does not show.

**Dependencies.** Two lease functions moved from `roster` to `clock`, the node now registers the transport's metrics, and
the transport takes link faults as an interface. The client imports 22 third-party packages from 9 modules; 12 are otter's.

**Public types.** The implementation is `clientcore`. Options for `Info`, `Object` and the other structs:

| Option | Cost |
| --- | --- |
| Aliases | No fields in `go doc`; codec methods are public. |
| Conversion by field | An allocation in `ReadMany`, `List`, `Commit` and `GetCached`, and for extended attributes. |
| Declare them in a public leaf package that the server imports | `client` still has aliases, and the wire format becomes public. |
| Declare them twice and reinterpret (chosen) | One `unsafe` expression. A test type-checks the package and compares the field names and types at every conversion. |

Escape analysis shows one new allocation on reads: the public `Reader`, once for each stream.

**Other systems.** Go's monotonic clock may stop during suspension, so without `CLOCK_BOOTTIME` the client has no cache
and reports no validity. The portable socket sends every write through the writer goroutine. The fallbacks were run on
Linux through `go test -overlay`, and only compiled for macOS and Windows.

**Write scheduler.** One per client would lose the shared wakeup in a node, which also holds clients. It stays global, and
open sockets count as references to its goroutine and descriptor.
