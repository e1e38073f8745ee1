# An unlock during an outage dropped the writes of unrelated cgroups

**Found by** a model acting as tester, on the real programs.

**How it showed.** A service that took no lock lost its buffered log lines with `ENOLCK`, after another service had unlocked during an outage and another site had taken that lock.

**Cause.** The recovery described a freed but unpublished lock by its file alone, and every process is related to a lock without a cgroup.

**Fix.** The file keeps the holders of its freed locks until their publication. A lock that ends with the last close of a read-only descriptor keeps no cgroup. The kernel does not say
who has closed it, and a process of another cgroup that had received the descriptor no longer shows it, so sparing it could apply its writes after the next holder's.

**Cost.** None.

**Test.** `TestUnpublishedReleaseSparesWritesOfOtherCgroup`.
