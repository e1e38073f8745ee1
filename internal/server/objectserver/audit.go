package objectserver

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"tierstore.example/tierstore/internal/base/audit"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/clientwire"
)

// Package s3 keeps its access keys, and the state of uploads and retries, under these.
const s3Prefix, s3AccessKeyPrefix = adminPrefix + "s3/", adminPrefix + "s3/access-keys/"

var mutationActions = map[object.MutationKind]string{
	object.Put: "put", object.Delete: "delete", object.Patch: "patch", object.Append: "append",
	object.Truncate: "truncate", object.Add: "add", object.SetAttributes: "set attributes",
}

// isAdministrative reports whether a change of key administers the cluster, as that of a snapshot or an S3 access key does.
func isAdministrative(key string) bool {
	return strings.HasPrefix(key, adminPrefix) && (!strings.HasPrefix(key, s3Prefix) || strings.HasPrefix(key, s3AccessKeyPrefix))
}

// withAudit returns a done that first records the mutations of transaction, unless they certainly were not applied.
func (c *commitCall) withAudit(transaction *object.Transaction, done func(object.Outcome, error)) func(object.Outcome, error) {
	log, credential := c.server.config.Audit, c.origin.Credential
	if !log.RecordsChanges() && !(credential.Admin && slices.ContainsFunc(transaction.Mutations, func(mutation object.Mutation) bool { return isAdministrative(mutation.Key) })) {
		return done
	}
	return func(outcome object.Outcome, err error) {
		defer done(outcome, err)
		record := audit.Record{
			Caller:      audit.Caller{Credential: credential.Name, CredentialID: credential.Serial, Remote: c.origin.GetRemoteHost()},
			Transaction: transaction.ID,
		}
		switch {
		case err == nil && outcome.Status == object.StatusApplied:
			record.Result, record.Version = "ok", outcome.Version
		case errors.Is(err, object.ErrUnknownOutcome):
			record.Result = "unknown"
		default:
			return
		}
		for index := range transaction.Mutations {
			mutation := &transaction.Mutations[index]
			record.Action, record.Key, record.Detail = mutationActions[mutation.Kind], mutation.Key, ""
			if isAdministrative(mutation.Key) {
				if policy, isPolicy := mutation.Attributes.GetPolicy(); isPolicy && mutation.Kind == object.Put {
					record.Detail = fmt.Sprintf("prefix=%q duration=%v count=%d", policy.Prefix, policy.Duration, policy.Count)
				}
				log.Add(audit.Administration, record)
			} else if !strings.HasPrefix(mutation.Key, clientwire.ReservedPrefix) || mutation.Key == clientwire.RootKey {
				log.Add(audit.Changes, record)
			}
		}
	}
}
