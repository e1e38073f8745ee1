// Package s3 serves the Amazon S3 REST API on top of the client package. A
// bucket is a top-level directory, and an endpoint keeps no state of its own.
package s3

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"runtime/debug"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/maypok86/otter/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/net/netutil"

	"tierstore.example/tierstore/internal/base/admission"
	"tierstore.example/tierstore/internal/base/hotspot"
	"tierstore.example/tierstore/internal/clientcore"
)

// The defaults of Config.
const (
	DefaultMaxRequests  = 1024
	DefaultMaxTransfers = 64
)

const (
	// maxBufferedSize is the largest body that needs no transfer slot.
	maxBufferedSize = 1 << 20
	// transferQueueTimeout bounds the wait for a transfer slot.
	transferQueueTimeout = 2 * time.Second
	// defaultBodyTimeout bounds each read of a request body. It is below the SDKs' timeouts.
	defaultBodyTimeout = 20 * time.Second
	// stallTimeout bounds every other read from and write to an S3 client.
	stallTimeout    = time.Minute
	shutdownTimeout = 5 * time.Second
	// drainTimeout bounds the wait for transfers at a planned stop. The systemd unit allows for it.
	drainTimeout = 10 * time.Minute
	// maxConnections keeps S3 clients from exhausting a node's file descriptors.
	maxConnections = 16384
	maxHeaderBytes = 64 << 10
)

// Server is a running endpoint.
type Server struct {
	store      *clientcore.Client
	settings   Config
	logger     *slog.Logger
	accessKeys *otter.Cache[string, *cachedAccessKey]
	// encodingChecks has the results of hasEncoding.
	encodingChecks *otter.Cache[objectVersion, bool]
	requests       *admission.DelayLimiter
	// transferSlots is a semaphore.
	transferSlots chan struct{}
	// bufferMemory and transferMemory count the bytes of requests without and with a transfer slot.
	bufferMemory, transferMemory *admission.Semaphore
	// headerMemory counts the bytes of headers beyond freeHeaderCost.
	headerMemory *admission.Semaphore
	// suspendedBytes counts the memory of suspended requests, and resumingCount those that wait to continue.
	suspendedBytes, resumingCount atomic.Int64
	maxSuspendedBytes             int64
	suspensionDelay               time.Duration
	requestSeconds                *prometheus.HistogramVec
	hotspots                      atomic.Pointer[hotspot.Tracker]
	httpServer                    *http.Server
	url                           string
	bodyTimeout                   time.Duration
	// tasksCtx ends with Close.
	tasksCtx  context.Context
	stopTasks context.CancelFunc
	tasks     sync.WaitGroup
}

// Start listens and serves until Close. store needs a node's or an
// administrator's credential, and registerer may be nil.
func Start(store *clientcore.Client, settings Config, logger *slog.Logger, registerer prometheus.Registerer) (*Server, error) {
	if settings.MaxRequests < 0 || settings.MaxTransfers < 0 || settings.UploadLifetime < 0 {
		return nil, fmt.Errorf("start S3 endpoint: max_requests=%d, max_transfers=%d and upload_lifetime=%v must not be negative: %w",
			settings.MaxRequests, settings.MaxTransfers, settings.UploadLifetime, clientcore.ErrInvalid)
	}
	listener, scheme, err := openListener(settings)
	if err != nil {
		return nil, fmt.Errorf("start S3 endpoint on %q: %w", settings.Listen, err)
	}
	maxRequests := cmp.Or(settings.MaxRequests, DefaultMaxRequests)
	s := &Server{
		store: store, settings: settings, logger: logger, url: scheme + "://" + listener.Addr().String(),
		bodyTimeout:     defaultBodyTimeout,
		suspensionDelay: defaultSuspensionDelay,
		accessKeys:      otter.Must(&otter.Options[string, *cachedAccessKey]{MaximumSize: maxCachedAccessKeys}),
		encodingChecks:  otter.Must(&otter.Options[objectVersion, bool]{MaximumSize: maxCachedEncodingChecks}),
		requests:        newRequestLimiter(int64(maxRequests)),
		transferSlots:   make(chan struct{}, cmp.Or(settings.MaxTransfers, DefaultMaxTransfers)),
		requestSeconds: promauto.With(registerer).NewHistogramVec(prometheus.HistogramOpts{
			Name: "tierstore_s3_request_seconds", Help: "Duration of S3 requests by operation and HTTP status.",
			Buckets: prometheus.ExponentialBuckets(0.00025, 4, 9),
		}, []string{"operation", "status"}),
	}
	s.setMemoryLimit(debug.SetMemoryLimit(-1))
	s.tasksCtx, s.stopTasks = context.WithCancel(context.Background())
	s.httpServer = &http.Server{
		Handler: http.HandlerFunc(s.serveHTTP), ReadTimeout: stallTimeout, MaxHeaderBytes: maxHeaderBytes,
		ErrorLog: slog.NewLogLogger(logger.Handler(), slog.LevelWarn), ConnContext: addMeteredConnection, ConnState: releaseHeaderMemory,
	}
	listener = meteredListener{netutil.LimitListener(listener, max(maxConnections, 2*maxRequests)), s.headerMemory}
	go func() {
		if err := s.httpServer.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			logger.Error("S3 endpoint stopped", "url", s.url, "error", err)
		}
	}()
	s.tasks.Go(func() { s.runUploadExpiry(s.tasksCtx) })
	s.tasks.Go(func() { s.requests.Run(s.tasksCtx, admission.MeasureSchedulingDelay) })
	return s, nil
}

func openListener(settings Config) (listener net.Listener, scheme string, err error) {
	if _, _, err := net.SplitHostPort(settings.Listen); err != nil {
		return nil, "", fmt.Errorf("listen is %q, expected HOST:PORT: %w", settings.Listen, clientcore.ErrInvalid)
	}
	if settings.TLSCertificateFile == "" && settings.TLSKeyFile == "" {
		listener, err = listenTCP(settings.Listen)
		return listener, "http", err
	}
	// Each handshake reads the files, so that a certificate rotates without a restart.
	loadCertificate := func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		certificate, err := tls.LoadX509KeyPair(settings.TLSCertificateFile, settings.TLSKeyFile)
		return &certificate, err
	}
	if _, err := loadCertificate(nil); err != nil {
		return nil, "", fmt.Errorf("load tls_certificate_file=%q and tls_key_file=%q: %w", settings.TLSCertificateFile, settings.TLSKeyFile, err)
	}
	listener, err = listenTCP(settings.Listen)
	return tls.NewListener(listener, &tls.Config{GetCertificate: loadCertificate}), "https", err
}

// GetURL returns the scheme and address that the server listens on.
func (s *Server) GetURL() string { return s.url }

// Drain refuses new connections, and waits for the requests in progress until ctx or drainTimeout ends.
func (s *Server) Drain(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, drainTimeout)
	defer cancel()
	if err := s.httpServer.Shutdown(ctx); err != nil {
		s.logger.Warn("S3 requests are still in progress", "error", err)
	}
}

// Close waits briefly for requests in progress and closes every connection.
func (s *Server) Close() error {
	s.stopTasks()
	s.tasks.Wait()
	ctx, cancel := context.WithTimeout(context.Background(), shutdownTimeout)
	defer cancel()
	if s.httpServer.Shutdown(ctx) == nil {
		return nil
	}
	return s.httpServer.Close()
}

func (s *Server) serveHTTP(writer http.ResponseWriter, httpRequest *http.Request) {
	startTime := time.Now()
	r := &request{Server: s, writer: writer, operationName: "Unknown"}
	r.Request = httpRequest.WithContext(clientcore.WithRequestAge(httpRequest.Context(), r.getAge))
	body := httpRequest.Body
	var err error
	defer func() {
		r.setBufferedSize(0)
		r.endSuspension()
		if r.uploader != nil {
			r.uploader.Close()
		}
		r.sampleUsage()
		r.auditRequest(err)
		s.requestSeconds.WithLabelValues(r.operationName, strconv.Itoa(r.status)).Observe(time.Since(startTime).Seconds())
		if r.status >= http.StatusInternalServerError && httpRequest.ContentLength != 0 {
			discardBody(writer, body)
		}
	}()
	if r.isFormUpload() {
		r.form, r.formErr = r.readForm()
	}
	r.endHeaderMetering()
	err = r.runAdmitted(startTime, func() error {
		// net/http omits 100 Continue for an empty body. Older versions of botocore then
		// misread the next response on the connection, and wait for their timeout.
		if httpRequest.ContentLength == 0 && strings.EqualFold(httpRequest.Header.Get("Expect"), "100-continue") {
			writer.WriteHeader(http.StatusContinue)
		}
		return r.dispatch(startTime)
	})
	if err != nil {
		r.writeError(err)
	}
}

// discardBody sends the response and then reads what the client still sends, within
// limits. Closing the connection instead would reset it, and a client that is still
// writing would never see the retryable error.
func discardBody(writer http.ResponseWriter, body io.Reader) {
	const maxSize, timeout = 64 << 20, 5 * time.Second
	controller := http.NewResponseController(writer)
	if controller.SetReadDeadline(time.Now().Add(timeout)) == nil && controller.Flush() == nil {
		// After any error the connection is closed.
		_, _ = io.CopyN(io.Discard, body, maxSize)
	}
}
