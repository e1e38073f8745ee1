package s3

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/clientcore"
)

// listNames returns the keys and common prefixes of all pages, sorted.
func (e *endpoint) listNames(prefix, delimiter string, pageSize int32) (names []string) {
	e.t.Helper()
	paginator := awss3.NewListObjectsV2Paginator(e, &awss3.ListObjectsV2Input{Bucket: testBucket, Prefix: &prefix, Delimiter: &delimiter, MaxKeys: &pageSize})
	for paginator.HasMorePages() {
		page, err := paginator.NextPage(e.t.Context())
		require.NoError(e.t, err)
		if *page.IsTruncated && *page.KeyCount != pageSize {
			e.t.Fatalf("a truncated page has %d entries, expected %d", *page.KeyCount, pageSize)
		}
		for _, entry := range page.Contents {
			names = append(names, *entry.Key)
		}
		for _, entry := range page.CommonPrefixes {
			names = append(names, *entry.Prefix)
		}
	}
	return slices.Sorted(slices.Values(names))
}

// TestListingMatchesFlatNamespace checks that implicit directories never show.
func TestListingMatchesFlatNamespace(t *testing.T) {
	e := startEndpoint(t)
	const seed = 7
	random, model := rand.New(rand.NewPCG(seed, 0)), make(map[string]bool)
	drawText := func(maxLength int) (text string) {
		for range random.IntN(maxLength + 1) {
			text += string("ab//"[random.IntN(4)])
		}
		return text
	}
	for step := range 400 {
		if key := "k" + drawText(4); model[key] || random.IntN(3) == 0 {
			e.deleteObject(key)
			delete(model, key)
		} else {
			e.putObjects(key)
			model[key] = true
		}
		prefix, delimiter := ("k" + drawText(2))[:random.IntN(2)]+drawText(1), []string{"", "/", "a", "//"}[random.IntN(4)]
		var expected []string
		for key := range model {
			if rest, found := strings.CutPrefix(key, prefix); found {
				if head, _, isGrouped := strings.Cut(rest, delimiter); isGrouped && delimiter != "" {
					key = prefix + head + delimiter
				}
				expected = append(expected, key)
			}
		}
		expected = slices.Compact(slices.Sorted(slices.Values(expected)))
		if actual := e.listNames(prefix, delimiter, 1+random.Int32N(20)); !slices.Equal(actual, expected) {
			t.Fatalf("seed %d, step %d: list(prefix=%q, delimiter=%q) = %q, expected %q", seed, step, prefix, delimiter, actual, expected)
		}
	}
	for key := range model {
		e.deleteObject(key)
	}
	e.requireStoreKeys("bucket/")
}

func TestConcurrentDeletesRemoveEmptyDirectories(t *testing.T) {
	e := startEndpoint(t)
	e.putObjects("kept/", "kept/file")
	keys := []string{"kept/file"}
	for index := range 24 {
		keys = append(keys, fmt.Sprintf("tree/%d/%d/file%d", index%3, index%4, index))
	}
	e.putObjects(keys...)
	var group sync.WaitGroup
	for _, key := range keys {
		group.Go(func() {
			if _, err := e.DeleteObject(t.Context(), &awss3.DeleteObjectInput{Bucket: testBucket, Key: &key}); err != nil {
				t.Error(err)
			}
		})
	}
	group.Wait()
	e.requireStoreKeys("bucket/", "kept/")
}

func TestDeletingDirectoryObjectKeepsParentOfChildren(t *testing.T) {
	e := startEndpoint(t)
	e.putObjects("directory/", "directory/file")
	e.deleteObject("directory/")
	e.requireStoreKeys("bucket/", "directory/", "directory/file")
	_, err := e.GetObject(t.Context(), &awss3.GetObjectInput{Bucket: testBucket, Key: aws.String("directory/")})
	requireErrorCode(t, err, "NoSuchKey")
}

func TestBucketLifecycle(t *testing.T) {
	e := startEndpoint(t)
	for _, key := range []string{"From_Client/a/b", "top-level-file"} {
		_, err := e.store.PutBytes(t.Context(), key, nil)
		require.NoError(t, err)
	}
	buckets, err := e.ListBuckets(t.Context(), &awss3.ListBucketsInput{})
	require.NoError(t, err)
	if len(buckets.Buckets) != 2 || *buckets.Buckets[0].Name != "From_Client" || *buckets.Buckets[1].Name != "bucket" {
		t.Fatalf("ListBuckets returned %d buckets, expected From_Client and bucket", len(buckets.Buckets))
	}
	_, err = e.CreateBucket(t.Context(), &awss3.CreateBucketInput{Bucket: aws.String("Not_Valid")})
	requireErrorCode(t, err, "InvalidBucketName")

	e.putObjects("a/b/one", "two")
	e.uploadPart(e.createUpload("unfinished", "", ""), 1, []byte("part"))
	_, err = e.DeleteBucket(t.Context(), &awss3.DeleteBucketInput{Bucket: testBucket})
	requireErrorCode(t, err, "BucketNotEmpty")
	deleted, err := e.DeleteObjects(t.Context(), &awss3.DeleteObjectsInput{Bucket: testBucket, Delete: &types.Delete{
		Objects: []types.ObjectIdentifier{{Key: aws.String("a/b/one")}, {Key: aws.String("two")}, {Key: aws.String("absent")}, {Key: aws.String("")}},
	}})
	require.NoError(t, err)
	if len(deleted.Deleted) != 3 || len(deleted.Errors) != 1 {
		t.Fatalf("DeleteObjects reports %d deleted and %d errors, expected 3 and 1", len(deleted.Deleted), len(deleted.Errors))
	}
	_, err = e.DeleteBucket(t.Context(), &awss3.DeleteBucketInput{Bucket: testBucket})
	require.NoError(t, err)
	e.requireStoreKeys("bucket")
	e.requireStoreKeys(uploadPrefix)
	e.requireStoreKeys(partPrefix)
	_, err = e.ListObjectsV2(t.Context(), &awss3.ListObjectsV2Input{Bucket: testBucket})
	requireErrorCode(t, err, "NoSuchBucket")
}

// Another interface, or an endpoint that dies between its two commits, leaves the markers.
func TestPrefixEndsWithItsLastObjectEvenIfItsDirectoryStays(t *testing.T) {
	e := startEndpoint(t)
	e.putObjects("a-/b/c/d/e/f/key", "b-/c/key", "c-/", "d-/e/", "e-/f/key", "e-/g/h/i/key")
	for index := range 40 {
		_, err := e.store.Apply(t.Context(), clientcore.Put(fmt.Sprintf("bucket/b-%d/", index), clientcore.Value{}))
		require.NoError(t, err)
	}
	_, err := e.store.Apply(t.Context(), clientcore.Delete("bucket/a-/b/c/d/e/f/key"), clientcore.Delete("bucket/e-/f/key"))
	require.NoError(t, err)
	for delimiter, expected := range map[string][]string{"/": {"b-/", "c-/", "d-/", "e-/"}, "-": {"b-", "c-", "d-", "e-"}} {
		var actual []string
		input := &awss3.ListObjectsV2Input{Bucket: testBucket, Delimiter: &delimiter, MaxKeys: aws.Int32(1)}
		for pages := awss3.NewListObjectsV2Paginator(e, input); pages.HasMorePages(); {
			page, err := pages.NextPage(t.Context())
			require.NoError(t, err)
			if len(page.CommonPrefixes) != 1 {
				t.Fatalf("after %q a page has %d prefixes, expected 1", actual, len(page.CommonPrefixes))
			}
			actual = append(actual, *page.CommonPrefixes[0].Prefix)
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("prefixes with delimiter %q are %q, expected %q", delimiter, actual, expected)
		}
	}
}

func TestManyPrefixesOfAnySizeAreListedUnlessEmpty(t *testing.T) {
	e, random := startEndpoint(t), rand.New(rand.NewPCG(1, 2))
	var expected, actual []string
	var mutations []clientcore.Mutation
	for index := range 1500 {
		prefix := fmt.Sprintf("%04d/", index)
		mutations = append(mutations, clientcore.Put("bucket/"+prefix+"a/", clientcore.Value{}), clientcore.Put(fmt.Sprintf("bucket/%04d0", index), clientcore.Value{}))
		keyCount := random.IntN(3)
		if index == 700 {
			keyCount = 2 * sweepLength
		}
		for number := range keyCount {
			mutations = append(mutations, clientcore.Put(fmt.Sprint("bucket/", prefix, "b/", number), clientcore.Value{}))
		}
		if keyCount > 0 {
			expected = append(expected, prefix)
		}
	}
	_, err := e.store.Apply(t.Context(), mutations...)
	require.NoError(t, err)
	for pages := awss3.NewListObjectsV2Paginator(e, &awss3.ListObjectsV2Input{Bucket: testBucket, Delimiter: aws.String("/")}); pages.HasMorePages(); {
		page, err := pages.NextPage(t.Context())
		require.NoError(t, err)
		for _, prefix := range page.CommonPrefixes {
			actual = append(actual, *prefix.Prefix)
		}
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("the listing has %d prefixes, expected the %d with an object", len(actual), len(expected))
	}
}
