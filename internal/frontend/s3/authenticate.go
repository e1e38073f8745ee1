package s3

import (
	"cmp"
	"errors"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"tierstore.example/tierstore/internal/clientcore"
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
	isV4, hasHeader := r.query.Has("X-Amz-Algorithm") || r.query.Has("X-Amz-Signature"), r.Header.Get("Authorization") != ""
	// In an Authorization header, the signature of a URL would be valid beyond X-Amz-Expires.
	if isV4 && (isV2 || hasHeader) {
		return newError(codeInvalidArgument, "the request has more than one of Authorization, X-Amz-Algorithm and AWSAccessKeyId")
	}
	if isV2 {
		r.signature = &signature{accessKeyID: r.query.Get("AWSAccessKeyId"), payloadHash: payloadUnsigned}
	} else {
		r.signature, err = parseSignature(r.Request, r.query, now)
		if err != nil {
			return err
		}
	}
	return r.verifyAccessKey(func(accessKey *cachedAccessKey) error {
		if isV2 {
			return r.verifyPresignedV2(accessKey.Secret, now)
		}
		return r.signature.verify(r.Request, r.query, accessKey.getSigningKey(r.signature.scope))
	})
}

// verifyAccessKey sets r.access if verify accepts the key that r.signature names.
func (r *request) verifyAccessKey(verify func(*cachedAccessKey) error) error {
	accessKey, isCached := r.accessKeys.GetIfPresent(r.signature.accessKeyID)
	if !isCached {
		stored, err := getAccessKey(r.Context(), r.store, r.signature.accessKeyID)
		if errors.Is(err, clientcore.ErrNotFound) {
			return errInvalidAccessKey
		} else if err != nil {
			return err
		}
		accessKey = &cachedAccessKey{AccessKey: stored}
		r.accessKeys.Set(strings.Clone(stored.ID), accessKey)
	}
	if err := verify(accessKey); err != nil {
		return err
	}
	r.access, r.clientName, r.accessKeyID = accessKey.Access, accessKey.Name, accessKey.ID
	r.uncheckedHostKeys = r.getVirtualHostedKeys()
	if isCached {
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
func (r *request) readWithAccessKey(readRequest clientcore.ReadRequest) (clientcore.Object, error) {
	objects, err := r.readAndConfirm(readRequest)
	if err != nil {
		return clientcore.Object{}, err
	}
	return objects[0], nil
}

// readAndConfirm also refuses a path-style request that names an existing object as a virtual-hosted one.
func (r *request) readAndConfirm(readRequests ...clientcore.ReadRequest) ([]clientcore.Object, error) {
	accessKey, hostKeysIndex := r.unconfirmedKey, len(readRequests)
	for _, storeKey := range r.uncheckedHostKeys {
		readRequests = append(readRequests, clientcore.ReadRequest{Key: storeKey})
	}
	if accessKey != nil {
		readRequests = append(readRequests, clientcore.ReadRequest{Key: accessKeyPrefix + accessKey.ID})
	}
	objects, err := r.store.ReadMany(r.Context(), readRequests...)
	if err != nil {
		return nil, err
	}
	if accessKey != nil && objects[len(objects)-1].Version != accessKey.version {
		r.accessKeys.Invalidate(accessKey.ID)
		if objects[len(objects)-1].Exists() {
			return nil, newError(codeServiceUnavailable, "the access key has just been restored; repeat the request")
		}
		return nil, errInvalidAccessKey
	}
	for index, storeKey := range r.uncheckedHostKeys {
		if objects[hostKeysIndex+index].Exists() {
			return nil, r.newAmbiguousHostError(storeKey)
		}
	}
	r.unconfirmedKey, r.uncheckedHostKeys = nil, nil
	return objects, nil
}

// copyQueryHeaders turns the parameters of a verified URL into the headers that SDKs moved
// there while presigning. Some SDKs presign the checksum of an empty body for any content,
// so that one is excluded, with the promise of its algorithm.
func (r *request) copyQueryHeaders() {
	for name, values := range r.query {
		name = http.CanonicalHeaderKey(name)
		isHeader := strings.HasPrefix(name, "X-Amz-") || name == "Content-Type" || name == "Content-Md5"
		// Signature V2 covers the header if there is one, and V4 always covers the parameter.
		if isHeader && !r.query.Has("AWSAccessKeyId") && !isEmptyBodyChecksum(name, values[0]) && name != sdkChecksumAlgorithmHeader {
			r.Header[name] = values
		}
	}
	r.signature.payloadHash = cmp.Or(r.Header.Get("X-Amz-Content-Sha256"), r.signature.payloadHash)
}

// joinRepeatedHeaders gives each header the single value that signatures cover. Otherwise
// a signed value could be split at a comma, and only its first part would be used.
func joinRepeatedHeaders(header http.Header) {
	for name, values := range header {
		if len(values) > 1 {
			header[name] = []string{strings.Join(values, ",")}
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
