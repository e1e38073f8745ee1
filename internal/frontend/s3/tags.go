package s3

import (
	"encoding/xml"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/protocol"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/s3record"
)

const (
	taggingHeader, taggingDirectiveHeader = "X-Amz-Tagging", "X-Amz-Tagging-Directive"
	// These are Amazon's limits. The lengths are in characters.
	maxTagCount, maxTagKeyLength, maxTagValueLength = 10, 128, 256
)

type tag struct{ Key, Value string }

// tagging is the XML form of an object's tags.
type tagging struct {
	XMLName xml.Name `xml:"Tagging"`
	TagSet  *tagSet
	Unknown []xmlElement `xml:",any"`
}

type tagSet struct {
	Tag     []tag
	Unknown []xmlElement `xml:",any"`
}

// getValues returns the tags of a request's document.
func (t *tagging) getValues() (url.Values, error) {
	if t.TagSet == nil || len(t.Unknown)+len(t.TagSet.Unknown) > 0 {
		return nil, newError(codeMalformedXML, "Tagging must have one TagSet, with only Tag elements")
	}
	tags := make(url.Values)
	for _, tag := range t.TagSet.Tag {
		tags.Add(tag.Key, tag.Value)
	}
	return tags, nil
}

// encodeTags validates tags, and returns the value of s3record.TagsAttributeName.
func encodeTags(tags url.Values) (string, error) {
	if len(tags) > maxTagCount {
		return "", newError(codeInvalidTag, "the object has %d tags, limit %d", len(tags), maxTagCount)
	}
	isRefused := func(character rune) bool { return !unicode.IsGraphic(character) }
	for key, values := range tags {
		switch text := key + " " + values[0]; {
		case key == "" || utf8.RuneCountInString(key) > maxTagKeyLength || strings.HasPrefix(key, "aws:"):
			return "", newError(codeInvalidTag, "tag key %.140q must have 1 to %d characters, and not start with aws:", key, maxTagKeyLength)
		case len(values) > 1:
			return "", newError(codeInvalidTag, "tag %q has %d values, expected one", key, len(values))
		case utf8.RuneCountInString(values[0]) > maxTagValueLength:
			return "", newError(codeInvalidTag, "the value of tag %q exceeds %d characters", key, maxTagValueLength)
		case !utf8.ValidString(text) || strings.ContainsFunc(text, isRefused):
			return "", newError(codeInvalidTag, "tag %q with the value %q is not printable UTF-8", key, values[0])
		}
	}
	return tags.Encode(), nil
}

// decodeTags returns the tags among attributes.
func decodeTags(attributes []clientcore.ExtendedAttribute) url.Values {
	index := slices.IndexFunc(attributes, isTagsAttribute)
	if index < 0 {
		return nil
	}
	tags, _ := url.ParseQuery(attributes[index].Value) // The Go client can store any value. The valid pairs remain.
	return tags
}

func isTagsAttribute(attribute clientcore.ExtendedAttribute) bool {
	return attribute.Name == s3record.TagsAttributeName
}

// replaceTags returns metadata with the encoded tags instead of its own.
func replaceTags(metadata []clientcore.ExtendedAttribute, encoded string) []clientcore.ExtendedAttribute {
	metadata = slices.DeleteFunc(slices.Clone(metadata), isTagsAttribute)
	if encoded == "" {
		return metadata
	}
	return append(metadata, clientcore.ExtendedAttribute{Name: s3record.TagsAttributeName, Value: encoded})
}

// checkTagsSupported refuses tags while the previous release may serve, which reports none and drops them from copies and uploads.
func (r *request) checkTagsSupported() error {
	version, err := r.store.GetClusterVersion(r.Context())
	if err == nil && version < protocol.V6 {
		return object.NewNotFinalizedError("tagging", protocol.V6, version)
	}
	return err
}

// parseTaggingHeader returns the encoded tags of x-amz-tagging.
func (r *request) parseTaggingHeader() (string, error) {
	text := r.Header.Get(taggingHeader)
	if text == "" {
		return "", nil
	}
	if err := r.checkTagsSupported(); err != nil {
		return "", err
	}
	tags, err := url.ParseQuery(text)
	if err != nil {
		return "", newError(codeInvalidArgument, "x-amz-tagging is no URL query: %v", err)
	}
	return encodeTags(tags)
}

// selectCopyTags returns metadata with the tags that x-amz-tagging-directive selects.
func (r *request) selectCopyTags(metadata []clientcore.ExtendedAttribute, source *clientcore.Info) ([]clientcore.ExtendedAttribute, error) {
	encoded, err := r.parseTaggingHeader()
	if r.Header.Get(taggingDirectiveHeader) != "REPLACE" {
		if encoded != "" {
			return nil, newError(codeInvalidArgument, "x-amz-tagging in a copy needs x-amz-tagging-directive: REPLACE")
		}
		encoded, _ = source.GetExtended(s3record.TagsAttributeName)
	}
	return replaceTags(metadata, encoded), err
}

func (r *request) getObjectTagging() error {
	stored, err := r.readObject(r.bucket, r.key, clientcore.ReadRequest{})
	if err != nil {
		return err
	}
	tags, result := decodeTags(stored.Extended), struct{ TagSet tagSet }{}
	for _, key := range slices.Sorted(maps.Keys(tags)) {
		result.TagSet.Tag = append(result.TagSet.Tag, tag{key, tags.Get(key)})
	}
	return r.writeResult("Tagging", result)
}

func (r *request) putObjectTagging() error {
	var document tagging
	if err := r.readXML(&document, maxTagCount, true); err != nil {
		return err
	}
	tags, err := document.getValues()
	if err != nil {
		return err
	}
	return r.commitTags(tags, http.StatusOK)
}

func (r *request) deleteObjectTagging() error { return r.commitTags(nil, http.StatusNoContent) }

func (r *request) commitTags(tags url.Values, status int) error {
	encoded, err := encodeTags(tags)
	if err == nil {
		err = r.checkTagsSupported()
	}
	if err != nil {
		return err
	}
	err = r.applyOnce(func() error {
		stored, err := r.readObject(r.bucket, r.key, clientcore.ReadRequest{})
		if err == nil {
			_, err = r.commitWithReceipt(s3record.NewTagsTransaction(stored.Key, &stored.Info, encoded, time.Now().UnixNano()))
		}
		return err
	})
	if err == nil {
		r.writeHeader(status)
	}
	return err
}
