package faulttest

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"

	"tierstore.example/tierstore/internal/dev/localcluster"
	"tierstore.example/tierstore/internal/server/config"
	"tierstore.example/tierstore/internal/server/objectserver"
)

// An S3 prefix ends with its last object, even if the node rejects the
// endpoint's next request after the deletion.
func TestAcknowledgedS3DeleteLeavesNoEmptyPrefix(t *testing.T) {
	const writerCount = 64
	bucket := new("prefixes")
	s := startScenario(t, localcluster.Options{Settings: config.Settings{Limits: objectserver.Limits{MaxCommits: writerCount / 4}}})
	endpoints := s.selectSessions((*session).isS3)
	writer, reader := endpoints[0].driver.(s3Driver), endpoints[1].driver.(s3Driver)
	if _, err := writer.CreateBucket(t.Context(), &awss3.CreateBucketInput{Bucket: bucket}); err != nil {
		t.Fatal(err)
	}
	var prefixCount, deleteCount atomic.Int64
	var deletedPrefixes sync.Map
	writers := newLoad(t.Context(), s.recorder)
	defer writers.stop()
	for range writerCount {
		writers.repeat(time.Millisecond, func() {
			prefix := fmt.Sprint(prefixCount.Add(1), "/")
			_, err := writer.PutObject(writers.ctx, &awss3.PutObjectInput{Bucket: bucket, Key: new(prefix + "object"), Body: strings.NewReader("x")})
			if err == nil {
				_, err = writer.DeleteObject(writers.ctx, &awss3.DeleteObjectInput{Bucket: bucket, Key: new(prefix + "object")})
			}
			if err == nil {
				deletedPrefixes.Store(prefix, true)
				deleteCount.Add(1)
			} else {
				time.Sleep(pollInterval)
			}
		})
	}
	time.Sleep(3 * time.Second)
	writers.stop()
	if deleteCount.Load() == 0 {
		t.Error("no DeleteObject succeeded")
	}
	for pages := awss3.NewListObjectsV2Paginator(reader, &awss3.ListObjectsV2Input{Bucket: bucket, Delimiter: new("/")}); pages.HasMorePages(); {
		page, err := pages.NextPage(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		for _, prefix := range page.CommonPrefixes {
			if _, isDeleted := deletedPrefixes.Load(*prefix.Prefix); isDeleted {
				t.Errorf("the listing has the prefix %q, expected it to end with its last object", *prefix.Prefix)
			}
		}
	}
	s.auditKeys()
}
