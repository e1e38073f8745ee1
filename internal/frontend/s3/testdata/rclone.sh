#!/bin/bash
# Exercises rclone with its default settings, in the current directory.
set -euo pipefail
export RCLONE_CONFIG_STORE_TYPE=s3 RCLONE_CONFIG_STORE_PROVIDER=Other RCLONE_CONFIG_STORE_ENDPOINT=$AWS_ENDPOINT_URL
export RCLONE_CONFIG_STORE_ACCESS_KEY_ID=$AWS_ACCESS_KEY_ID RCLONE_CONFIG_STORE_SECRET_ACCESS_KEY=$AWS_SECRET_ACCESS_KEY
# A retry would hide a failure.
export RCLONE_RETRIES=1 RCLONE_LOW_LEVEL_RETRIES=1

rclone sync --s3-upload-cutoff 8M tree store:rclone/tree
rclone check tree store:rclone/tree
rclone move store:rclone/tree store:rclone/moved
rclone copy store:rclone/moved downloaded
diff -r tree downloaded
test "$(rclone lsf store:rclone)" = moved/
if [[ -n ${MOUNT_DIRECTORY:-} ]]; then
	# A change through the mount outdates the modification time and MD5 that rclone stored as metadata.
	for name in x/y/z large; do
		printf changed | dd of="$MOUNT_DIRECTORY/rclone/moved/$name" conv=notrunc status=none
	done
	rclone sync store:rclone/moved downloaded
	diff -r "$MOUNT_DIRECTORY/rclone/moved" downloaded
	# A page that ends with a control character must not hide the keys after it.
	mkdir "$MOUNT_DIRECTORY/rclone/names"
	for name in $'b\x1b' b1 b2; do
		touch "$MOUNT_DIRECTORY/rclone/names/$name"
	done
	if rclone lsf --s3-list-chunk 1 store:rclone/names; then exit 1; fi
	test "$(rclone lsf --s3-list-chunk 1 --s3-list-url-encode=true store:rclone/names | wc -l)" = 3
	rm -r "$MOUNT_DIRECTORY/rclone/names"
fi
rclone purge store:rclone
