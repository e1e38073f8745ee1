# S3 tags, CORS and form uploads

Common tools stopped at 501 for these, and for the reads of ACLs and policies. None of them needed a new message or log entry.

## Tags

| Option | Result |
| --- | --- |
| A separate key for each object's tags | Not built. Every delete, rename and overwrite of every interface would have to maintain it |
| An attribute, changed like any other | Not enough. It advances `Last-Modified`, and `aws s3 sync` skips the upload of a local change of equal size that is older than that. A file of the mount would also get a new ETag |
| An attribute, and a second one with the former ETag and time | Chosen. Like the content record, the second applies only while its ctime is the object's, so any other change ends it |

The lifecycle age still restarts, which can only delay a deletion.

## CORS

Lifecycle rules are a policy in the log, because executors evaluate them. Only endpoints read CORS rules, so they are an attribute of the bucket's
directory, and end with it. Every lookup of that directory carries them, hence 16 KiB instead of Amazon's 64. Only a request with `Origin` reads them.

## Forms

The signature is in the body. Reading it after the admission would let senders without an access key hold every slot for 20 s, so the
fields are read before it, like headers. They then replace the request's headers, and pass the same rules under the operation name `PostObject`. So
`x-amz-copy-source` or a condition in a field is refused, even if the policy covers it.

## Results

Of 732 cases in `test_s3.py` and `test_headers.py` of ceph/s3-tests 5b39871, 309 pass, 422 fail and 1 is skipped, with boto3 1.43.107 and one key for all users. The markers for IAM, STS,
websites, Select, notifications, bucket logging, cloud tiers and timed lifecycles were deselected. An earlier run with a slightly different selection passed 265 of 758.
Most failures are 501 for encryption, versioning, policies or ACLs. All 13 CORS cases that send requests fail in their setup, which makes the bucket public. One form case
sends a checksum field that its policy does not cover, which is refused.

In Chromium, a page of another origin sent forms signed by boto3 with V4 and V2, and a presigned PUT and GET, and read their ETags. A bucket without rules blocked it.

## Content types

`mime.TypeByExtension` reads the host's `mime.types`, so two endpoints could answer differently. The table is in the code. An object that S3
stored without a type keeps `application/octet-stream`, since Amazon does not guess either.
