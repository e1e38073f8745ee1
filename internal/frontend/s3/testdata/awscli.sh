#!/bin/bash
# Exercises the AWS CLI with its default settings, in the current directory.
set -euo pipefail
# Debian's version 2.9 does not read AWS_ENDPOINT_URL.
run_aws() { aws --endpoint-url "$AWS_ENDPOINT_URL" "$@"; }

run_aws s3 mb s3://awscli
if [[ -n ${MOUNT_DIRECTORY:-} ]]; then
	echo sold >"$MOUNT_DIRECTORY/awscli/seats.new"
	touch -d "1 hour ago" "$MOUNT_DIRECTORY/awscli/seats.new"
fi
echo free >tree/seats
touch -d "1 hour ago" tree/seats
run_aws s3 sync --quiet tree s3://awscli/tree
test -z "$(run_aws s3 sync --dryrun tree s3://awscli/tree)"
run_aws s3 cp --quiet --recursive s3://awscli/tree s3://awscli/copy
run_aws s3 sync --quiet s3://awscli/copy downloaded
diff -r tree downloaded
run_aws s3 cp - s3://awscli/streamed <tree/large
curl --silent --fail --noproxy '*' "$(run_aws s3 presign s3://awscli/streamed)" | cmp - tree/large
if [[ -n ${MOUNT_DIRECTORY:-} ]]; then
	# A rename brings an older modification time. Last-Modified has whole seconds.
	sleep 1
	mv "$MOUNT_DIRECTORY/awscli/seats.new" "$MOUNT_DIRECTORY/awscli/tree/seats"
	run_aws s3 sync --quiet s3://awscli/tree s3://awscli/copy
	test "$(cat "$MOUNT_DIRECTORY/awscli/copy/seats")" = sold
fi
run_aws s3 rm --quiet --recursive s3://awscli
test -z "$(run_aws s3 ls s3://awscli)"
run_aws s3 rb s3://awscli
