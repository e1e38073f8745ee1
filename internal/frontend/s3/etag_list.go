package s3

import (
	"regexp"
	"slices"
	"strings"
)

// etagListElement matches the first element of If-Match or If-None-Match (RFC 9110, section 8.8.3) with
// its separator. Its groups are the weakness prefix, a quoted ETag, and an unquoted one, which Amazon accepts.
var etagListElement = regexp.MustCompile(`^(?:(W/)?"([^"\s]*)"|([^"\s,/]+))\s*(?:,[\s,]*|$)`)

// etagList is the value of If-Match or If-None-Match.
type etagList struct {
	strong, weak []string
	// isWildcard says that the list has an unquoted asterisk.
	isWildcard bool
}

// parseETagList returns a list that matches nothing if text is malformed.
func parseETagList(text string) (list etagList, isValid bool) {
	text = strings.TrimLeft(text, " \t,")
	for isValid = text != ""; text != ""; {
		groups := etagListElement.FindStringSubmatch(text)
		switch {
		case groups == nil:
			return etagList{}, false
		case groups[1] != "":
			list.weak = append(list.weak, groups[2])
		case groups[3] == "*":
			list.isWildcard = true
		default:
			list.strong = append(list.strong, groups[2]+groups[3])
		}
		text = text[len(groups[0]):]
	}
	return list, isValid
}

// matchETagStrongly is the comparison of If-Match.
func matchETagStrongly(etags, etag string) bool {
	list, _ := parseETagList(etags)
	return list.isWildcard || slices.Contains(list.strong, etag)
}

// matchETagWeakly is the comparison of If-None-Match.
func matchETagWeakly(etags, etag string) bool {
	list, _ := parseETagList(etags)
	return list.isWildcard || slices.Contains(list.strong, etag) || slices.Contains(list.weak, etag)
}
