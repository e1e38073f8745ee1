# S3: a library or our own handlers

**Problem.** The S3 endpoint lives in the one binary that every node runs, so its size and idle memory are paid 900
times. It must stream, verify signatures and checksums before the commit, and map conditions onto one transaction.

Each candidate was linked into a program that references its server and otherwise only `net/http`. Build times are with
the standard library cached, on a shared 32-core machine. Memory is after package initialization.

| Candidate | Binary | Modules | Build | RSS (anonymous) |
| --- | --- | --- | --- | --- |
| `net/http` server alone | 8.4 MB | 0 | | 6.9 MB (1.5) |
| versitygw 1.12.0, `s3api` | 28.0 MB | 74 | 23 s | 16.2 MB (4.6) |
| gofakes3 1.2.0 (no listener linked) | 6.8 MB | 2 | 1 s | 6.7 MB (1.5) |
| AWS SDK signer (no listener linked) | 5.6 MB | 2 | 1 s | 5.9 MB (1.4) |

- **versitygw** is the complete one. It brings a second HTTP stack (fiber), and its module requires LDAP, Vault, Kafka,
  NATS and Azure clients. The backend, which is the larger half of the work, would still be ours.
- **gofakes3** verifies no signature, skips chunk signatures, and its uploader reads parts into memory. It is a test double.
- **The SDK's signer** signs and does not verify. Verifying with it means rebuilding each request, and chunk signatures
  need the derived key. It became the independent implementation in the tests instead.

**Choice.** Handlers on `net/http` and `encoding/xml`. No prototype was built on versitygw, so the comparison is of cost
and not of conformance or speed.

**Wrong guess.** Signature V4 alone looked sufficient. boto3 1.43 with default settings still presigns URLs with
Signature V2, so "works unmodified" needed V2 for URLs. V2 does not sign listing parameters, so those are refused.
