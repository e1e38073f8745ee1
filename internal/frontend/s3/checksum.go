package s3

import (
	"crypto/sha1"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base64"
	"encoding/binary"
	"encoding/xml"
	"fmt"
	"hash"
	"hash/crc32"
	"net/http"
	"slices"
	"strings"

	"github.com/minio/crc64nvme"
	"tierstore.example/tierstore/internal/frontend/s3record"
)

const (
	checksumHeaderPrefix    = "X-Amz-Checksum-"
	checksumAlgorithmHeader = checksumHeaderPrefix + "Algorithm"
	checksumTypeHeader      = checksumHeaderPrefix + "Type"
	checksumModeHeader      = checksumHeaderPrefix + "Mode"
	// sdkChecksumAlgorithmHeader promises a checksum of its algorithm, in a header or the trailer.
	sdkChecksumAlgorithmHeader = "X-Amz-Sdk-Checksum-Algorithm"
)

// checksumAlgorithm is one of the algorithms of the x-amz-checksum-* headers.
type checksumAlgorithm struct {
	name    string
	newHash func() hash.Hash
	// polynomial is bit-reversed, and zero unless the algorithm is a CRC.
	polynomial uint64
}

var checksumAlgorithms = []*checksumAlgorithm{
	{"CRC32", func() hash.Hash { return crc32.NewIEEE() }, crc32.IEEE},
	{"CRC32C", func() hash.Hash { return crc32.New(crc32.MakeTable(crc32.Castagnoli)) }, crc32.Castagnoli},
	{"CRC64NVME", func() hash.Hash { return crc64nvme.New() }, crc64nvme.NVME},
	{"SHA1", sha1.New, 0},
	{"SHA256", sha256.New, 0},
	{"SHA512", sha512.New, 0},
}

func findChecksumAlgorithm(name string) (*checksumAlgorithm, error) {
	for _, algorithm := range checksumAlgorithms {
		if strings.EqualFold(name, algorithm.name) {
			return algorithm, nil
		}
	}
	return nil, newError(codeNotImplemented, "checksum algorithm %q is not supported", name)
}

// checkType returns an error unless a multipart object can have a checksum of checksumType.
func (a *checksumAlgorithm) checkType(checksumType string) error {
	if checksumType == s3record.ChecksumTypeFullObject && a.polynomial != 0 || checksumType == s3record.ChecksumTypeComposite && a.name != "CRC64NVME" {
		return nil
	}
	return newError(codeInvalidRequest, "checksum type %q cannot be used with %s", checksumType, a.name)
}

// parseChecksumHeader returns the checksum that header declares, if any.
func parseChecksumHeader(header http.Header) (result s3record.Checksum, err error) {
	for name, values := range header {
		suffix, found := strings.CutPrefix(name, checksumHeaderPrefix)
		if !found || suffix == "Algorithm" || suffix == "Type" || suffix == "Mode" {
			continue
		}
		if result != (s3record.Checksum{}) {
			return result, newError(codeInvalidRequest, "the request has more than one x-amz-checksum-* value")
		}
		result = s3record.Checksum{AlgorithmName: strings.ToUpper(suffix), Value: values[0]}
	}
	return result, nil
}

// isEmptyBodyChecksum reports whether the header name with value is a checksum of no bytes.
func isEmptyBodyChecksum(name, value string) bool {
	return slices.ContainsFunc(checksumAlgorithms, func(algorithm *checksumAlgorithm) bool {
		return strings.EqualFold(name, checksumHeaderPrefix+algorithm.name) && value == base64.StdEncoding.EncodeToString(algorithm.newHash().Sum(nil))
	})
}

func setChecksumHeaders(header http.Header, c s3record.Checksum) {
	if c.Value != "" {
		header.Set(checksumHeaderPrefix+c.AlgorithmName, c.Value)
		header.Set(checksumTypeHeader, c.GetType())
	}
}

// newChecksumElement returns an element such as ChecksumCRC32, or nil if there is no checksum.
func newChecksumElement(c s3record.Checksum) *xmlElement {
	if c.Value == "" {
		return nil
	}
	return &xmlElement{XMLName: xml.Name{Space: xmlNamespace, Local: "Checksum" + c.AlgorithmName}, Value: c.Value}
}

// combineChecksums derives an object's checksum from those of its parts, which must all be of algorithm.
func combineChecksums(algorithm *checksumAlgorithm, checksumType string, parts []storedPart) (s3record.Checksum, error) {
	composite := algorithm.newHash()
	size := composite.Size()
	var crc uint64
	for _, part := range parts {
		digest, err := base64.StdEncoding.DecodeString(part.Checksum.Value)
		if err != nil || len(digest) != size || part.Checksum.AlgorithmName != algorithm.name {
			return s3record.Checksum{}, newError(codeInvalidRequest,
				"part %d has no %s checksum; name the algorithm in CreateMultipartUpload", part.number, algorithm.name)
		}
		composite.Write(digest)
		if checksumType == s3record.ChecksumTypeFullObject {
			crc = algorithm.shiftCRC(crc, size*8, part.size) ^ binary.BigEndian.Uint64(append(make([]byte, 8-size), digest...))
		}
	}
	if checksumType == s3record.ChecksumTypeFullObject {
		return s3record.Checksum{AlgorithmName: algorithm.name, Value: base64.StdEncoding.EncodeToString(binary.BigEndian.AppendUint64(nil, crc)[8-size:])}, nil
	}
	return s3record.Checksum{AlgorithmName: algorithm.name, Value: fmt.Sprintf("%s-%d", base64.StdEncoding.EncodeToString(composite.Sum(nil)), len(parts))}, nil
}

// shiftCRC multiplies crc by x^(8*byteCount) modulo the polynomial, so that
// CRC(A || B) = shiftCRC(CRC(A), len(B)) ^ CRC(B).
func (a *checksumAlgorithm) shiftCRC(crc uint64, bitCount int, byteCount int64) uint64 {
	one := uint64(1) << (bitCount - 1)
	multiply := func(left, right uint64) (product uint64) {
		for bit := one; bit != 0; bit >>= 1 {
			if left&bit != 0 {
				product ^= right
			}
			right = right>>1 ^ a.polynomial*(right&1)
		}
		return product
	}
	for power := one >> 8; byteCount > 0; byteCount, power = byteCount>>1, multiply(power, power) {
		if byteCount&1 != 0 {
			crc = multiply(crc, power)
		}
	}
	return crc
}
