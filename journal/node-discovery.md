# Clients follow the cluster's node list

**Problem.** A client read its nodes once. Added nodes got none of its requests, and a mount failed when the last node of
its file had been replaced.

**Decision.** The list travels in the reply to the health probe. The request has the client's map version and list hash,
and a node attaches its list only if its map is newer and the hash differs. Replies come only over mutual TLS from a node
certificate, and each learned address must present one too, so a wrong address receives no request.

| Option | Why not |
| --- | --- |
| Reload the configuration file | The operator must still distribute it in time, and `client.New` has no file |
| A separate method | One more round trip, and a second retry path beside the probes |
| Write the list back to the file | It is often a read-only secret that many processes share |

- An idle client probes one node every 5 s, and [more of its candidates](many-clients.md) if that fails. The monitor stops after 2 s without
  a request, so an idle mount would otherwise miss a whole replacement.
- A configured node keeps its configured address, which may be a proxy's. It is matched by ID, address or name.
- A configured address that no list has matched stays as the last choice of its site, since it may be a DNS alias. It takes
  no cache lease, because one holder would then have two sessions with one node.
- Each endpoint has a fixed random preference. A new node thus enters its fair share of the clients' candidates, and the
  other connections stay.
- Listing one site's nodes is the released way to forbid failover, so a client learns only of the sites that it lists.
