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
)

const (
	checksumHeaderPrefix    = "X-Amz-Checksum-"
	checksumAlgorithmHeader = checksumHeaderPrefix + "Algorithm"
	checksumTypeHeader      = checksumHeaderPrefix + "Type"
	checksumModeHeader      = checksumHeaderPrefix + "Mode"
	// sdkChecksumAlgorithmHeader promises a checksum of its algorithm, in a header or the trailer.
	sdkChecksumAlgorithmHeader = "X-Amz-Sdk-Checksum-Algorithm"
	checksumTypeFullObject     = "FULL_OBJECT"
	checksumTypeComposite      = "COMPOSITE"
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
	if checksumType == checksumTypeFullObject && a.polynomial != 0 || checksumType == checksumTypeComposite && a.name != "CRC64NVME" {
		return nil
	}
	return newError(codeInvalidRequest, "checksum type %q cannot be used with %s", checksumType, a.name)
}

// checksum is the value of an x-amz-checksum-* header. The zero value is none.
type checksum struct {
	algorithmName string
	// value is base64, followed by "-" and the part count if it is composite.
	value string
}

// parseChecksumHeader returns the checksum that header declares, if any.
func parseChecksumHeader(header http.Header) (result checksum, err error) {
	for name, values := range header {
		suffix, found := strings.CutPrefix(name, checksumHeaderPrefix)
		if !found || suffix == "Algorithm" || suffix == "Type" || suffix == "Mode" {
			continue
		}
		if result != (checksum{}) {
			return result, newError(codeInvalidRequest, "the request has more than one x-amz-checksum-* value")
		}
		result = checksum{algorithmName: strings.ToUpper(suffix), value: values[0]}
	}
	return result, nil
}

// isEmptyBodyChecksum reports whether the header name with value is a checksum of no bytes.
func isEmptyBodyChecksum(name, value string) bool {
	return slices.ContainsFunc(checksumAlgorithms, func(algorithm *checksumAlgorithm) bool {
		return strings.EqualFold(name, checksumHeaderPrefix+algorithm.name) && value == base64.StdEncoding.EncodeToString(algorithm.newHash().Sum(nil))
	})
}

func (c checksum) getType() string {
	switch {
	case c.value == "":
		return ""
	case strings.Contains(c.value, "-"):
		return checksumTypeComposite
	}
	return checksumTypeFullObject
}

func (c checksum) setHeaders(header http.Header) {
	if c.value != "" {
		header.Set(checksumHeaderPrefix+c.algorithmName, c.value)
		header.Set(checksumTypeHeader, c.getType())
	}
}

// getElement returns an element such as ChecksumCRC32, or nil if there is no checksum.
func (c checksum) getElement() *xmlElement {
	if c.value == "" {
		return nil
	}
	return &xmlElement{XMLName: xml.Name{Local: "Checksum" + c.algorithmName}, Value: c.value}
}

// combineChecksums derives an object's checksum from those of its parts, which must all be of algorithm.
func combineChecksums(algorithm *checksumAlgorithm, checksumType string, parts []storedPart) (checksum, error) {
	composite := algorithm.newHash()
	size := composite.Size()
	var crc uint64
	for _, part := range parts {
		digest, err := base64.StdEncoding.DecodeString(part.checksum.value)
		if err != nil || len(digest) != size || part.checksum.algorithmName != algorithm.name {
			return checksum{}, newError(codeInvalidRequest,
				"part %d has no %s checksum; name the algorithm in CreateMultipartUpload", part.number, algorithm.name)
		}
		composite.Write(digest)
		if checksumType == checksumTypeFullObject {
			crc = algorithm.shiftCRC(crc, size*8, part.size) ^ binary.BigEndian.Uint64(append(make([]byte, 8-size), digest...))
		}
	}
	if checksumType == checksumTypeFullObject {
		return checksum{algorithm.name, base64.StdEncoding.EncodeToString(binary.BigEndian.AppendUint64(nil, crc)[8-size:])}, nil
	}
	return checksum{algorithm.name, fmt.Sprintf("%s-%d", base64.StdEncoding.EncodeToString(composite.Sum(nil)), len(parts))}, nil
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
