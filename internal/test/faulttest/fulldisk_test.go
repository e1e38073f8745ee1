package faulttest

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"tierstore.example/tierstore/internal/base/diskio/disktest"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/dev/localcluster"
	"tierstore.example/tierstore/internal/dev/localcluster/localclustertest"
	"tierstore.example/tierstore/internal/test/polltest"
)

var spacePoller = polltest.Poller{Timeout: 2 * time.Minute, Interval: 200 * time.Millisecond}

// smallCluster has a small file system for each node.
type smallCluster struct {
	*testing.T
	cluster *localcluster.Cluster
	store   *clientcore.Client
	s3      s3Driver
	value   []byte
	// The objects numbered from deletedCount up to putCount may exist.
	putCount, deletedCount atomic.Int64
}

func startSmallCluster(t *testing.T) *smallCluster {
	localclustertest.SkipWithoutFUSE(t)
	acquireSlots(t, 1)
	c, err := localcluster.Create(localclustertest.CreateDirectory(t), localclustertest.GetBinary(t), localcluster.Options{Mount: true})
	require.NoError(t, err)
	for _, node := range c.Nodes {
		require.NoError(t, os.MkdirAll(c.GetDataDirectory(node.Name), 0o700))
		disktest.MountTmpfs(t, c.GetDataDirectory(node.Name), 192)
	}
	t.Cleanup(func() {
		require.NoError(t, c.Down(t.Context()))
		for _, node := range c.Nodes {
			output, err := os.ReadFile(c.GetLogPath(node.Name))
			require.NoError(t, err)
			require.Empty(t, fatalLogPattern.FindString(string(output)), c.GetLogTail(node.Name))
			require.Less(t, bytes.Count(output, []byte("\n")), 1000, c.GetLogTail(node.Name))
		}
	})
	require.NoError(t, c.Up(t.Context()))
	config, err := clientcore.LoadConfig(c.GetAdminConfigPath())
	require.NoError(t, err)
	store, err := clientcore.New(config)
	require.NoError(t, err)
	t.Cleanup(func() { store.Close() })
	key, err := c.GetS3AccessKey(t.Context())
	require.NoError(t, err)
	s := &smallCluster{T: t, cluster: c, store: store, s3: newS3Driver(t, c.GetS3URLs(1)[0], key)}
	s.value = make([]byte, 32<<10)
	rand.Read(s.value)
	_, err = s.s3.CreateBucket(t.Context(), &awss3.CreateBucketInput{Bucket: new(bucketName)})
	require.NoError(t, err)
	return s
}

func getFillKey(number int64) string { return fmt.Sprintf("%s/fill/%d", bucketName, number) }

func (s *smallCluster) putNext() error {
	_, err := s.store.PutBytes(s.Context(), getFillKey(s.putCount.Add(1)), s.value)
	return err
}

func (s *smallCluster) takeNextKey() string { return getFillKey(s.deletedCount.Add(1)) }

// repeatInParallel calls step on several goroutines until each has had an error, and returns the first.
func repeatInParallel(step func() error) error {
	var group errgroup.Group
	for range 16 {
		group.Go(func() (err error) {
			for err == nil || errors.Is(err, clientcore.ErrOverloaded) {
				err = step()
			}
			return err
		})
	}
	return group.Wait()
}

// fillFileSystems does what another program could, and returns that program's files.
func (s *smallCluster) fillFileSystems() (paths []string) {
	for _, node := range s.cluster.Nodes {
		paths = append(paths, disktest.FillFileSystem(s, s.cluster.GetDataDirectory(node.Name)))
	}
	return paths
}

func (s *smallCluster) requireWritesAreRefused() {
	spacePoller.WaitUntil(s, "status reports that all disks are full", func() bool {
		status, err := s.cluster.GetStatus(s.Context())
		return err == nil && strings.Contains(strings.Join(status.Risks, "\n"), "full disk: s0n0, s0n1, s0n2")
	})
	key := bucketName + "/refused"
	for _, size := range []int{0, 100, 1 << 20} {
		data := make([]byte, size)
		_, err := s.store.PutBytes(s.Context(), key, data)
		require.ErrorIs(s, err, clientcore.ErrNoSpace, "put of %d bytes", size)
		err = os.WriteFile(filepath.Join(s.cluster.GetMountPath(2), key), data, 0o600)
		require.ErrorIs(s, err, syscall.ENOSPC, "file of %d bytes", size)
		input := &awss3.PutObjectInput{Bucket: new(bucketName), Key: getObjectName(key), Body: bytes.NewReader(data)}
		_, err = s.s3.PutObject(s.Context(), input)
		require.Equal(s, "InsufficientStorage", getErrorCode(err), "S3 put of %d bytes: %v", size, err)
	}
}

func (s *smallCluster) requireReadsAndDeletesWork() {
	getPath := func(key string) string { return filepath.Join(s.cluster.GetMountPath(2), key) }
	for name, deleteKey := range map[string]func(key string) error{
		"client": func(key string) error {
			_, err := s.store.Delete(s.Context(), key)
			return err
		},
		"mount": func(key string) error { return syscall.Unlink(getPath(key)) },
		"S3": func(key string) error {
			_, err := s.s3.DeleteObject(s.Context(), &awss3.DeleteObjectInput{Bucket: new(bucketName), Key: getObjectName(key)})
			return err
		},
	} {
		key := s.takeNextKey()
		data, err := os.ReadFile(getPath(key))
		require.NoError(s, err)
		require.True(s, bytes.Equal(s.value, data), "content of %s", key)
		require.NoError(s, deleteKey(key), "delete through the %s", name)
		require.NoFileExists(s, getPath(key))
	}
}

func (s *smallCluster) deleteAll() {
	errDone := errors.New("all objects are deleted")
	require.ErrorIs(s, repeatInParallel(func() error {
		if s.deletedCount.Load() >= s.putCount.Load() {
			return errDone
		}
		_, err := s.store.Apply(s.Context(), clientcore.Delete(s.takeNextKey()))
		return err
	}), errDone)
}

func (s *smallCluster) waitUntilWritesWork() {
	spacePoller.WaitUntilSuccess(s, "small and large writes succeed", func() error {
		_, err := s.store.PutBytes(s.Context(), "large", make([]byte, 1<<20))
		return errors.Join(err, s.putNext())
	})
}

func TestDeletesBringWritesBackOnFullDisks(t *testing.T) {
	s := startSmallCluster(t)
	// The first refusals end when the log is truncated, so the disks are full only once one lasts.
	for isFull := false; !isFull; isFull = s.putNext() != nil {
		require.ErrorIs(t, repeatInParallel(s.putNext), clientcore.ErrNoSpace)
		version, err := s.store.Delete(t.Context(), s.takeNextKey())
		require.NoError(t, err)
		spacePoller.WaitUntilSuccess(t, "the writes are flushed", func() error {
			status, err := s.cluster.GetStatus(t.Context())
			require.NoError(t, err)
			return checkFlushed(status, version)
		})
		time.Sleep(time.Second)
		t.Logf("%d puts so far", s.putCount.Load())
	}
	s.requireReadsAndDeletesWork()
	s.deleteAll()
	s.waitUntilWritesWork()
}

func TestClusterRestartsAndDeletesWithNoByteFree(t *testing.T) {
	s := startSmallCluster(t)
	for range 10 {
		require.NoError(t, s.putNext())
	}
	require.NoError(t, s.cluster.Down(t.Context()))
	paths := s.fillFileSystems()
	require.NoError(t, s.cluster.Up(t.Context()))
	s.requireWritesAreRefused()
	s.requireReadsAndDeletesWork()
	for _, path := range paths {
		require.NoError(t, os.Remove(path))
	}
	s.waitUntilWritesWork()
}

// The puts are still in the log when the other program takes the space for their checkpoint.
func TestDeletesBringWritesBackAfterAnotherProgramFillsTheDisks(t *testing.T) {
	s := startSmallCluster(t)
	require.ErrorIs(t, repeatInParallel(s.putNext), clientcore.ErrNoSpace)
	s.fillFileSystems()
	s.requireReadsAndDeletesWork()
	s.deleteAll()
	s.waitUntilWritesWork()
}
