package s3

import (
	"encoding/xml"
	"net/http"

	"tierstore.example/tierstore/internal/clientcore"
)

// These settings cannot change. Their answers are Amazon's for a private, unversioned bucket.

// newSettingHandler returns an operation that answers with document as the root element name.
func newSettingHandler(name string, document any) func(*request) error {
	return func(r *request) error {
		if err := r.checkBucketExists(r.bucket); err != nil {
			return err
		}
		return r.writeResult(name, document)
	}
}

// newAbsentSettingHandler returns an operation that answers with the error code codeName and status 404.
func newAbsentSettingHandler(codeName, description string) func(*request) error {
	return func(r *request) error {
		if err := r.checkBucketExists(r.bucket); err != nil {
			return err
		}
		return newError(errorCode{codeName, http.StatusNotFound}, "bucket %q has no %s", r.bucket, description)
	}
}

type grantee struct {
	// encoding/xml would invent a prefix, and SDKs look for this one.
	Attributes []xml.Attr `xml:",any,attr"`
	owner
}

var privateACL = struct {
	Owner      *owner
	Grantee    grantee `xml:"AccessControlList>Grant>Grantee"`
	Permission string  `xml:"AccessControlList>Grant>Permission"`
}{clusterOwner, grantee{[]xml.Attr{
	{Name: xml.Name{Local: "xmlns:xsi"}, Value: "http://www.w3.org/2001/XMLSchema-instance"},
	{Name: xml.Name{Local: "xsi:type"}, Value: "CanonicalUser"},
}, *clusterOwner}, "FULL_CONTROL"}

var (
	blockedPublicAccess = struct{ BlockPublicAcls, IgnorePublicAcls, BlockPublicPolicy, RestrictPublicBuckets bool }{true, true, true, true}
	enforcedOwnership   = struct {
		Ownership string `xml:"Rule>ObjectOwnership"`
	}{"BucketOwnerEnforced"}
	paymentByOwner = struct{ Payer string }{"BucketOwner"}
)

func (r *request) getObjectACL() error {
	if _, err := r.readObject(r.bucket, r.key, clientcore.ReadRequest{}); err != nil {
		return err
	}
	return r.writeResult("AccessControlPolicy", privateACL)
}
