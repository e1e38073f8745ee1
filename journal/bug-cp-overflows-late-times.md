# `cp` corrupted times after 2262

- **Found by** a model that read the code. A file of the year 2400 was stored with a time in 1815.
- **Cause.** `UnixNano` overflows.
- **Fix.** The time is clamped, as the mount and local file systems do.
- **Test.** `TestUploadClampsATimeAfter2262`.
