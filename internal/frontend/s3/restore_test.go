package s3

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/clientcore"
)

func TestRestoredRecordAppliesOnlyIfTheOriginalDid(t *testing.T) {
	// The record has format 1, changeTime 1 and the ETag "e".
	record := clientcore.ExtendedAttribute{Name: contentAttributeName, Value: "\x01\x02\x01e\x00\x00\x00\x00"}
	checksum := clientcore.ExtendedAttribute{Name: "user.md5chksum"}
	original := clientcore.Info{Attributes: clientcore.Attributes{ModifyTime: 1, ChangeTime: 1, Extended: []clientcore.ExtendedAttribute{record, checksum}}}
	restore := func(info clientcore.Info, wallTime int64) clientcore.Info {
		info.Extended, info.ChangeTime = GetRestoredAttributes(&info, wallTime), wallTime
		return info
	}
	restored := restore(restore(original, 10), 20)
	require.Equal(t, "e", getContentRecord(&restored).etag)
	// A chmod ends the ETag, and keeps the descriptions.
	restored.ChangeTime++
	require.NotEqual(t, "e", getContentRecord(&restored).etag)
	require.Contains(t, getCurrentAttributes(&restored), checksum)

	original.ChangeTime = 2
	restored = restore(original, 10)
	require.NotEqual(t, "e", getContentRecord(&restored).etag)
}
