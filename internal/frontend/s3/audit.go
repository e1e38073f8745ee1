package s3

import (
	"net"
	"net/http"

	"tierstore.example/tierstore/internal/base/audit"
)

// auditRequest records a finished request that was refused or may have changed something. The nodes see only the endpoint's credential.
func (r *request) auditRequest(err error) {
	log := r.settings.Audit
	switch {
	case log == nil:
	case r.status == http.StatusForbidden && err != nil:
		r.auditRefusal(r.getAuditKey(), convertError(err))
	// Every other status promises that nothing was applied.
	case r.isWrite() && r.accessKeyID != "" && (r.status < http.StatusBadRequest || r.status == http.StatusInternalServerError):
		category := audit.Changes
		if r.query.Has("lifecycle") {
			category = audit.Administration
		} else if !log.RecordsChanges() {
			return
		}
		record := r.newAuditRecord(r.getAuditKey())
		if record.Result = "ok"; err != nil {
			record.Result = "unknown"
		}
		log.Add(category, record)
	}
}

// auditDeletion records one key of a DeleteObjects request.
func (r *request) auditDeletion(key string) {
	if log := r.settings.Audit; log.RecordsChanges() {
		record := r.newAuditRecord(r.getBucketKey() + unescapeKey(key))
		record.Result = "ok"
		log.Add(audit.Changes, record)
	}
}

func (r *request) getAuditKey() string {
	if r.bucket == "" {
		return ""
	}
	return r.getBucketKey() + r.key
}

func (r *request) newAuditRecord(storeKey string) audit.Record {
	host, _, _ := net.SplitHostPort(r.RemoteAddr)
	record := audit.Record{Caller: audit.Caller{Remote: host}, Action: "s3:" + r.operationName, Key: storeKey}
	if r.accessKeyID != "" {
		record.Credential, record.CredentialID = "s3:"+r.clientName, r.accessKeyID
	}
	return record
}

// auditRefusal omits the query, the headers and the message of refusal, any of which may have a signature.
func (r *request) auditRefusal(storeKey string, refusal *apiError) {
	record := r.newAuditRecord(storeKey)
	record.Result = refusal.code.name
	// A user who swaps the two variables sends the secret as the ID.
	if r.accessKeyID == "" && r.signature != nil && len(r.signature.accessKeyID) == accessKeyIDLength {
		record.Detail = "claimed access key " + r.signature.accessKeyID
	}
	r.settings.Audit.Add(audit.Refusals, record)
}
