package s3

import (
	"crypto/hmac"
	"crypto/sha1"
	"encoding/base64"
	"errors"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"tierstore.example/tierstore/client"
)

const maxCachedAccessKeys = 4096

var errInvalidAccessKey = newError(codeInvalidAccessKeyID, "the access key does not exist or is revoked")

// cachedAccessKey is a key that existed at some time, with its last signing key.
type cachedAccessKey struct {
	AccessKey
	signingKey atomic.Pointer[scopedSigningKey]
}

type scopedSigningKey struct {
	scope string
	key   []byte
}

func (k *cachedAccessKey) getSigningKey(scope string) []byte {
	cached := k.signingKey.Load()
	if cached == nil || cached.scope != scope {
		cached = &scopedSigningKey{scope: scope, key: deriveSigningKey(k.Secret, scope)}
		k.signingKey.Store(cached)
	}
	return cached.key
}

// authenticate verifies the signature and sets r.access and r.signature. The
// key may come from the cache, so the caller must then use confirmAccessKey or
// readWithAccessKey before it touches an object.
func (r *request) authenticate(now time.Time) (err error) {
	isV2 := r.query.Has("AWSAccessKeyId")
	if isV2 {
		r.signature = &signature{accessKeyID: r.query.Get("AWSAccessKeyId"), payloadHash: payloadUnsigned}
	} else if r.signature, err = parseSignature(r.Request, r.query, now); err != nil {
		return err
	}
	accessKey, isCached := r.accessKeys.GetIfPresent(r.signature.accessKeyID)
	if !isCached {
		stored, err := getAccessKey(r.Context(), r.store, r.signature.accessKeyID)
		if errors.Is(err, client.ErrNotFound) {
			return errInvalidAccessKey
		} else if err != nil {
			return err
		}
		accessKey = &cachedAccessKey{AccessKey: stored}
		r.accessKeys.Set(strings.Clone(stored.ID), accessKey)
	}
	if isV2 {
		err = r.verifyPresignedV2(accessKey.Secret, now)
	} else {
		err = r.signature.verify(r.Request, r.query, accessKey.getSigningKey(r.signature.scope))
	}
	if err != nil {
		return err
	}
	if r.access = accessKey.Access; isCached {
		r.unconfirmedKey = accessKey
	}
	return nil
}

// confirmAccessKey reads the key linearizably unless this request has done so.
// A revocation therefore applies to the next request at every endpoint.
func (r *request) confirmAccessKey() error {
	_, err := r.readAndConfirm()
	return err
}

// readWithAccessKey reads an object, which may be absent, in the round trip
// that confirms the access key.
func (r *request) readWithAccessKey(readRequest client.ReadRequest) (client.Object, error) {
	objects, err := r.readAndConfirm(readRequest)
	if err != nil {
		return client.Object{}, err
	}
	return objects[0], nil
}

func (r *request) readAndConfirm(readRequests ...client.ReadRequest) ([]client.Object, error) {
	accessKey := r.unconfirmedKey
	if accessKey == nil {
		return r.store.ReadMany(r.Context(), readRequests...)
	}
	objects, err := r.store.ReadMany(r.Context(), append(readRequests, client.ReadRequest{Key: accessKeyPrefix + accessKey.ID})...)
	if err != nil {
		return nil, err
	}
	if version := objects[len(readRequests)].Version; version != accessKey.version {
		r.accessKeys.Invalidate(accessKey.ID)
		if version != 0 {
			return nil, newError(codeServiceUnavailable, "the access key has just been restored; repeat the request")
		}
		return nil, errInvalidAccessKey
	}
	r.unconfirmedKey = nil
	return objects, nil
}

// verifyPresignedV2 checks a URL presigned with Signature V2, which boto3
// generates by default. It also copies the headers that boto3 moves into the query.
func (r *request) verifyPresignedV2(secret string, now time.Time) error {
	expires, err := strconv.ParseInt(r.query.Get("Expires"), 10, 64)
	if err != nil || now.Unix() > expires || expires > now.Add(maxPresignedLifetime+maxClockSkew).Unix() {
		return newError(codeAccessDenied, "Expires is %q, expected a time in the next %v", r.query.Get("Expires"), maxPresignedLifetime)
	}
	var parameters []string
	for _, name := range slices.Sorted(maps.Keys(r.query)) {
		switch value := r.query.Get(name); {
		case name == "AWSAccessKeyId" || name == "Expires" || name == "Signature":
		case name == "uploads":
			parameters = append(parameters, name)
		case name == "uploadId" || name == "partNumber" || name == "versionId" || strings.HasPrefix(name, "response-"):
			parameters = append(parameters, name+"="+value)
		case name == "content-type" || name == "content-md5" || strings.HasPrefix(name, "x-amz-"):
			if r.Header.Get(name) == "" {
				r.Header.Set(name, value)
			}
		default:
			return newError(codeAccessDenied, "Signature V2 does not cover the parameter %q; presign with Signature V4", name)
		}
	}
	text := r.Method + "\n" + r.Header.Get("Content-Md5") + "\n" + r.Header.Get("Content-Type") + "\n" + r.query.Get("Expires") + "\n"
	for _, name := range slices.SortedFunc(maps.Keys(r.Header), compareLowerCase) {
		if strings.HasPrefix(name, "X-Amz-") {
			text += strings.ToLower(name) + ":" + strings.Join(r.Header[name], ",") + "\n"
		}
	}
	text += escapePath("/" + r.bucket + "/" + r.key)
	if len(parameters) > 0 {
		text += "?" + strings.Join(parameters, "&")
	}
	hash := hmac.New(sha1.New, []byte(secret))
	hash.Write([]byte(text))
	if !hmac.Equal([]byte(base64.StdEncoding.EncodeToString(hash.Sum(nil))), []byte(r.query.Get("Signature"))) {
		return newError(codeSignatureDoesNotMatch, "the signature does not match the request and the secret of access key %s", r.signature.accessKeyID)
	}
	return nil
}

func compareLowerCase(left, right string) int {
	return strings.Compare(strings.ToLower(left), strings.ToLower(right))
}

// copyQueryHeaders turns the x-amz-* parameters of a verified URL into the
// headers that SDKs moved there while presigning. Checksums are excluded: some
// SDKs presign the checksum of an empty body, and Amazon S3 ignores it.
func (r *request) copyQueryHeaders() {
	for name, values := range r.query {
		name = http.CanonicalHeaderKey(name)
		if strings.HasPrefix(name, "X-Amz-") && !strings.Contains(name, "Checksum") && r.Header[name] == nil {
			r.Header[name] = values
		}
	}
}

// authorize returns an error unless the access key covers storeKey, which may
// also be the prefix of a listing.
func (r *request) authorize(storeKey string, isWrite bool) error {
	switch {
	case isWrite && r.access.IsReadOnly:
		return newError(codeAccessDenied, "the access key is read-only")
	case !strings.HasPrefix(storeKey, r.access.Prefix):
		return newError(codeAccessDenied, "%q is outside the access key's prefix %q", storeKey, r.access.Prefix)
	}
	return nil
}

// isBucketVisible reports whether the access key covers any key under bucketKey.
func (r *request) isBucketVisible(bucketKey string) bool {
	return strings.HasPrefix(bucketKey, r.access.Prefix) || strings.HasPrefix(r.access.Prefix, bucketKey)
}
