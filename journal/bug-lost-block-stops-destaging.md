# One lost block stopped a partition's destaging by age

- **Found by** the storage tester (a model), by reading.
- **Symptom.** Intact objects stayed inline, if a patched object with a lost block was before them in their partition.
- **Cause.** Destaging merges inline bytes with short stored neighbors, and so reads those. The error failed the whole pack and ended the pass, and the next pass started at the same key.
- **Fix.** A pack omits a range whose block is corrupt or gone. The pass reports the error at its end.
- **Test.** `TestDestageByAgeContinuesAfterObjectWithLostBlock` timed out without the fix.
- **Cost.** Each pass searches for every such block again.
