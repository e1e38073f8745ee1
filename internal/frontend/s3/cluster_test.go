package s3_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"
	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/object/objecttest"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/dev/localcluster"
	"tierstore.example/tierstore/internal/dev/localcluster/localclustertest"
	"tierstore.example/tierstore/internal/frontend/s3"
	"tierstore.example/tierstore/internal/test/polltest"
)

func startCluster(t testing.TB, options localcluster.Options) (*localcluster.Cluster, s3.AccessKey) {
	c := localclustertest.Start(t, options)
	key, err := c.GetS3AccessKey(t.Context())
	require.NoError(t, err)
	return c, key
}

// connectSite returns the SDK, with its default retries, at a node of site.
func connectSite(c *localcluster.Cluster, key s3.AccessKey, site int) *awss3.Client {
	return awss3.New(awss3.Options{
		BaseEndpoint: &c.GetS3URLs(site)[0], Region: "us-east-1", UsePathStyle: true, HTTPClient: &http.Client{Transport: &http.Transport{}},
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
			return aws.Credentials{AccessKeyID: key.ID, SecretAccessKey: key.Secret}, nil
		}),
	})
}

func readObject(ctx context.Context, sdk *awss3.Client, key string, options ...func(*awss3.Options)) ([]byte, error) {
	output, err := sdk.GetObject(ctx, &awss3.GetObjectInput{Bucket: aws.String("bucket"), Key: &key}, options...)
	if err != nil {
		return nil, err
	}
	defer output.Body.Close()
	return io.ReadAll(output.Body)
}

func TestMountAndS3ShowTheSameObjects(t *testing.T) {
	c, key := startCluster(t, localcluster.Options{Mount: true})
	sdk, bucket, directory := connectSite(c, key, 0), aws.String("bucket"), filepath.Join(c.GetMountPath(1), "bucket")
	require.NoError(t, os.Mkdir(directory, 0o755))
	put, err := sdk.PutObject(t.Context(), &awss3.PutObjectInput{Bucket: bucket, Key: aws.String("a/b"), Body: strings.NewReader("from S3")})
	require.NoError(t, err)
	file, err := os.OpenFile(directory+"/a/b", os.O_RDWR, 0)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte("FROM"), 0)
	require.NoError(t, errors.Join(err, file.Close()))
	if actual, err := readObject(t.Context(), sdk, "a/b"); err != nil || string(actual) != "FROM S3" {
		t.Fatalf("GetObject after a write through the mount = %q, %v, expected \"FROM S3\"", actual, err)
	}
	if _, err := sdk.PutObject(t.Context(), &awss3.PutObjectInput{Bucket: bucket, Key: aws.String("a/b"), IfMatch: put.ETag}); getStatus(err) != http.StatusPreconditionFailed {
		t.Fatalf("PutObject with the ETag from before that write: %v, expected status 412", err)
	}
	require.NoError(t, os.Mkdir(directory+"/empty", 0o755))
	_, err = sdk.DeleteObject(t.Context(), &awss3.DeleteObjectInput{Bucket: bucket, Key: aws.String("a/b")})
	require.NoError(t, err)
	listed, err := sdk.ListObjectsV2(t.Context(), &awss3.ListObjectsV2Input{Bucket: bucket})
	require.NoError(t, err)
	if entries, err := os.ReadDir(directory); err != nil || len(entries) != 1 || len(listed.Contents) != 1 || *listed.Contents[0].Key != "empty/" {
		t.Fatalf("the mount lists %v, %v, and S3 lists %d keys, expected the directory empty in both", entries, err, len(listed.Contents))
	}
}

// S3 counts ages in days, so the test gives the rules shorter ones itself.
func TestLifecycleRulesDeleteOldObjectsOfTheirOwnBucket(t *testing.T) {
	c, key := startCluster(t, localcluster.Options{})
	sdk, ctx := connectSite(c, key, 0), t.Context()
	store, err := clientcore.Open(c.GetAdminConfigPath())
	require.NoError(t, err)
	defer store.Close()
	createBucket := func(name string, keys ...string) (fileID uint64) {
		_, err := sdk.CreateBucket(ctx, &awss3.CreateBucketInput{Bucket: &name})
		require.NoError(t, err)
		for _, key := range keys {
			_, err = sdk.PutObject(ctx, &awss3.PutObjectInput{Bucket: &name, Key: &key, Body: strings.NewReader(key)})
			require.NoError(t, err)
		}
		info, err := store.Stat(ctx, name+"/")
		require.NoError(t, err)
		return info.FileID
	}
	const age = 2 * time.Second
	rules := object.LifecycleRules{
		{Prefix: "logs", Age: age, MaxSize: 10, IsEnabled: true}, {Prefix: "logs/a", Age: time.Hour, MaxSize: 100, IsEnabled: true}, {Age: age, MaxSize: 100},
	}
	removedID := createBucket("removed")
	require.NoError(t, errors.Join(store.SetLifecycleRules(ctx, "removed/", removedID, rules), store.SetLifecycleRules(ctx, "removed/", removedID, nil)))
	createBucket("removed", "logs/1")
	require.NoError(t, store.SetLifecycleRules(ctx, "replaced/", createBucket("replaced"), rules))
	_, err = sdk.DeleteBucket(ctx, &awss3.DeleteBucketInput{Bucket: aws.String("replaced")})
	require.NoError(t, err)
	createBucket("replaced", "logs/1")
	require.NoError(t, store.SetLifecycleRules(ctx, "bucket/", createBucket("bucket", "data", "logs-1", "logs-too-large", "logs/a/b"), rules))
	writtenAt := time.Now()
	createBucket("bucket", "logs/later")

	expected := []string{"bucket/", "bucket/data", "bucket/logs-too-large", "removed/", "removed/logs/", "removed/logs/1", "replaced/", "replaced/logs/", "replaced/logs/1"}
	polltest.Poller{Timeout: time.Minute, Interval: 20 * time.Millisecond}.WaitUntilSuccess(t, "the old objects and the policy of the deleted bucket are gone", func() error {
		page, err := store.List(ctx, clientcore.ListRequest{After: "b"})
		policies, policyErr := store.GetPolicies(ctx, object.PolicyLifecycle, "")
		var keys []string
		for _, entry := range page.Entries {
			keys = append(keys, entry.Key)
		}
		if !slices.Equal(keys, expected) || len(policies) != 1 {
			return errors.Join(fmt.Errorf("the store has %d policies and the keys %q, expected 1 and %q", len(policies), keys, expected), err, policyErr)
		}
		return nil
	})
	require.GreaterOrEqual(t, time.Since(writtenAt), age)
}

func getStatus(err error) int {
	if responseErr, ok := errors.AsType[*awshttp.ResponseError](err); ok {
		return responseErr.HTTPStatusCode()
	}
	return 0
}

func TestLastModifiedHasTheClockOfTheLeader(t *testing.T) {
	c, key := startCluster(t, localcluster.Options{})
	store, err := clientcore.Open(c.GetSiteOnlyConfigPath(0))
	require.NoError(t, err)
	defer store.Close()
	start := time.Now()
	_, err = store.Commit(t.Context(), clientcore.Transaction{
		WallTime: start.Add(-10 * time.Second).UnixNano(), Mutations: []clientcore.Mutation{clientcore.Put("bucket/key", clientcore.Value{})},
	})
	require.NoError(t, err)
	head, err := connectSite(c, key, 1).HeadObject(t.Context(), &awss3.HeadObjectInput{Bucket: aws.String("bucket"), Key: aws.String("key")})
	require.NoError(t, err)
	require.WithinRange(t, *head.LastModified, start.Truncate(time.Second), time.Now())
}

func TestUploadContinuesInAnotherSiteAndCutOffSiteRefuses(t *testing.T) {
	c, key := startCluster(t, localcluster.Options{RoundTrips: localcluster.DefaultRoundTrips})
	lost, surviving := connectSite(c, key, 0), connectSite(c, key, 1)
	bucket, objectKey, content := aws.String("bucket"), aws.String("key"), objecttest.GenerateBytes(0, 6<<20)
	_, err := lost.CreateBucket(t.Context(), &awss3.CreateBucketInput{Bucket: bucket})
	require.NoError(t, err)
	_, err = lost.PutObject(t.Context(), &awss3.PutObjectInput{Bucket: bucket, Key: objectKey, Body: strings.NewReader("old")})
	require.NoError(t, err)
	u, err := lost.CreateMultipartUpload(t.Context(), &awss3.CreateMultipartUploadInput{Bucket: bucket, Key: objectKey})
	require.NoError(t, err)
	uploadPart := func(sdk *awss3.Client, number int32, data []byte) types.CompletedPart {
		output, err := sdk.UploadPart(t.Context(), &awss3.UploadPartInput{Bucket: bucket, Key: objectKey, UploadId: u.UploadId, PartNumber: &number, Body: bytes.NewReader(data)})
		require.NoError(t, err)
		return types.CompletedPart{PartNumber: &number, ETag: output.ETag}
	}
	first := uploadPart(lost, 1, content[:5<<20])

	localclustertest.InjectFault(t, c, localcluster.ActionPartition, "site:0")
	localclustertest.InjectFault(t, c, localcluster.ActionKill, "node:s2n1")
	_, err = surviving.CompleteMultipartUpload(t.Context(), &awss3.CompleteMultipartUploadInput{
		Bucket: bucket, Key: objectKey, UploadId: u.UploadId,
		MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{first, uploadPart(surviving, 2, content[5<<20:])}},
	})
	require.NoError(t, err)
	if actual, err := readObject(t.Context(), lost, "key", func(options *awss3.Options) { options.Retryer = aws.NopRetryer{} }); getStatus(err) != http.StatusServiceUnavailable {
		t.Errorf("GetObject in the cut-off site = %.20q, %v, expected status 503", actual, err)
	}
	if actual, err := readObject(t.Context(), connectSite(c, key, 2), "key"); err != nil || !bytes.Equal(actual, content) {
		t.Errorf("GetObject in the third site = %d bytes, %v, expected both parts", len(actual), err)
	}
}

func TestOverloadedNodeAnswersSlowDownAndAppliesNothing(t *testing.T) {
	options := localcluster.Options{RoundTrips: localcluster.DefaultRoundTrips}
	options.Settings.S3 = &s3.Config{MaxRequests: 64}
	options.Settings.Limits.MaxCommits = 8
	c, key := startCluster(t, options)
	sdk, bucket := connectSite(c, key, 0), aws.String("bucket")
	_, err := sdk.CreateBucket(t.Context(), &awss3.CreateBucketInput{Bucket: bucket})
	require.NoError(t, err)
	results := make([]error, 500)
	var writers sync.WaitGroup
	for index := range results {
		writers.Go(func() {
			input := &awss3.PutObjectInput{Bucket: bucket, Key: new(strconv.Itoa(index))}
			_, results[index] = sdk.PutObject(t.Context(), input, func(options *awss3.Options) { options.Retryer = aws.NopRetryer{} })
		})
	}
	writers.Wait()
	rejectedCount := 0
	for index, putErr := range results {
		_, getErr := readObject(t.Context(), sdk, strconv.Itoa(index))
		if apiErr, ok := errors.AsType[smithy.APIError](putErr); ok && apiErr.ErrorCode() == "SlowDown" && getStatus(putErr) == http.StatusServiceUnavailable && getStatus(getErr) == http.StatusNotFound {
			rejectedCount++
		} else if putErr != nil || getErr != nil {
			t.Fatalf("PutObject(%d) = %v and GetObject = %v; expected both to succeed, or 503 SlowDown and 404", index, putErr, getErr)
		}
	}
	if rejectedCount == 0 || rejectedCount == len(results) {
		t.Errorf("%d of %d writes were rejected, expected some but not all", rejectedCount, len(results))
	}
}

func TestKeysThatAreNotPathsWorkInS3AndLeaveTheMountUsable(t *testing.T) {
	c, accessKey := startCluster(t, localcluster.Options{Mount: true})
	sdk, bucket, directory := connectSite(c, accessKey, 0), aws.String("bucket"), filepath.Join(c.GetMountPath(1), "bucket")
	require.NoError(t, os.Mkdir(directory, 0o755))
	keys := []string{"../escaped", "./dot", "/absolute", "both", "both/below", "d//empty", "nul\x00byte", strings.Repeat("x", 256)}
	for _, key := range keys {
		_, err := sdk.PutObject(t.Context(), &awss3.PutObjectInput{Bucket: bucket, Key: &key, Body: strings.NewReader(key)})
		require.NoError(t, err)
	}
	for _, key := range keys {
		if actual, err := readObject(t.Context(), connectSite(c, accessKey, 2), key); err != nil || string(actual) != key {
			t.Errorf("GetObject(%q) = %q, %v, expected the key", key, actual, err)
		}
	}
	var plainPaths, contents []string
	volume := os.DirFS(c.GetMountPath(1))
	require.NoError(t, fs.WalkDir(volume, ".", func(path string, entry fs.DirEntry, err error) error {
		if !strings.HasPrefix(path, "bucket/") || !strings.Contains(path, "/%key=") {
			plainPaths = append(plainPaths, path)
		}
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := fs.ReadFile(volume, path)
		contents = append(contents, string(content))
		return err
	}))
	require.Equal(t, []string{".", "bucket", "bucket/both", "bucket/d"}, plainPaths, "paths that are no alias in the bucket")
	require.ElementsMatch(t, keys, contents, "contents of the files")
	require.NoError(t, os.RemoveAll(directory))
}
