# A signature covered more than one request

- **Found by:** the connectors tester (a model). The V4 cases came from reading the code for the same mistake.
- **Symptom:** A presigned V2 URL read or overwrote other keys, and its holder replaced signed metadata.
- **Cause:** V2's string to sign escapes nothing, so line feeds, `&` and `=` in parameters gave it several parses, and a name that
  is no header name was left out of it. In V4, a presigned URL's signature also worked in an `Authorization` header, for 15
  minutes whatever its expiry. A signed header could be split at a comma or padded with spaces, which changed the source of a
  copy; repeated parameters could be reordered; and a presigned checksum was ignored.
- **Fix:** V2 refuses names and values that contain its separators, and accepts only the six `response-*` parameters. Repeated
  headers are joined before anything reads them. Repeated parameters, two kinds of authentication and runs of whitespace in
  `x-amz-copy-source` are refused. A presigned checksum is verified unless it is that of an empty body, which SDKs presign by
  default.
- **Tests:** `TestOutsideClients/boto3_client.py`, `TestSignatureV4CoversOneRequest`.
- **Scripts:** `s3_presigned_v2_reaches_other_keys`, `s3_presigned_v2_unsigned_metadata`.
- **Cost:** Such values need V4.
- **Not solved:** The endpoint accepts one parse of each V2 string, and cannot know which one the signer meant. If an application
  presigns the file name `a&response-content-type=b`, or metadata with a line feed, that URL is refused, but its signature is also
  that of the two separate values, for the same key and method. [A later fix](bug-v2-signature-authorizes-copy.md) excludes a copy.
