# A site's loss stalled writes while it relayed a repaired link

**Found by** a model acting as tester. The link between sites 0 and 1 was cut and repaired, and site 2 paused during its probation. No write was acknowledged for 1.5 to 3 s, although the direct link worked.

**Cause.** A node left a silent detour only after eight missed pings, or after three and a probe through the third site, which waits a second for its timeout.

**Fix.** If the direct path accepts a connection, the detour has missed two pings and the third site has missed one, the node returns to the direct path at once. The third site's silence tells this from the first
pings on a new detour, which wait for its handshakes. The tester's script then measured a stall of 0.27 s, in one run.

**Cost.** If the third site is late by 200 ms while a flapping link happens to be up, that link is used before its probation ends, and is relayed again at its next cut.

**Test.** `TestDetourIsLeftEarlyOnlyIfTheThirdSiteIsSilent`. It replaces an expected failure that asserted under 400 ms, which a slow host would exceed.
