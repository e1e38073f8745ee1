package s3_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object/objecttest"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/dev/localcluster"
)

// BenchmarkOperations times one request at a time through a node's endpoint,
// and the same operation through the Go client.
func BenchmarkOperations(b *testing.B) {
	c, key := startCluster(b, localcluster.Options{RoundTrips: localcluster.DefaultRoundTrips})
	store, err := clientcore.Open(c.GetClientConfigPath(0))
	require.NoError(b, err)
	defer store.Close()
	var mutations []clientcore.Mutation
	for index := range 1000 {
		mutations = append(mutations, clientcore.Put(fmt.Sprintf("bucket/listed/%04d", index), clientcore.Value{}), clientcore.Put(fmt.Sprintf("bucket/nested/%04d/key", index), clientcore.Value{}))
	}
	_, err = store.Apply(b.Context(), mutations...)
	require.NoError(b, err)

	transport, buffer := &http.Transport{}, make([]byte, 1<<20)
	sendRequest := func(method, path string, body []byte, headers ...string) error {
		request, err := http.NewRequestWithContext(b.Context(), method, c.GetS3URLs(0)[0]+path, bytes.NewReader(body))
		require.NoError(b, err)
		request.Header.Set("X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD")
		for index := 0; index < len(headers); index += 2 {
			request.Header.Set(headers[index], headers[index+1])
		}
		credentials := aws.Credentials{AccessKeyID: key.ID, SecretAccessKey: key.Secret}
		require.NoError(b, v4.NewSigner().SignHTTP(b.Context(), credentials, request, "UNSIGNED-PAYLOAD", "s3", "us-east-1", time.Now()))
		response, err := transport.RoundTrip(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		_, err = io.CopyBuffer(struct{ io.Writer }{io.Discard}, response.Body, buffer)
		if response.StatusCode >= http.StatusMultipleChoices {
			return fmt.Errorf("%s %s: %s", method, path, response.Status)
		}
		return err
	}
	measure := func(name string, size int, operation func() error) {
		b.Run(name, func(b *testing.B) {
			require.NoError(b, operation())
			b.SetBytes(int64(size))
			for b.Loop() {
				require.NoError(b, operation())
			}
		})
	}
	for _, size := range []int{4 << 10, 8 << 20, 256 << 20} {
		content, suffix := objecttest.GenerateBytes(0, size), fmt.Sprintf("/%dKiB", size>>10)
		measure("put/client"+suffix, size, func() error {
			_, err := store.Put(b.Context(), "bucket/directory/key", bytes.NewReader(content))
			return err
		})
		measure("put/s3"+suffix, size, func() error { return sendRequest(http.MethodPut, "/bucket/directory/key", content) })
		measure("get/client"+suffix, size, func() error {
			reader, err := store.OpenReader(b.Context(), "bucket/directory/key")
			if err == nil {
				defer reader.Close()
				_, err = reader.WriteTo(io.Discard)
			}
			return err
		})
		measure("get/s3"+suffix, size, func() error { return sendRequest(http.MethodGet, "/bucket/directory/key", nil) })
	}
	measure("range/s3/8192KiB", 8<<20, func() error {
		return sendRequest(http.MethodGet, "/bucket/directory/key", nil, "Range", fmt.Sprintf("bytes=%d-%d", 8<<20, 16<<20-1))
	})
	measure("copy/s3/262144KiB", 0, func() error {
		return sendRequest(http.MethodPut, "/bucket/copy", nil, "X-Amz-Copy-Source", "bucket/directory/key")
	})
	measure("delete/s3", 0, func() error { return sendRequest(http.MethodDelete, "/bucket/listed/0000a", nil) })
	measure("list/client/1000", 0, func() error {
		_, err := store.List(b.Context(), clientcore.ListRequest{Prefix: "bucket/listed/"})
		return err
	})
	measure("list/s3/1000", 0, func() error { return sendRequest(http.MethodGet, "/bucket?list-type=2&prefix=listed%2F", nil) })
	measure("list/s3/1000-prefixes", 0, func() error {
		return sendRequest(http.MethodGet, "/bucket?delimiter=%2F&list-type=2&prefix=nested%2F", nil)
	})
}
