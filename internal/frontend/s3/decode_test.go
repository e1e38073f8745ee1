package s3

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/codec/codectest"
	"tierstore.example/tierstore/internal/frontend/s3record"
)

// The examples of chunked uploads in Amazon's Signature V4 documentation.
func TestSignedChunksFromTheSpecification(t *testing.T) {
	for _, testCase := range []struct {
		payloadHash string
		signatures  [4]string
		trailer     string
	}{
		{payloadSignedChunks, [4]string{
			"4f232c4386841ef735655705268965c44a0e4690baa4adea153f7db9fa80a0a9", "ad80c730a21e5b8d04586a2213dd63b9a0e99e0e2307b0ade35a65485a288648",
			"0055627c9e194cb4542bae2aa5492e3c1575bbb81b612b7d234b86a503ef5497", "b6c6ea8a5354eaf15b3cb7646744f4275b71ea724fed81ceb9323e279d449df9",
		}, ""},
		{payloadSignedTrailer, [4]string{
			"106e2a8a18243abcf37539882f36619c00e2dfc72633413f02d3b74544bfeb8e", "b474d8862b1487a5145d686f57f013e54db672cee1c953b3010fb58501ef5aa2",
			"1c1344b170168f8e65b41376b44b20fe354e373826ccbbe2c1d40a8cae51e5c7", "2ca2aba2005185cf7159c6277faf83795951dd77a3a99e6e65d5c9f85863f992",
		}, "x-amz-checksum-crc32c:sOO8/Q==\r\nx-amz-trailer-signature:d81f82fc3505edab99d459891051a732e8730629a2e4a59689829ca17fe2e435\r\n"},
	} {
		s := &signature{scope: "20130524/us-east-1/s3/aws4_request", timestamp: "20130524T000000Z", payloadHash: testCase.payloadHash, value: testCase.signatures[0]}
		s.signingKey = deriveSigningKey("wJalrXUtnFEMI/K7MDENG/bPxRfiCYEXAMPLEKEY", s.scope)
		encoded := "10000;chunk-signature=" + testCase.signatures[1] + "\r\n" + strings.Repeat("a", 65536) + "\r\n" +
			"400;chunk-signature=" + testCase.signatures[2] + "\r\n" + strings.Repeat("a", 1024) + "\r\n" +
			"0;chunk-signature=" + testCase.signatures[3] + "\r\n" + testCase.trailer + "\r\n"
		decode := func(encoded string) ([]byte, error) {
			return io.ReadAll(newChunkedReader(iotest.HalfReader(strings.NewReader(encoded)), s))
		}
		if actual, err := decode(encoded); err != nil || string(actual) != strings.Repeat("a", 66560) {
			t.Errorf("%s: decoded %d bytes, %v, expected 66560", testCase.payloadHash, len(actual), err)
		}
		for name, invalid := range map[string]string{
			"changed data":    strings.Replace(encoded, "aaaa", "aaab", 1),
			"missing end":     encoded[:strings.LastIndex(encoded, "0;chunk")],
			"changed trailer": encoded[:len(encoded)-2] + "x-amz-checksum-crc32c:AAAAAA==\r\n",
		} {
			if _, err := decode(invalid); err == nil {
				t.Errorf("%s with %s: decoded without an error", testCase.payloadHash, name)
			}
		}
	}
}

func TestChecksumTrailerIsVerified(t *testing.T) {
	e := startEndpoint(t)
	for _, testCase := range []struct {
		trailer, declaredSize string
		expectedStatus        int
	}{
		{"x-amz-checksum-crc32:AAAAAA==\r\n", "9", http.StatusBadRequest},
		{"", "9", http.StatusBadRequest},
		{"x-amz-checksum-crc32:y/Q5Jg==\r\n", "10", http.StatusBadRequest},
		{"x-amz-checksum-crc32:y/Q5Jg==\r\n", "9", http.StatusOK},
	} {
		e.requireStoreKeys("bucket/")
		body := strings.NewReader("4\r\n1234\r\n5\r\n56789\r\n0\r\n" + testCase.trailer + "\r\n")
		requireResponse(t, e.newSignedRequest(http.MethodPut, "/bucket/key", payloadUnsignedTrailer, body, "Content-Encoding", "aws-chunked",
			"X-Amz-Trailer", "x-amz-checksum-crc32", "X-Amz-Decoded-Content-Length", testCase.declaredSize), testCase.expectedStatus, "")
	}
	output := e.requireContent(&awss3.GetObjectInput{Key: aws.String("key"), ChecksumMode: "ENABLED"}, []byte("123456789"))
	if aws.ToString(output.ChecksumCRC32) != "y/Q5Jg==" || output.ContentEncoding != nil {
		t.Errorf("checksum = %q, encoding = %q, expected the trailer's checksum and no encoding", aws.ToString(output.ChecksumCRC32), aws.ToString(output.ContentEncoding))
	}
}

func TestUnknownFormatVersionIsRefused(t *testing.T) {
	for _, message := range []codec.Message{&AccessKey{}, &upload{}, &s3record.Record{}} {
		encoded := codec.Append(nil, message)
		encoded[0]++
		if err := codec.Decode(encoded, message); err == nil || !strings.Contains(err.Error(), fmt.Sprint("format version ", encoded[0])) {
			t.Errorf("decode %T: %v, expected an error that names the version", message, err)
		}
	}
}

func FuzzChunkedReader(f *testing.F) {
	f.Add([]byte("4\r\n1234\r\n0\r\nx-amz-checksum-crc32:y/Q5Jg==\r\n\r\n"))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		decoded, _ := io.ReadAll(newChunkedReader(bytes.NewReader(encoded), &signature{payloadHash: payloadUnsignedTrailer}))
		if len(decoded) > len(encoded) {
			t.Errorf("decoded %d bytes from %d", len(decoded), len(encoded))
		}
		if _, err := io.ReadAll(newChunkedReader(bytes.NewReader(encoded), &signature{payloadHash: payloadSignedTrailer})); err == nil {
			t.Error("accepted chunks without a valid signature")
		}
	})
}

func FuzzSignature(f *testing.F) {
	const credential = "ID/20130524/us-east-1/s3/aws4_request"
	f.Add(signatureAlgorithm+" Credential="+credential+",SignedHeaders=host;x-amz-date,Signature=00", "20130524T000000Z", "")
	f.Add("", "", "X-Amz-Algorithm="+signatureAlgorithm+"&X-Amz-Credential="+credential+"&X-Amz-Date=20130524T000000Z&X-Amz-Expires=9&X-Amz-SignedHeaders=host&X-Amz-Signature=00")
	f.Fuzz(func(t *testing.T, authorization, timestamp, rawQuery string) {
		request := &http.Request{URL: &url.URL{Path: "/"}, Header: http.Header{
			"Authorization": {authorization}, "X-Amz-Date": {timestamp}, "X-Amz-Content-Sha256": {payloadUnsigned},
		}}
		query, _ := url.ParseQuery(rawQuery)
		if s, err := parseSignature(request, query, time.Date(2013, 5, 24, 0, 0, 0, 0, time.UTC)); err == nil && s.verify(request, query, []byte("secret")) == nil {
			t.Error("accepted a signature that was made without the secret")
		}
	})
}

func FuzzByteRange(f *testing.F) {
	f.Add("bytes=1-9223372036854775807", uint32(5))
	f.Add("bytes=-7", uint32(0))
	f.Fuzz(func(t *testing.T, text string, size uint32) {
		if requested, isValid := parseByteRange(text); isValid {
			if offset, length := requested.resolve(int64(size)); offset < 0 || length < 0 || offset+length > int64(size) {
				t.Errorf("range %q of %d bytes resolves to offset %d and length %d", text, size, offset, length)
			}
		}
	})
}

func FuzzAccessKey(f *testing.F) { codectest.FuzzMessage(f, AccessKey{Name: "name", Secret: "secret"}) }

func FuzzUpload(f *testing.F) { codectest.FuzzMessage(f, upload{checksumAlgorithmName: "CRC32"}) }

func FuzzContentRecord(f *testing.F) {
	codectest.FuzzMessage(f, s3record.Record{ETag: "etag", PartRuns: []s3record.PartRun{{Size: 5, Count: 2}}})
}
