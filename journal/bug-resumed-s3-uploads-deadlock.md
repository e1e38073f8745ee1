# Resumed S3 uploads deadlocked with new transfers

- **Found by** a model acting as tester, in [an unreleased fix](bug-paused-s3-clients-stop-endpoint.md).
- **Symptom.** With 16 request slots and 4 transfer slots, eight uploads paused for 0.3 s and thirty downloads arrived. Nothing moved for 2 s, and 16 downloads got `SlowDown`.
- **Cause.** A new request held a request slot and waited for a transfer slot or a buffer. A resumed upload held those, and waited for a request slot at the end of its body.
- **Fix.** Requests wait in one order: request slot, buffer, transfer slot, transfer memory. A small upload that is suspended at its end queues for its request slot first.
  Any other resumed upload takes it without waiting.
- **Rejected.** A transfer that queues for its request slot first would hold that slot without a timeout, and enough of them would keep small requests out.
- **Cost.** Such uploads can exceed `max_requests` while they commit. The transfer slots and the memory for buffers bound their number, and new requests wait for them.
- **Tests.** `TestResumedUploadThatHoldsMemoryWaitsForNoRequestSlot`, `TestResumedUploadHoldsNoMemoryWhileItWaitsForARequestSlot`.
