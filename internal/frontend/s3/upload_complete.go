package s3

import (
	"cmp"
	"crypto/md5"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/s3record"
)

const (
	minPartSize = 5 << 20
	// maxPartRunCount bounds the attribute that GET with partNumber needs.
	maxPartRunCount = 1000
)

// completedPart is a Part element of CompleteMultipartUpload.
type completedPart struct {
	PartNumber int
	ETag       string
	Checksums  []xmlElement `xml:",any"`
}

func computeETag(data []byte) string {
	digest := md5.Sum(data)
	return hex.EncodeToString(digest[:])
}

// computeMultipartETag follows Amazon S3: the MD5 of the parts' MD5s, and their count.
func computeMultipartETag(parts []completedPart) string {
	var digests []byte
	for _, part := range parts {
		digests, _ = hex.AppendDecode(digests, []byte(strings.Trim(part.ETag, `"`))) // selectParts refuses a wrong ETag.
	}
	return fmt.Sprintf("%s-%d", computeETag(digests), len(parts))
}

func (r *request) completeMultipartUpload() error {
	var input struct{ Part []completedPart }
	if err := r.readXML(&input, maxPartNumber, false); err != nil {
		return err
	}
	if len(input.Part) == 0 {
		return newError(codeMalformedXML, "the request names no part")
	}
	err := r.applyOnce(func() error { return r.concatenateParts(input.Part) })
	record := r.receipt.Record
	if hasCode(err, codeNoSuchUpload) || hasCode(err, codeInvalidPart) || hasCode(err, codePreconditionFailed) {
		// An earlier attempt of this request may have committed, even concurrently.
		info, statErr := r.store.Stat(r.Context(), r.getStoreKey())
		if statErr == nil {
			record = s3record.GetRecord(&info)
			if record.UploadID == r.query.Get("uploadId") && record.ETag == computeMultipartETag(input.Part) {
				err = nil
			}
		}
	}
	if err != nil {
		return err
	}
	return r.writeResult("CompleteMultipartUploadResult", struct {
		Location, Bucket, Key, ETag string `xml:",omitempty"`
		Checksum                    *xmlElement
		ChecksumType                string `xml:",omitempty"`
	}{
		escapePath("/" + r.getStoreKey()), echoKey(r.bucket), echoKey(r.key), quoteETag(record.ETag),
		newChecksumElement(record.Checksum), record.Checksum.GetType(),
	})
}

// concatenateParts creates the object from the parts' extents and removes the
// upload in one commit. No bytes move.
func (r *request) concatenateParts(requested []completedPart) error {
	u, err := r.readUpload()
	if err != nil {
		return err
	}
	storedParts, removal, err := r.planUploadRemoval(r.Context(), u)
	if err != nil {
		return err
	}
	parts, err := selectParts(storedParts, requested)
	if err != nil {
		return err
	}
	record := s3record.Record{ETag: computeMultipartETag(requested), UploadID: u.id, PartRuns: getPartRuns(parts)}
	record.Checksum, err = r.computeUploadChecksum(u, parts)
	if err != nil {
		return err
	}
	values := make([]clientcore.Value, len(parts))
	// Only a part that was copied from a private source has a mode.
	var access clientcore.Attributes
	for index, part := range parts {
		values[index] = clientcore.CopyOf(part.entry.Key, part.entry.Info)
		if access.Mode == 0 {
			access = getAccess(&part.entry.Info)
		}
	}
	value := clientcore.Concat(values...)
	if declared := r.Header.Get("X-Amz-Mp-Object-Size"); declared != "" && declared != fmt.Sprint(value.GetSize()) {
		return newError(codeInvalidRequest, "the parts have %d bytes, expected x-amz-mp-object-size=%s", value.GetSize(), declared)
	}
	attributes, conditions, err := r.planCopyAccess(access)
	if err != nil {
		return err
	}
	attributes.Extended = appendPartDigests(u.metadata, &record, parts)
	transaction := newPutTransaction(r.getStoreKey(), value, attributes, record)
	transaction.Conditions = append(slices.Concat(removal.Conditions, conditions), clientcore.IfFileID(r.getBucketKey(), u.bucketID))
	transaction.Mutations = append(transaction.Mutations, removal.Mutations...)
	return r.commitObject(transaction, record)
}

// selectParts returns the stored parts that requested names.
func selectParts(storedParts []storedPart, requested []completedPart) (parts []storedPart, err error) {
	for index, named := range requested {
		if index > 0 && named.PartNumber <= requested[index-1].PartNumber {
			return nil, newError(codeInvalidPartOrder, "part %d follows part %d", named.PartNumber, requested[index-1].PartNumber)
		}
		storedIndex, found := slices.BinarySearchFunc(storedParts, named.PartNumber, func(part storedPart, number int) int { return part.number - number })
		if !found || storedParts[storedIndex].ETag != strings.Trim(named.ETag, `"`) {
			return nil, newError(codeInvalidPart, "part %d with ETag %s does not exist", named.PartNumber, named.ETag)
		}
		part := storedParts[storedIndex]
		for _, element := range named.Checksums {
			algorithmName, isChecksum := strings.CutPrefix(element.XMLName.Local, "Checksum")
			if isChecksum && element.Value != "" && (s3record.Checksum{AlgorithmName: algorithmName, Value: element.Value}) != part.Checksum {
				return nil, newError(codeInvalidPart, "part %d has checksum %q, expected %q", part.number, part.Checksum.Value, element.Value)
			}
		}
		parts = append(parts, part)
	}
	for _, part := range parts[:len(parts)-1] {
		if part.size < minPartSize {
			return nil, newError(codeEntityTooSmall, "part %d has %d bytes, minimum %d", part.number, part.size, minPartSize)
		}
	}
	return parts, nil
}

// getPartRuns returns nil, which reads as a single part, if the sizes vary too often.
func getPartRuns(parts []storedPart) (runs []s3record.PartRun) {
	for _, part := range parts {
		if len(runs) == 0 || runs[len(runs)-1].Size != part.size {
			runs = append(runs, s3record.PartRun{Size: part.size})
		}
		runs[len(runs)-1].Count++
	}
	if len(runs) > maxPartRunCount {
		return nil
	}
	return runs
}

// computeUploadChecksum combines the parts' checksums and verifies the
// checksum that the request declares for the whole object.
func (r *request) computeUploadChecksum(u *upload, parts []storedPart) (computed s3record.Checksum, err error) {
	declared, err := parseChecksumHeader(r.Header)
	if err != nil {
		return computed, err
	}
	declaredType := r.Header.Get(checksumTypeHeader)
	algorithmName, checksumType := cmp.Or(u.checksumAlgorithmName, declared.AlgorithmName), cmp.Or(u.checksumType, declaredType)
	if err := r.requireChecksumAlgorithm(algorithmName); err != nil {
		return computed, err
	}
	switch {
	case algorithmName == "" && (declaredType == "" || declaredType == s3record.ChecksumTypeFullObject):
		return computed, nil
	case algorithmName == "":
		return computed, newError(codeInvalidRequest, "x-amz-checksum-type is %q, but the upload has no checksum algorithm", declaredType)
	case declaredType != "" && declaredType != checksumType:
		return computed, newError(codeBadDigest, "x-amz-checksum-type is %q, expected the upload's %s", declaredType, checksumType)
	case declared.Value != "" && declared.AlgorithmName != algorithmName:
		return computed, newError(codeInvalidRequest, "the request has a %s checksum, expected the upload's %s", declared.AlgorithmName, algorithmName)
	}
	algorithm, err := findChecksumAlgorithm(algorithmName)
	if err != nil {
		return computed, err
	}
	if checksumType == "" && algorithm.polynomial == 0 {
		checksumType = s3record.ChecksumTypeComposite
	}
	checksumType = cmp.Or(checksumType, declared.GetType())
	// An earlier release may have started the upload with a type that is refused now.
	if err := algorithm.checkType(checksumType); err != nil && u.checksumType == "" {
		return computed, err
	}
	// A composite checksum cannot show that a part is missing.
	if last := parts[len(parts)-1].number; checksumType == s3record.ChecksumTypeComposite && last != len(parts) {
		return computed, newError(codeInvalidPartOrder,
			"a composite checksum needs consecutive parts from 1, but the last of %d parts has number %d", len(parts), last)
	}
	computed, err = combineChecksums(algorithm, checksumType, parts)
	if err != nil && declared.Value == "" {
		// An earlier release stored copied parts without a checksum.
		return s3record.Checksum{}, nil
	}
	digest, _, _ := strings.Cut(computed.Value, "-")
	if err == nil && declared.Value != "" && declared.Value != computed.Value && declared.Value != digest {
		return computed, newError(codeBadDigest, "the parts have %s %q, expected %q", algorithmName, computed.Value, declared.Value)
	}
	return computed, err
}
