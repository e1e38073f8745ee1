# A lock call and a shorter rewrite gave a false end of file

- **Found by:** the history tester (a model). Script: `lock_call_causes_false_end_of_file`.
- **Symptom:** A reader got `fare=125` of `fare=1250.00`, and then 0 bytes.
- **Cause:** A pass that a lock call had ended was taken for one that had reached the end of its file.
- **Fix:** A read that continues inside the replaced version gets `ESTALE`.
- **Test:** `TestLockCallCausesNoFalseEndOfFile`.
- **Cost:** None.
