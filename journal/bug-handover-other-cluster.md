# A handover accepted another cluster or prefix

- Found by: the mount tester (a model). Script: `handover_accepts_other_cluster`, `handover_accepts_other_prefix`.
- Symptom: after an edit of the configuration, `upgrade-mount` succeeded and the mount wrote to the wrong target.
- Cause: a new worker rereads the configuration, and checked only that a node answers.
- Fix: its credential must allow all that the mount's did. Its configuration must share an authority or a node address with
  the supervisor's client. That needs no request, so it also covers a restart after a crash. An authority alone would refuse
  a mount that has missed a whole rotation, and an address alone one whose nodes were all replaced. A new cluster on the old
  addresses passes.
- Test: `TestHandoverRefusesOtherCluster`, `TestHandoverRefusesNarrowerCredential`.
