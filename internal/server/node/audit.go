package node

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"

	"github.com/prometheus/client_golang/prometheus"

	"tierstore.example/tierstore/internal/base/audit"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/security"
	"tierstore.example/tierstore/internal/rpc/transport"
)

// auditActions names the methods that a client can be refused or that administer the cluster.
var auditActions = map[transport.Method]string{
	0:                                         "connect",
	transport.MethodClientRead:                "read",
	transport.MethodClientReadValue:           "read blocks",
	transport.MethodClientReadLayout:          "read layout",
	transport.MethodClientList:                "list",
	transport.MethodClientCommit:              "commit",
	transport.MethodClientUpload:              "upload",
	transport.MethodClientAcquireAdvisoryLock: "acquire advisory lock",
	transport.MethodClientLocate:              "locate",
	transport.MethodClientScan:                "scan",
	transport.MethodClientDirectoryTimes:      "read directory times",
	transport.MethodClientFindFile:            "find file",
	transport.MethodClientReadEvents:          "watch",
	transport.MethodClientPin:                 "pin snapshot",
	transport.MethodClientLoadHomes:           "warmup",
	transport.MethodStorageCheck:              "fsck",
	transport.MethodAdminCheckReady:           "check readiness",
	transport.MethodAdminGetNodeStatus:        "get node status",
	transport.MethodAdminGetClusterStatus:     "get cluster status",
	transport.MethodAdminClearCaches:          "clear caches",
	transport.MethodAdminMeasureRoundTrip:     "measure round trip",
	transport.MethodAdminSetDraining:          "set draining",
	transport.MethodAdminRemoveNode:           "remove node",
	transport.MethodAdminRevoke:               "revoke certificates",
	transport.MethodAdminFinalizeUpgrade:      "finalize upgrade",
	transport.MethodAdminBootstrap:            "bootstrap",
}

func (n *Node) openAuditLog() error {
	directory := filepath.Join(n.config.DataDirectory, "audit")
	if parent := n.config.Audit.Directory; parent != "" {
		if _, err := os.Stat(parent); err != nil {
			return fmt.Errorf("audit.directory must exist: %w", err)
		}
		directory = filepath.Join(parent, n.self.Name)
	}
	n.audit = audit.Open(n.config.Audit, directory, n.self.Name, n.logger)
	n.addCloser(n.audit.Close)
	for category := range audit.CategoryCount {
		n.registry.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts{
			Name: "tierstore_audit_lost_records_total", Help: "Records that the audit log has dropped, and counted in a record of the action lost.",
			ConstLabels: prometheus.Labels{"category": category.String()},
		}, func() float64 { return float64(n.audit.GetLostCount(category)) }))
	}
	return nil
}

func newAuditCaller(credential *security.Credential, remoteHost string) audit.Caller {
	if credential == nil {
		return audit.Caller{Remote: remoteHost}
	}
	return audit.Caller{Credential: credential.Name, CredentialID: credential.Serial, Remote: remoteHost}
}

func (n *Node) auditCall(event transport.AuditEvent) {
	category := audit.Administration
	switch {
	case event.Input == nil:
		category = audit.Refusals
	// The first changes nothing, and the command repeats the second while it waits for the nodes.
	case event.Method == transport.MethodAdminMeasureRoundTrip || event.Method == transport.MethodAdminBootstrap && errors.Is(event.Err, object.ErrUnavailable):
		return
	}
	action, isNamed := auditActions[event.Method]
	if !isNamed {
		action = fmt.Sprint("method ", event.Method)
	}
	n.audit.Add(category, audit.Record{
		Caller: newAuditCaller(event.Credential, event.RemoteHost), Action: action, Detail: string(event.Input), Result: audit.FormatResult(event.Err),
	})
}

// auditHTTP records request, whose credential may be nil.
func (n *Node) auditHTTP(category audit.Category, request *http.Request, credential *security.Credential, err error) {
	host, _, _ := net.SplitHostPort(request.RemoteAddr)
	n.audit.Add(category, audit.Record{Caller: newAuditCaller(credential, host), Action: "https", Detail: request.URL.Path, Result: audit.FormatResult(err)})
}
