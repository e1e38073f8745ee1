# A new client timed out although a listed node served

- **Found by** a model acting as tester, as a regression of [the deferred dials](bug-handshakes-stop-cluster.md). With the client's site and one node of the only other listed site silent, 2 of 100 commands failed.
  With eight of nine addresses stale, 8 of 100 did.
- **Cause.** Without any usable node, a light client still dialled one more every 1 to 3 s, and those of its own site first. It spent its timeout on a site that was lost.
- **Fix.** In that state it dials one more node in every site each second (`dialEachSite`), so it has tried all 24 candidates after about 7 s.
- **Cost.** Clients that start together and get no answer for seconds begin more handshakes, which they cancel at the first answer.
- **Test.** `TestSimulatedNewClientFindsTheOnlyNodeThatServes`.
