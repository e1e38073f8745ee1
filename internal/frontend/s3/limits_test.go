package s3

import (
	"bytes"
	"io"
	"math"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object/objecttest"
	"tierstore.example/tierstore/internal/clientcore"
)

func TestStalledDownloadsStayWithinTheMemoryLimit(t *testing.T) {
	e, content := startEndpoint(t), objecttest.GenerateBytes(0, 17<<20)
	_, err := e.store.PutBytes(t.Context(), "bucket/key", content)
	require.NoError(t, err)
	stored, err := e.store.Read(t.Context(), clientcore.ReadRequest{Key: "bucket/key", Pin: true})
	require.NoError(t, err)
	// The budget fits one download that reads ahead and one that does not.
	server := &Server{store: e.store, transferSlots: make(chan struct{}, DefaultMaxTransfers)}
	server.setMemoryLimit(4 * (readAheadCost + 2*streamCost))
	startDownload := func() (io.Reader, error) {
		reader, writer := io.Pipe()
		r := &request{Server: server, Request: newHTTPRequest(t, http.MethodGet, "/", nil)}
		go func() { writer.CloseWithError(r.streamRange(writer, &stored, 0, stored.Size)) }()
		_, err := reader.Read(make([]byte, 1))
		return reader, err
	}
	downloads := make([]io.Reader, 2)
	for index := range downloads {
		downloads[index], err = startDownload()
		require.NoError(t, err)
	}
	_, err = startDownload()
	require.True(t, hasCode(err, codeSlowDown), "error of the third download: %v", err)
	for _, download := range downloads {
		remainder, err := io.ReadAll(download)
		require.NoError(t, err)
		require.True(t, bytes.Equal(content[1:], remainder))
	}
	_, inUse := server.transferMemory.GetUsage()
	require.Zero(t, inUse)
}

func TestComplexXMLIsRefusedBeforeDecoding(t *testing.T) {
	e := startEndpoint(t)
	for expected, content := range map[string]string{
		"tags, too many": strings.Repeat("<Object/>", 100_000), "an element of the body": "<Object" + strings.Repeat(` a=""`, 100_000) + "/>",
	} {
		body := strings.NewReader("<Delete>" + content + "</Delete>")
		requireResponse(t, e.newSignedRequest(http.MethodPost, "/bucket?delete", payloadUnsigned, body), http.StatusBadRequest, expected)
	}
	e.putObjects("key")
	e.requireContent(&awss3.GetObjectInput{Key: aws.String("key")}, []byte("key"))
	waitUntil(t, "the buffers are released", func() bool {
		_, inUse := e.server.bufferMemory.GetUsage()
		return inUse == 0
	})
}

func TestWriteTimesOutOnlyWithoutProgress(t *testing.T) {
	client, r := receiveRequest(t, newHTTPRequest(t, http.MethodGet, "http://localhost/bucket/key", nil))
	address, _ := r.Context().Value(http.LocalAddrContextKey).(socketAddress)
	require.NoError(t, address.connection.SetWriteBuffer(64<<10))
	content := make([]byte, 64<<20)
	writeContent := func(connection net.Conn) error {
		require.NoError(t, connection.SetWriteDeadline(time.Now().Add(10*time.Millisecond)))
		_, err := connection.Write(content)
		return err
	}
	time.AfterFunc(200*time.Millisecond, func() { _, _ = io.CopyN(io.Discard, client, int64(len(content))) })
	require.NoError(t, writeContent(socketConnection{address.connection, time.Minute}))
	require.ErrorIs(t, writeContent(socketConnection{address.connection, 100 * time.Millisecond}), os.ErrDeadlineExceeded)
}

func TestLongLifetimeKeepsUploads(t *testing.T) {
	e := startEndpoint(t)
	u, err := e.CreateMultipartUpload(t.Context(), &awss3.CreateMultipartUploadInput{Bucket: testBucket, Key: aws.String("key")})
	require.NoError(t, err)
	now, err := e.store.PutBytes(t.Context(), "clock", nil)
	require.NoError(t, err)
	require.NoError(t, e.server.removeExpiredUploads(t.Context(), now, math.MaxInt64))
	_, err = e.ListParts(t.Context(), &awss3.ListPartsInput{Bucket: testBucket, Key: u.Key, UploadId: u.UploadId})
	require.NoError(t, err)
}

func TestListingRetainsNoUserMetadata(t *testing.T) {
	const metadataSize = 8000
	e := startEndpoint(t)
	input := newPutInput("key", "content")
	input.Metadata = map[string]string{"note": strings.Repeat("x", metadataSize)}
	stored, err := e.PutObject(t.Context(), input)
	require.NoError(t, err)
	r := &request{Server: e.server, Request: newHTTPRequest(t, http.MethodGet, "/", nil), bucket: *testBucket}
	defer r.setBufferedSize(0)
	page, err := r.readObjectPage("", "Contents", "")
	require.NoError(t, err)
	require.Contains(t, string(page.Objects), strings.Trim(*stored.ETag, `"`))
	require.Less(t, r.bufferedSize, int64(maxKeysPerPage*listEntryCost+metadataSize))
}

func TestDownloadWithoutReadAheadFinishesOnItsVersion(t *testing.T) {
	e, expected := startEndpoint(t), make([]byte, 4<<20)
	mutations := []clientcore.Mutation{clientcore.Put("bucket/key", clientcore.Zeros(int64(len(expected))))}
	// A lookup omits a layout of this many extents.
	for offset := 0; offset < len(expected); offset += 4096 {
		expected[offset] = 1
		mutations = append(mutations, clientcore.Patch("bucket/key", int64(offset), clientcore.Bytes([]byte{1})))
	}
	_, err := e.store.Apply(t.Context(), mutations...)
	require.NoError(t, err)
	limit, _ := e.server.transferMemory.GetUsage()
	require.NoError(t, e.server.transferMemory.Acquire(t.Context(), limit/4, time.Second))
	r := &request{Server: e.server, Request: newHTTPRequest(t, http.MethodGet, "/", nil)}
	stored, err := e.store.Read(t.Context(), clientcore.ReadRequest{Key: "bucket/key", Length: maxBufferedSize, Pin: true, IsPinLazy: true})
	require.NoError(t, err)
	download, writer := io.Pipe()
	go func() { writer.CloseWithError(r.streamRange(writer, &stored, 0, stored.Size)) }()
	_, err = download.Read(make([]byte, 1))
	require.NoError(t, err)

	e.putObjects("key")
	e.cluster.Metadata.AdvanceLogTime(2 * objecttest.SnapshotRetention)
	e.putObjects("key")
	remainder, err := io.ReadAll(download)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected[1:], remainder))
}
