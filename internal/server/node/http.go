package node

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/net/netutil"

	"tierstore.example/tierstore/internal/base/audit"
	"tierstore.example/tierstore/internal/rpc/transport"
	"tierstore.example/tierstore/internal/server/admin"
)

const maxHTTPConnections = 256

// startHTTP serves HTTPS. Only the health probes work without a client
// certificate, because orchestrators cannot present one; they reveal one bit.
func (n *Node) startHTTP() error {
	if n.config.HTTPListen == "" {
		return nil
	}
	mux := http.NewServeMux()
	mux.HandleFunc("GET /healthz", func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprintln(writer, "ok") })
	mux.HandleFunc("GET /readyz", func(writer http.ResponseWriter, request *http.Request) {
		if n.checkReady() != nil || n.checkBlocksReady(request.Context()) != nil {
			http.Error(writer, "not ready", http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(writer, "ready")
	})
	mux.Handle("GET /metrics", n.requireAccess(transport.AccessObserver, promhttp.HandlerFor(n.registry, promhttp.HandlerOpts{})))
	mux.Handle("GET /{$}", n.requireAccess(transport.AccessObserver, admin.NewStatusPage(func(ctx context.Context, request admin.StatusRequest) (*admin.ClusterStatus, error) {
		return admin.GetClusterStatus.CallNode(ctx, n.network, n.self.ID, request)
	})))
	for name, handler := range map[string]http.HandlerFunc{"": pprof.Index, "profile": pprof.Profile, "trace": pprof.Trace} {
		mux.Handle("GET /debug/pprof/"+name, n.requireAccess(transport.AccessAdmin, handler))
	}
	listener, err := net.Listen("tcp", n.config.HTTPListen)
	if err != nil {
		return err
	}
	tlsConfig := n.identity.NewServerConfig()
	tlsConfig.ClientAuth, tlsConfig.VerifyConnection = tls.RequestClientCert, nil
	server := &http.Server{
		Handler: mux, ReadHeaderTimeout: 5 * time.Second, IdleTimeout: 2 * time.Minute,
		ErrorLog: slog.NewLogLogger(n.logger.Handler(), slog.LevelDebug),
	}
	go server.Serve(tls.NewListener(netutil.LimitListener(listener, maxHTTPConnections), tlsConfig)) //nolint:errcheck // It returns when the node closes it.
	n.closers = append(n.closers, server.Close)
	return nil
}

// requireAccess verifies the certificate on each request, so that a revocation
// also applies to a connection that is kept alive.
func (n *Node) requireAccess(access transport.Access, handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch credential, err := n.identity.Verify(request.TLS.PeerCertificates, x509.ExtKeyUsageClientAuth); {
		case err != nil:
			n.auditHTTP(audit.Refusals, request, credential, err)
			http.Error(writer, err.Error(), http.StatusUnauthorized)
		case !access.Admits(credential):
			err = fmt.Errorf("credential %q may not read this path", credential.Name)
			n.auditHTTP(audit.Refusals, request, credential, err)
			http.Error(writer, err.Error(), http.StatusForbidden)
		default:
			if access == transport.AccessAdmin {
				n.auditHTTP(audit.Administration, request, credential, nil)
			}
			handler.ServeHTTP(writer, request)
		}
	})
}
