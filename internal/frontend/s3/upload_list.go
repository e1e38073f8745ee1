package s3

import (
	"cmp"
	"strings"

	"tierstore.example/tierstore/internal/clientcore"
)

func (r *request) listParts() error {
	limit, err := r.parseCount("max-parts", maxKeysPerPage, maxKeysPerPage)
	if err != nil {
		return err
	}
	marker, err := r.parseCount("part-number-marker", 0, maxPartNumber)
	if err != nil {
		return err
	}
	entries, isTruncated, err := r.listPartEntries(marker, limit)
	if err != nil {
		return err
	}
	// An upload that still exists after the listing existed during it.
	u, err := r.readUpload()
	if err != nil {
		return err
	}
	type partElement struct {
		PartNumber         int
		LastModified, ETag string
		Size               int64
		Checksum           *xmlElement
	}
	result := struct {
		Bucket, Key, StorageClass       string `xml:",omitempty"`
		UploadID                        string `xml:"UploadId"`
		ChecksumAlgorithm, ChecksumType string `xml:",omitempty"`
		Initiator, Owner                *owner
		PartNumberMarker, MaxParts      int
		// The paginator of the SDK for JavaScript continues while a response has this element.
		NextPartNumberMarker int `xml:",omitempty"`
		IsTruncated          bool
		Part                 []partElement
	}{
		echoKey(r.bucket), echoKey(r.key), storageClass, u.id, u.checksumAlgorithmName, u.checksumType,
		clusterOwner, clusterOwner, marker, limit, 0, isTruncated, nil,
	}
	for index := range entries {
		part := newStoredPart(&entries[index])
		if isTruncated {
			result.NextPartNumberMarker = part.number
		}
		result.Part = append(result.Part, partElement{part.number, formatXMLTime(part.entry.ModifyTime), quoteETag(part.ETag), part.size, newChecksumElement(part.Checksum)})
	}
	return r.writeResult("ListPartsResult", result)
}

func (r *request) listPartEntries(marker, limit int) ([]clientcore.ListEntry, bool, error) {
	uploadID := r.query.Get("uploadId")
	if len(uploadID) != uploadIDLength {
		return nil, false, nil
	}
	return r.listVisibleEntries(clientcore.ListRequest{Prefix: getPartPrefix(uploadID), After: getPartKey(uploadID, marker), Limit: limit}, nil)
}

type uploadElement struct {
	Key                     string
	UploadID                string `xml:"UploadId"`
	Initiator, Owner        *owner
	StorageClass, Initiated string
}

type uploadListing struct {
	Bucket string
	listingElements
	KeyMarker, NextKeyMarker string
	UploadIDMarker           string `xml:"UploadIdMarker"`
	NextUploadIDMarker       string `xml:"NextUploadIdMarker"`
	MaxUploads               int
	Upload                   []uploadElement
}

func (r *request) listMultipartUploads() (err error) {
	keyMarker, bucketKey := r.getKeyParameter("key-marker"), r.getBucketKey()
	result := uploadListing{Bucket: echoKey(r.bucket), KeyMarker: r.encodeKey(keyMarker), UploadIDMarker: r.query.Get("upload-id-marker")}
	result.listingElements, err = r.parseListing()
	if err != nil {
		return err
	}
	result.MaxUploads, err = r.parseCount("max-uploads", maxKeysPerPage, maxKeysPerPage)
	if err != nil {
		return err
	}
	bucketID, err := r.getBucketID(r.bucket)
	if err != nil {
		return err
	}
	// The store sees hexadecimal keys, so the delimiter is applied here.
	grouping := clientcore.ListRequest{Prefix: r.getKeyParameter("prefix"), Delimiter: r.getKeyParameter("delimiter")}
	listRequest := clientcore.ListRequest{Prefix: getUploadPrefix(bucketKey + grouping.Prefix), Limit: result.MaxUploads + 1}
	if keyMarker != "" {
		// "~" follows every upload ID.
		listRequest.After = getUploadKey(bucketKey+keyMarker, cmp.Or(result.UploadIDMarker, "~"))
	}
	previousPrefix := keyMarker
	_, err = r.scanSnapshot(r.Context(), listRequest, func(entry *clientcore.ListEntry) bool {
		storeKey, uploadID, err := parseUploadKey(entry.Key)
		key := strings.TrimPrefix(storeKey, bucketKey)
		prefix, isGrouped := grouping.GetCommonPrefix(key)
		switch {
		case err != nil || !isUploadOfBucket(&entry.Info, bucketID) || isGrouped && prefix == previousPrefix:
		case len(result.Upload)+len(result.CommonPrefixes) == result.MaxUploads:
			result.IsTruncated = result.MaxUploads > 0
			return false
		case isGrouped:
			previousPrefix, result.NextKeyMarker, result.NextUploadIDMarker = prefix, r.encodeKey(prefix), ""
			result.CommonPrefixes = append(result.CommonPrefixes, prefixElement{result.NextKeyMarker})
		default:
			result.NextKeyMarker, result.NextUploadIDMarker = r.encodeKey(key), uploadID
			result.Upload = append(result.Upload, uploadElement{result.NextKeyMarker, uploadID, clusterOwner, clusterOwner, storageClass, formatXMLTime(entry.ModifyTime)})
		}
		return true
	})
	if err != nil {
		return err
	}
	return r.writeResult("ListMultipartUploadsResult", result)
}
