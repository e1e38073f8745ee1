package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"tierstore.example/tierstore/client"
)

// transferSize is the length of one read or write call on the mount.
const transferSize = 1 << 20

func openStore(name, directory string, site int) (store, error) {
	switch name {
	case "client":
		return openClient(directory, site)
	case "mount":
		return mountStore(fmt.Sprintf("%s/mnt/%d/", directory, site)), nil
	case "s3":
		return openS3(directory, site)
	}
	return nil, fmt.Errorf("interface %q is not client, mount or s3", name)
}

func getError[T any](_ T, err error) error { return err }

type clientStore struct{ *client.Client }

func openClient(directory string, site int) (clientStore, error) {
	opened, err := client.Open(filepath.Join(directory, fmt.Sprintf("client-%d.yaml", site)))
	return clientStore{opened}, err
}

func (s clientStore) putObject(ctx context.Context, key string, data []byte) error {
	return getError(s.Put(ctx, key, bytes.NewReader(data)))
}

func (s clientStore) readObject(ctx context.Context, key string, offset int64, buffer []byte) error {
	if len(buffer) <= transferSize {
		found, err := s.GetRange(ctx, key, offset, int64(len(buffer)))
		copy(buffer, found.Data)
		return err
	}
	reader, err := s.OpenReader(ctx, key)
	if err != nil {
		return err
	}
	defer reader.Close()
	// Only whole objects are this long.
	return getError(reader.WriteTo(bytes.NewBuffer(buffer[:0])))
}

func (s clientStore) appendObject(ctx context.Context, key string, data []byte) error {
	return getError(s.Apply(ctx, client.Append(key, client.Bytes(data))))
}

func (s clientStore) renameObject(ctx context.Context, key, newKey string) error {
	return getError(s.Rename(ctx, key, newKey))
}

func (s clientStore) deleteObject(ctx context.Context, key string) error {
	return getError(s.Delete(ctx, key))
}

func (s clientStore) countKeys(ctx context.Context, directory string, limit int) (count int, _ error) {
	for entry, err := range s.ListAll(ctx, client.ListRequest{Prefix: directory, Limit: min(limit+1, client.MaxListLimit)}) {
		if entry.Key != directory {
			count++
		}
		if err != nil || count == limit {
			return count, err
		}
	}
	return count, nil
}

func (s clientStore) updateObjects(ctx context.Context, keys []string, data []byte) error {
	return getError(s.Update(ctx, func(tx *client.Tx) error {
		reads := make([]client.ReadRequest, len(keys))
		for index, key := range keys {
			reads[index] = client.ReadRequest{Key: key, Length: client.ToEnd}
		}
		_, err := tx.ReadMany(ctx, reads...)
		for _, key := range keys {
			tx.Put(key, data)
		}
		return err
	}))
}

// mountStore is a mount point with a final slash.
type mountStore string

func (s mountStore) useFile(key string, flags int, use func(*os.File) error) error {
	file, err := os.OpenFile(string(s)+key, flags, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(use(file), file.Close())
}

func (s mountStore) writeFile(key string, flags int, data []byte) error {
	return s.useFile(key, os.O_WRONLY|flags, func(file *os.File) (err error) {
		for offset := 0; offset < len(data) && err == nil; offset += transferSize {
			_, err = file.Write(data[offset:min(offset+transferSize, len(data))])
		}
		return errors.Join(err, file.Sync())
	})
}

func (s mountStore) putObject(_ context.Context, key string, data []byte) error {
	return s.writeFile(key, os.O_CREATE|os.O_TRUNC, data)
}

func (s mountStore) readObject(_ context.Context, key string, offset int64, buffer []byte) error {
	return s.useFile(key, os.O_RDONLY, func(file *os.File) (err error) {
		for start := 0; start < len(buffer) && err == nil; start += transferSize {
			_, err = file.ReadAt(buffer[start:min(start+transferSize, len(buffer))], offset+int64(start))
		}
		return err
	})
}

func (s mountStore) appendObject(_ context.Context, key string, data []byte) error {
	return s.writeFile(key, os.O_APPEND, data)
}

func (s mountStore) renameObject(_ context.Context, key, newKey string) error {
	return os.Rename(string(s)+key, string(s)+newKey)
}

func (s mountStore) deleteObject(_ context.Context, key string) error {
	return os.Remove(string(s) + key)
}

func (s mountStore) countKeys(_ context.Context, directory string, limit int) (int, error) {
	var names []string
	err := s.useFile(directory, os.O_RDONLY, func(file *os.File) (err error) {
		names, err = file.Readdirnames(limit)
		return err
	})
	return len(names), err
}

func (s mountStore) updateObjects(_ context.Context, keys []string, data []byte) error {
	view := s + ".txn/operationbench/"
	if err := os.Mkdir(string(view), 0o700); err != nil {
		return err
	}
	defer os.Remove(string(view)) //nolint:errcheck // An idle view is removed in any case.
	for _, key := range keys {
		if err := errors.Join(getError(os.ReadFile(string(view)+key)), os.WriteFile(string(view)+key, data, 0o600)); err != nil {
			return err
		}
	}
	return os.WriteFile(string(view)+".ctl", []byte("commit"), 0o600)
}

type s3Store struct{ *s3.Client }

// openS3 reads the file of shell variables that dev up has written.
func openS3(directory string, site int) (s3Store, error) {
	script, err := os.ReadFile(filepath.Join(directory, fmt.Sprintf("s3-%d.env", site)))
	variables := make(map[string]string)
	for field := range strings.FieldsSeq(string(script)) {
		name, value, _ := strings.Cut(field, "=")
		variables[name] = value
	}
	credentials := aws.Credentials{AccessKeyID: variables["AWS_ACCESS_KEY_ID"], SecretAccessKey: variables["AWS_SECRET_ACCESS_KEY"]}
	endpoint := variables["AWS_ENDPOINT_URL"]
	if err == nil && endpoint == "" {
		err = fmt.Errorf("s3-%d.env in %s sets no AWS_ENDPOINT_URL", site, directory)
	}
	return s3Store{s3.New(s3.Options{
		BaseEndpoint: &endpoint, Region: "us-east-1", UsePathStyle: true, RequestChecksumCalculation: aws.RequestChecksumCalculationWhenRequired,
		ResponseChecksumValidation: aws.ResponseChecksumValidationWhenRequired,
		Credentials:                aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) { return credentials, nil }),
	})}, err
}

func getS3Key(key string) *string { return new(strings.TrimPrefix(key, bucket+"/")) }

func (s s3Store) putObject(ctx context.Context, key string, data []byte) error {
	return getError(s.PutObject(ctx, &s3.PutObjectInput{Bucket: new(bucket), Key: getS3Key(key), Body: bytes.NewReader(data)}))
}

func (s s3Store) readObject(ctx context.Context, key string, offset int64, buffer []byte) error {
	byteRange := fmt.Sprintf("bytes=%d-%d", offset, offset+int64(len(buffer))-1)
	output, err := s.GetObject(ctx, &s3.GetObjectInput{Bucket: new(bucket), Key: getS3Key(key), Range: &byteRange})
	if err != nil {
		return err
	}
	defer output.Body.Close()
	return getError(io.ReadFull(output.Body, buffer))
}

func (s3Store) appendObject(context.Context, string, []byte) error { return errors.ErrUnsupported }

// renameObject is a copy and a delete, as in the AWS CLI.
func (s s3Store) renameObject(ctx context.Context, key, newKey string) error {
	if _, err := s.CopyObject(ctx, &s3.CopyObjectInput{Bucket: new(bucket), Key: getS3Key(newKey), CopySource: &key}); err != nil {
		return err
	}
	return s.deleteObject(ctx, key)
}

func (s s3Store) deleteObject(ctx context.Context, key string) error {
	return getError(s.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: new(bucket), Key: getS3Key(key)}))
}

func (s s3Store) countKeys(ctx context.Context, directory string, limit int) (count int, _ error) {
	const maxPageLength = 1000
	input := &s3.ListObjectsV2Input{Bucket: new(bucket), Prefix: getS3Key(directory), MaxKeys: new(int32(min(limit, maxPageLength)))}
	for pages := s3.NewListObjectsV2Paginator(s, input); count < limit && pages.HasMorePages(); {
		page, err := pages.NextPage(ctx)
		if err != nil {
			return count, err
		}
		count += len(page.Contents)
	}
	return count, nil
}

func (s3Store) updateObjects(context.Context, []string, []byte) error { return errors.ErrUnsupported }
