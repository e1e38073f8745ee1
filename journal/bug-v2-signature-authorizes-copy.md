# The V2 signature of an upload authorized a copy

- **Found by** a model that checked what [the remaining ambiguity of V2](bug-60-signature-covers-other-requests.md) permits.
- **Symptom.** An application presigns an upload with an ACL or checksum that its user chooses. The user puts a line feed and `x-amz-copy-source:BUCKET/KEY` into that value, sends the two as separate
  parameters, and so copies any object that the access key can read.
- **Cause.** Both requests have the same string to sign.
- **Fix.** V2 refuses `x-amz-copy-source` after another `x-amz-*` header. No other header reaches another key. `Content-Type` and `Content-MD5` cannot carry it, because the line of the real expiry would follow.
- **Cost.** Such a copy needs V4.
- **Open.** A chosen value can still add metadata, tags or response headers to its own request, as at Amazon. Only refusing every URL with two such values would end that, and boto3 presigns with V2 by default:
  `ResponseContentDisposition` beside `ResponseContentType` would fail for everybody.
- **Tests.** `TestSignatureV2OfAnUploadAuthorizesNoCopy`. `TestSignatureV2OfOneValueAuthorizesNoSecondParameter` is expected to fail.
