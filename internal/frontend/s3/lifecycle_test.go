package s3

import (
	"encoding/xml"
	"fmt"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/protocol"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
)

func newLifecycleRule(id string, filter *types.LifecycleRuleFilter) types.LifecycleRule {
	return types.LifecycleRule{ID: &id, Status: types.ExpirationStatusEnabled, Filter: filter, Expiration: &types.LifecycleExpiration{Days: aws.Int32(30)}}
}

func (e *endpoint) putLifecycle(sdk *awss3.Client, rules ...types.LifecycleRule) error {
	_, err := sdk.PutBucketLifecycleConfiguration(e.t.Context(), &awss3.PutBucketLifecycleConfigurationInput{
		Bucket: testBucket, LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: rules},
	})
	return err
}

func (e *endpoint) getLifecycle() ([]types.LifecycleRule, error) {
	output, err := e.GetBucketLifecycleConfiguration(e.t.Context(), &awss3.GetBucketLifecycleConfigurationInput{Bucket: testBucket})
	if err != nil {
		return nil, err
	}
	return output.Rules, nil
}

func TestLifecycleConfigurationReadsBackAsWritten(t *testing.T) {
	e := startEndpoint(t)
	rules := []types.LifecycleRule{
		newLifecycleRule("all", &types.LifecycleRuleFilter{}),
		newLifecycleRule("empty prefix", &types.LifecycleRuleFilter{Prefix: aws.String("")}),
		newLifecycleRule("not empty", &types.LifecycleRuleFilter{ObjectSizeGreaterThan: aws.Int64(0)}),
		newLifecycleRule("and", &types.LifecycleRuleFilter{And: &types.LifecycleRuleAndOperator{Prefix: aws.String("a <b"), ObjectSizeLessThan: aws.Int64(9)}}),
		newLifecycleRule("old syntax", nil),
	}
	rules[4].Prefix, rules[4].Status = aws.String("logs/"), types.ExpirationStatusDisabled //nolint:staticcheck // Older tools still send it.
	require.NoError(t, e.putLifecycle(e.Client, rules...))
	stored, err := e.getLifecycle()
	require.NoError(t, err)
	require.Equal(t, rules, stored)

	for range 2 {
		_, err = e.DeleteBucketLifecycle(t.Context(), &awss3.DeleteBucketLifecycleInput{Bucket: testBucket})
		require.NoError(t, err)
	}
	_, err = e.getLifecycle()
	requireErrorCode(t, err, "NoSuchLifecycleConfiguration")

	require.NoError(t, e.putLifecycle(e.Client, rules...))
	_, err = e.DeleteBucket(t.Context(), &awss3.DeleteBucketInput{Bucket: testBucket})
	require.NoError(t, err)
	requireErrorCode(t, e.putLifecycle(e.Client, rules...), "NoSuchBucket")
	_, err = e.CreateBucket(t.Context(), &awss3.CreateBucketInput{Bucket: testBucket})
	require.NoError(t, err)
	_, err = e.getLifecycle()
	requireErrorCode(t, err, "NoSuchLifecycleConfiguration")
}

func TestLifecycleNeedsWriteAccessToTheWholeBucket(t *testing.T) {
	e := startEndpoint(t)
	for _, access := range []clientcore.Access{{Prefix: "bucket/logs/"}, {IsReadOnly: true}} {
		_, sdk := e.createKey(access)
		requireErrorCode(t, e.putLifecycle(sdk, newLifecycleRule("all", &types.LifecycleRuleFilter{})), "AccessDenied")
		_, err := sdk.DeleteBucketLifecycle(t.Context(), &awss3.DeleteBucketLifecycleInput{Bucket: testBucket})
		requireErrorCode(t, err, "AccessDenied")
	}
	var rules []types.LifecycleRule
	for index := range maxLifecycleRuleCount {
		rules = append(rules, newLifecycleRule(fmt.Sprint(index), &types.LifecycleRuleFilter{Prefix: aws.String(fmt.Sprint("customers/", index))}))
	}
	_, sdk := e.createKey(clientcore.Access{Prefix: "bucket/"})
	require.NoError(t, e.putLifecycle(sdk, rules...))
	rules[0].Filter.Prefix = aws.String(strings.Repeat("x", clientcore.MaxAttributesSize-1000))
	requireErrorCode(t, e.putLifecycle(sdk, rules...), "InvalidRequest")
}

func TestLifecycleNeedsAFinalizedCluster(t *testing.T) {
	e := startEndpointWith(t, clienttest.Options{ClusterVersion: protocol.V5}, Config{})
	require.ErrorContains(t, e.putLifecycle(e.Client, newLifecycleRule("all", &types.LifecycleRuleFilter{})), "cluster finalize")
}

const enabledFor30Days = "<Status>Enabled</Status><Expiration><Days>30</Days></Expiration>"

func wrapLifecycleRule(rule string) []byte {
	return []byte("<LifecycleConfiguration><Rule>" + rule + "</Rule></LifecycleConfiguration>")
}

func TestLifecycleRuleThatCannotBeFollowedIsRefused(t *testing.T) {
	const tag = "<Tag><Key>a</Key><Value>b</Value></Tag>"
	for rule, expected := range map[string]errorCode{
		"<Filter>" + tag + "</Filter>" + enabledFor30Days:                                                codeNotImplemented,
		"<Filter><And><Prefix>a</Prefix>" + tag + "</And></Filter>" + enabledFor30Days:                   codeNotImplemented,
		"<Filter><And/>" + tag + "</Filter>" + enabledFor30Days:                                          codeNotImplemented,
		"<Filter/><Transition><Days>1</Days></Transition>" + enabledFor30Days:                            codeNotImplemented,
		"<Filter/><Status>Enabled</Status><Expiration><Date>2030-01-01</Date></Expiration>":              codeNotImplemented,
		"<Filter/><Status>Enabled</Status><Expiration><Days>0</Days></Expiration>":                       codeInvalidArgument,
		"<Filter/><Status>Enabled</Status><Expiration><Days>999999</Days></Expiration>":                  codeInvalidArgument,
		"<Filter/><Status>Enabled</Status>":                                                              codeInvalidArgument,
		"<Filter><ObjectSizeLessThan>0</ObjectSizeLessThan></Filter>" + enabledFor30Days:                 codeInvalidArgument,
		"<ID>a</ID><Filter/>" + enabledFor30Days + "</Rule><Rule><ID>a</ID><Filter/>" + enabledFor30Days: codeInvalidArgument,
		"<Filter/><Status>enabled</Status><Expiration><Days>1</Days></Expiration>":                       codeMalformedXML,
		"<Filter><Prefix>a</Prefix><And/></Filter>" + enabledFor30Days:                                   codeMalformedXML,
		"<Prefix>a</Prefix><Filter/>" + enabledFor30Days:                                                 codeMalformedXML,
		enabledFor30Days: codeMalformedXML,
	} {
		_, err := parseLifecycleRules(wrapLifecycleRule(rule))
		require.True(t, hasCode(err, expected), "%s gives %v, expected %s", rule, err, expected.name)
	}
}

func FuzzLifecycleConfiguration(f *testing.F) {
	f.Add(wrapLifecycleRule("<Filter><And><Prefix>a</Prefix><ObjectSizeGreaterThan>1</ObjectSizeGreaterThan></And></Filter>" + enabledFor30Days))
	f.Fuzz(func(t *testing.T, data []byte) {
		rules, err := parseLifecycleRules(data)
		for index := 0; err == nil && index < len(rules); index++ {
			encoded, err := xml.Marshal(formatLifecycleRule(&rules[index]))
			require.NoError(t, err)
			var decoded lifecycleRule
			require.NoError(t, xml.Unmarshal(encoded, &decoded))
			reparsed, err := decoded.parseRule()
			require.NoError(t, err)
			require.Equal(t, rules[index], reparsed)
		}
	})
}
