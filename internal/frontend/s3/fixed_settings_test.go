package s3

import (
	"net/http"
	"testing"

	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/clientcore"
)

func TestFixedSettingsAreThoseOfAPrivateBucket(t *testing.T) {
	e, ctx := startEndpoint(t), t.Context()
	e.putObjects("key")
	expected := []types.Grant{{
		Grantee:    &types.Grantee{Type: types.TypeCanonicalUser, ID: new(ownerName), DisplayName: new(ownerName)},
		Permission: types.PermissionFullControl,
	}}
	bucketACL, err := e.GetBucketAcl(ctx, &awss3.GetBucketAclInput{Bucket: testBucket})
	require.NoError(t, err)
	require.Equal(t, expected, bucketACL.Grants)
	objectACL, err := e.GetObjectAcl(ctx, &awss3.GetObjectAclInput{Bucket: testBucket, Key: new("key"), VersionId: new("null")})
	require.NoError(t, err)
	require.Equal(t, expected, objectACL.Grants)
	block, err := e.GetPublicAccessBlock(ctx, &awss3.GetPublicAccessBlockInput{Bucket: testBucket})
	require.NoError(t, err)
	require.True(t, *block.PublicAccessBlockConfiguration.BlockPublicAcls)
	controls, err := e.GetBucketOwnershipControls(ctx, &awss3.GetBucketOwnershipControlsInput{Bucket: testBucket})
	require.NoError(t, err)
	require.Equal(t, types.ObjectOwnershipBucketOwnerEnforced, controls.OwnershipControls.Rules[0].ObjectOwnership)
	for subresource, expectedCode := range map[string]string{
		"acl": "", "versioning": "", "logging": "", "notification": "", "accelerate": "", "requestPayment": "",
		"policy": "NoSuchBucketPolicy", "policyStatus": "NoSuchBucketPolicy", "tagging": "NoSuchTagSet", "website": "NoSuchWebsiteConfiguration",
		"object-lock": "ObjectLockConfigurationNotFoundError", "replication": "ReplicationConfigurationNotFoundError",
		"encryption": "ServerSideEncryptionConfigurationNotFoundError",
	} {
		expectedStatus := http.StatusOK
		if expectedCode != "" {
			expectedStatus = http.StatusNotFound
		}
		e.checkRequests(
			requestCase{http.MethodGet, "/bucket?" + subresource, "", nil, expectedStatus, expectedCode},
			requestCase{http.MethodGet, "/absent?" + subresource, "", nil, 404, "NoSuchBucket"},
			requestCase{http.MethodPut, "/bucket?" + subresource, "", nil, 501, ""},
		)
	}
	e.checkRequests(requestCase{http.MethodGet, "/bucket/absent?acl", "", nil, 404, "NoSuchKey"})
	_, limited := e.createKey(clientcore.Access{Prefix: "bucket/other/"})
	_, err = limited.GetObjectAcl(ctx, &awss3.GetObjectAclInput{Bucket: testBucket, Key: new("key")})
	requireErrorCode(t, err, "AccessDenied")
}
