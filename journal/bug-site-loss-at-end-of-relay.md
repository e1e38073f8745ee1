# A site that hung just as a relay through it ended stalled the other two

- **Found by** a model acting as tester. A link was cut and repaired, and the third site was paused within 0.3 s of the end of the probation. Writes stalled for 2.65 to 2.85 s in six of six rounds.
- **Cause.** A direct connection only queues until a ping on its relayed predecessor has returned, which [keeps the order](link-relay.md#the-return). That ping ended only when the old connection was closed as silent, after 2 s.
  The link monitor's [rule for a lost relay](bug-lost-relay-stalls-writes.md) did not apply, because the route was already the direct one.
- **Fix.** The ping is canceled, and the old connection closed, once the relay's site has missed its pings at three polls in a row (`pingDetour`). A fixed timeout would also have cut a bulk connection that is merely draining.
- **Cost.** None while the third site answers. One relay node that hangs in that window still holds its own connections for 2 s.
- **Test.** `TestLastPingOfADetourEndsOnlyIfItsRelayStaysSilent`.
