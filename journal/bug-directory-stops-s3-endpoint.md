# `mkdir s3` stopped the endpoint `s3.example.com`

- **Found by** a model acting as tester, in [an unreleased fix](bug-virtual-hosted-upload-lands-elsewhere.md).
- **Symptom.** Without `domain`, each path-style request of an unrestricted key got 400 once a top-level directory had the name of the host's first label.
- **Cause.** The endpoint refused a host that starts with an existing bucket, and every top-level directory is one.
- **Fix.** It refuses only a request whose virtual-hosted object exists. Directories and requests on buckets are exempt, and `CreateBucket` accepts the name again.
- **Cost.** The virtual-hosted upload of a new key can reach another bucket again. That is the lesser bug: it needs a client in a mode that the endpoint is not configured for, a host name that
  resolves for the bucket, and a key that starts with another bucket's name. That client's other uploads fail. The outage needed no mistake by anyone.
- **Rejected.** The two requests have the same bytes, and nothing else shows that a host name is the endpoint's own:
  - Exempting invalid bucket names spares `s3`, but not `storage` or `tierstore`.
  - Requiring the directory `data/logs/` lets `mkdir -p` stop the bucket `logs`.
  - A certificate is absent behind a proxy, and `*.example.com` fits both readings.
  - The host names of earlier requests are lost at a restart, and any client chooses them.
- **Test.** `TestDirectoryWithTheNameOfTheHostStopsNoRequest`.
