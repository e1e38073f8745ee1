package s3record

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/clientcore"
)

func TestRestoredRecordAppliesOnlyIfTheOriginalDid(t *testing.T) {
	// The record has format 1, ChangeTime 1 and the ETag "e".
	record := clientcore.ExtendedAttribute{Name: AttributeName, Value: "\x01\x02\x01e\x00\x00\x00\x00"}
	checksum := clientcore.ExtendedAttribute{Name: "user.md5chksum"}
	original := clientcore.Info{Attributes: clientcore.Attributes{ModifyTime: 1, ChangeTime: 1, Extended: []clientcore.ExtendedAttribute{record, checksum}}}
	restore := func(info clientcore.Info, wallTime int64) clientcore.Info {
		info.Extended, info.ChangeTime = GetRestoredAttributes(&info, wallTime), wallTime
		return info
	}
	restored := restore(restore(original, 10), 20)
	require.Equal(t, "e", GetRecord(&restored).ETag)
	// A chmod ends the ETag, and keeps the descriptions.
	restored.ChangeTime++
	require.NotEqual(t, "e", GetRecord(&restored).ETag)
	require.Contains(t, GetCurrentAttributes(&restored), checksum)

	original.ChangeTime = 2
	restored = restore(original, 10)
	require.NotEqual(t, "e", GetRecord(&restored).ETag)
}

func TestDescriptionsOfChangedDirectoryOutlastItsNewTimes(t *testing.T) {
	description, record := clientcore.ExtendedAttribute{Name: "user.mtime", Value: "7"}, Record{ChangeTime: 1}
	// The directory has had a chmod at time 3.
	info := clientcore.Info{Attributes: clientcore.Attributes{ModifyTime: 1, ChangeTime: 3}}
	info.Extended = record.TrackDescriptions([]clientcore.ExtendedAttribute{description})
	slices.Reverse(info.Extended)
	info.Extended = replaceContentRecord(&info, record)
	require.Contains(t, GetCurrentAttributes(&info), description)
	restored := clientcore.Info{Attributes: clientcore.Attributes{ModifyTime: 2, ChangeTime: 4}}
	restored.Extended = GetAttributesWithTimes(&info, &restored.Attributes)
	require.Contains(t, GetCurrentAttributes(&restored), description)
}
