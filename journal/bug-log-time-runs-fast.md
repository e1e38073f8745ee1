# Asymmetric delays made log time run fast

**Found by** the core tester (a model), by reading.

**Symptom.** With 5 ms around the cycle of sites and 35 ms against it, log time advanced by 45 s in 20 s. Deadlines of transactions and uploads,
and the grace before blocks are collected, shrink by that factor.

**Cause.** A process adopts a peer's log time plus half the round trip. Between two processes the errors cancel, and around three they add up.

**Fix.** Packets also carry how much of the sender's log time is estimate. The rest, the base, is adopted as it is, and log time stays within 100 ms
of it. The lead decays by 1% of elapsed time, which bounds the excess rate.

**Test.** `TestAsymmetricDelaysDoNotSpeedUpLogTime`.

**Cost.** Up to 5 bytes in each packet.

**Rejected by reasoning.** A budget of estimates for each process multiplies by their number. A lead that never decays stays at its limit after one
asymmetric minute, and the leaders then no longer align.
