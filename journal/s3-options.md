# S3 accepted what it did not check or do

**Problem.** Testers (models) found seven requests that succeeded although a part of them was ignored: a storage class, a weak ETag, empty or
contradictory checksums, a missing part. Two lists named the headers to refuse, so each new header of the service model was accepted.

| Option | Result |
| --- | --- |
| Extend the lists | Rejected: the same bug returns with each release of the SDKs |
| Accept exactly the members of each operation in the service model | Rejected: real clients send more, such as `x-amz-user-agent`, `x-amz-acl` on every call, and response headers that they copy into a `CopyObject` |
| **Chosen:** a rule for each header, with the operations that obey it and the values that any other can ignore | An unknown `x-amz-*` header is refused |

Comparing the 24 operations with botocore 1.43's model and with RFC 9110 gave these further cases, which `options_test.go` and `checksum_test.go` cover:

- Parameters of other operations were ignored, so `marker` in a version 2 listing repeated the first page.
- An unknown, repeated or empty element of `DeleteObjects` made a conditional delete unconditional.
- A malformed `If-None-Match` or copy date permitted the write. `"a,*,b"` was a wildcard.
- `GetObjectAttributes` ignored conditions, and reads ignored the expected owner.
- A checksum in an undeclared trailer, or on a copy, was not verified.
- Responses named another key, with U+FFFD in place of a control character.

**A checksum at completion whose parts have none** now gives `InvalidRequest`. Reading the parts to verify it was rejected: a large upload
would outlast the 30 s of its prefix condition.

**A wrong guess.** `x-amz-sdk-checksum-algorithm` without a value is an error at Amazon, but a presigned URL that carries the checksum of an empty body
carries that parameter too. Both are dropped from a URL.

## A retry without an invocation ID

Two runs cannot be told apart: a client repeats a PUT whose response it lost, or a program deliberately sends the same PUT again within the
same second, as a presigned URL invites. The bytes are identical, and the second run must write. Amazon has no invocation IDs for this purpose and
applies both, so this is S3's semantics. `TestRepeatedRequestWithoutInvocationIDIsASecondWrite` states it.

## The encoding of an old object with copied parts

After a touch, the bytes of an object of commit 2ecec51 decide whether its `Content-Encoding` holds. A copied part's ETag was no digest, so the
comparison failed for good bytes. The record's content history does not help, because the touch may precede cluster version 5. So `br` and `deflate` are
decoded, for up to 64 MiB of output. An encoding that no HTTP client decodes stays on a multipart object, since a stale one changes no download.
