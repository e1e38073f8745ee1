# A fresh listing of an idle cluster failed IfPrefixUnchanged

- **Found by:** the client tester (a model).
- **Symptom:** After 30 s without a write, the commit reported a conflict.
- **Cause:** A listing's timestamp is the last applied position, and the condition's 30 s count from it.
- **Fix:** If that position is over 3 s old, the node commits a transaction without effect and lists again. Accepting older
  timestamps would need the executors to store how far back their change log is complete.
- **Tests:** `TestListingOfAnIdleLogSatisfiesItsPrefixCondition`.
- **Scripts:** `prefix_condition_idle_cluster`.
- **Cost:** The first listing after 3 idle seconds takes a commit.
- **Not solved:** The timestamp can still be 3 s old, which leaves 27 s.
