package s3

import (
	"cmp"
	"encoding/base64"
	"slices"
	"strconv"
	"strings"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/s3record"
)

const (
	// partDigestsAttributeName holds the checksums of a multipart object's parts, end
	// to end. It is written with the s3record.Record, and applies only while that does.
	partDigestsAttributeName = "s3.part-digests"
	// maxPartDigestsSize is small because every lookup and listing carries the attributes.
	maxPartDigestsSize = 4 << 10
)

// appendPartDigests adds the attribute with the checksums of parts, if the object
// has a checksum and they fit.
func appendPartDigests(metadata []clientcore.ExtendedAttribute, record *s3record.Record, parts []storedPart) []clientcore.ExtendedAttribute {
	var digests []byte
	for _, part := range parts {
		digests, _ = base64.StdEncoding.AppendDecode(digests, []byte(part.Checksum.Value)) // combineChecksums has decoded them.
	}
	if record.Checksum.Value == "" || len(digests) > maxPartDigestsSize {
		return metadata
	}
	return append(slices.Clip(metadata), clientcore.ExtendedAttribute{Name: partDigestsAttributeName, Value: string(digests)})
}

// getPartChecksum returns the checksum of the part with number, or none.
func getPartChecksum(info *clientcore.Info, record *s3record.Record, number int64) s3record.Checksum {
	digests, _ := info.GetExtended(partDigestsAttributeName)
	size := int64(len(digests)) / max(1, record.CountParts())
	if size == 0 || record.Checksum.Value == "" || number > record.CountParts() {
		return s3record.Checksum{}
	}
	return s3record.Checksum{AlgorithmName: record.Checksum.AlgorithmName, Value: base64.StdEncoding.EncodeToString([]byte(digests[(number-1)*size:][:size]))}
}

type objectPartElement struct {
	PartNumber, Size int64
	Checksum         *xmlElement
}

type objectPartsElement struct {
	PartsCount, PartNumberMarker, NextPartNumberMarker, MaxParts int64
	IsTruncated                                                  bool
	Part                                                         []objectPartElement
}

func (r *request) describeParts(info *clientcore.Info, record *s3record.Record) (*objectPartsElement, error) {
	marker, markerErr := strconv.ParseUint(cmp.Or(r.Header.Get("X-Amz-Part-Number-Marker"), "0"), 10, 31)
	limit, limitErr := strconv.ParseUint(cmp.Or(r.Header.Get("X-Amz-Max-Parts"), strconv.Itoa(maxKeysPerPage)), 10, 31)
	if err := cmp.Or(markerErr, limitErr); err != nil {
		return nil, newError(codeInvalidArgument, "x-amz-part-number-marker and x-amz-max-parts must be non-negative integers: %v", err)
	}
	element := &objectPartsElement{PartsCount: record.CountParts(), PartNumberMarker: int64(marker), MaxParts: int64(min(limit, maxKeysPerPage))}
	for part := range record.IterateParts(element.PartNumberMarker) {
		element.IsTruncated = int64(len(element.Part)) == element.MaxParts
		if element.IsTruncated {
			break
		}
		element.NextPartNumberMarker = part.Number
		element.Part = append(element.Part, objectPartElement{part.Number, part.Size, newChecksumElement(getPartChecksum(info, record, part.Number))})
	}
	return element, nil
}

func (r *request) getObjectAttributes() error {
	stored, err := r.readObject(r.bucket, r.key, clientcore.ReadRequest{})
	if err != nil {
		return err
	}
	type objectChecksumElement struct {
		Checksum     *xmlElement
		ChecksumType string
	}
	var result struct {
		ETag, StorageClass string `xml:",omitempty"`
		Checksum           *objectChecksumElement
		ObjectParts        *objectPartsElement
		ObjectSize         *int64
	}
	record := s3record.GetRecord(&stored.Info)
	if err := r.evaluateReadPreconditions(&stored.Info, record.ETag); err != nil {
		return err
	}
	for name := range strings.SplitSeq(strings.Join(r.Header.Values("X-Amz-Object-Attributes"), ","), ",") {
		switch strings.TrimSpace(name) {
		case "ETag":
			result.ETag = record.ETag
		case "StorageClass":
			result.StorageClass = storageClass
		case "ObjectSize":
			result.ObjectSize = &stored.Size
		case "Checksum":
			if record.Checksum.Value != "" {
				result.Checksum = &objectChecksumElement{newChecksumElement(record.Checksum), record.Checksum.GetType()}
				// Only this operation omits the part count of a composite checksum.
				result.Checksum.Checksum.Value, _, _ = strings.Cut(record.Checksum.Value, "-")
			}
		case "ObjectParts":
			if len(record.PartRuns) > 0 {
				result.ObjectParts, err = r.describeParts(&stored.Info, &record)
			}
		default:
			return newError(codeInvalidArgument, "x-amz-object-attributes names %q, expected ETag, Checksum, ObjectParts, StorageClass or ObjectSize", name)
		}
	}
	if err != nil {
		return err
	}
	return r.writeResult("GetObjectAttributesResponse", result)
}
