# An altered NextMarker made rclone skip keys

- **Found by:** the connectors tester (a model).
- **Symptom:** With a control character in the last key of a page, `rclone lsf` exited 0 without the following keys.
- **Cause:** encoding/xml writes U+FFFD for characters that XML forbids, so the next page started elsewhere.
- **Fix:** A page that would alter a key gives 400, with the advice to use `encoding-type=url`. The token of `ListBuckets` is
  percent-encoded. Character references, as in Amazon S3, were tried first: rclone listed every key with retries off, but with its
  default retries it printed nothing for the script's 15 s. An alias for such keys would let `rclone sync` delete them as
  extraneous.
- **Tests:** `TestOutsideClients/rclone.sh`.
- **Scripts:** `s3_listing_marker_is_altered`.
- **Cost:** rclone needs `--s3-list-url-encode=true` for such a directory.
