package security

import (
	"encoding/pem"
	"strings"
)

// revokedBlockType is a PEM block of a bundle that lists the serials of revoked
// certificates. A client cannot ask the cluster for them, because the node
// that answers may be the revoked one. Other programs skip the block.
const revokedBlockType = "TIERSTORE REVOKED SERIALS"

// EmbedRevokedSerials returns bundle with serials as its list of revoked certificates.
func EmbedRevokedSerials(bundle []byte, serials []string) (updated []byte) {
	for block, rest := pem.Decode(bundle); block != nil; block, rest = pem.Decode(rest) {
		if block.Type != revokedBlockType {
			updated = append(updated, pem.EncodeToMemory(block)...)
		}
	}
	if len(serials) == 0 {
		return updated
	}
	return append(updated, pem.EncodeToMemory(&pem.Block{Type: revokedBlockType, Bytes: []byte(strings.Join(serials, "\n"))})...)
}

func parseRevokedSerials(bundle []byte) (serials []string) {
	for block, rest := pem.Decode(bundle); block != nil; block, rest = pem.Decode(rest) {
		if block.Type == revokedBlockType {
			serials = append(serials, strings.Fields(string(block.Bytes))...)
		}
	}
	return serials
}

func buildSet(serials []string) map[string]bool {
	set := make(map[string]bool, len(serials))
	for _, serial := range serials {
		set[serial] = true
	}
	return set
}
