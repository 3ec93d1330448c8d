// Package api serves the HTTP API of one peer.
package api

import (
	"context"
	"crypto/sha256"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/interfaces/drive"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder"
	"github.com/permanode-mesh/pmesh/internal/interfaces/upload"
	"github.com/permanode-mesh/pmesh/internal/interfaces/web"
	"github.com/permanode-mesh/pmesh/internal/model/bundleview"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/peer"
)

const (
	readHeaderTimeout = time.Minute
	// shutdownTimeout is how long running requests may continue after the server has stopped listening.
	shutdownTimeout = 2 * time.Second
)

// Server answers the API requests of one peer.
type Server struct {
	peer    *peer.Peer
	folders *folder.Manager
	// bundles is the namespace as users see it, with the members of bundles.
	bundles     *bundleview.View
	logger      *slog.Logger
	token       string
	tokenDigest [sha256.Size]byte
	authority   *web.Authority
	routes      []route
	uploads     *upload.Registry
	drive       *drive.Drive
	sequences   sequenceTable
	// idleTimeout is that of each contentWaiter.
	idleTimeout time.Duration
	// prefetches has the goroutines of streamRange, which end soon after their request.
	prefetches sync.WaitGroup
	// stopping is closed when the shutdown starts, which ends the event streams.
	stopping <-chan struct{}
}

// Serve answers requests on listener until ctx ends. It closes listener, and returns after the last handler has.
func Serve(ctx context.Context, listener net.Listener, node *peer.Peer, folders *folder.Manager, token string, logger *slog.Logger) error {
	return newServer(node, folders, token, logger).serveListener(ctx, listener)
}

func newServer(node *peer.Peer, folders *folder.Manager, token string, logger *slog.Logger) *Server {
	server := &Server{peer: node, folders: folders, logger: logger, token: token, tokenDigest: sha256.Sum256([]byte(token)), idleTimeout: namespace.OnDemandTimeout}
	server.authority = web.NewAuthority(token, time.Now)
	server.bundles = bundleview.New(node.Namespace(), node.Content(), node.Retention())
	server.routes = server.listRoutes()
	server.uploads = openUploads(node, logger)
	server.drive = drive.Open(drive.Options{Peer: node, Bundles: server.bundles, FS: node.FS(), Logger: logger})
	return server
}

func (s *Server) serveListener(ctx context.Context, listener net.Listener) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer s.drive.Close()
	s.stopping = ctx.Done()
	requestContext, cancelRequests := context.WithCancel(context.Background())
	var goroutines sync.WaitGroup
	httpServer := &http.Server{
		Handler:           s,
		ReadHeaderTimeout: readHeaderTimeout,
		ErrorLog:          slog.NewLogLogger(s.logger.Handler(), slog.LevelWarn),
		BaseContext:       func(net.Listener) context.Context { return requestContext },
		ConnState: func(_ net.Conn, state http.ConnState) {
			switch state {
			case http.StateNew:
				goroutines.Add(1)
			case http.StateClosed, http.StateHijacked:
				goroutines.Done()
			}
		},
	}
	var serveErr error
	goroutines.Go(func() {
		defer cancel()
		if err := httpServer.Serve(listener); ctx.Err() == nil {
			serveErr = err
		}
	})
	<-ctx.Done()
	shutdownContext, cancelShutdown := context.WithTimeout(requestContext, shutdownTimeout)
	defer cancelShutdown()
	if httpServer.Shutdown(shutdownContext) != nil {
		httpServer.Close()
	}
	cancelRequests()
	goroutines.Wait()
	s.prefetches.Wait()
	return serveErr
}

// ServeHTTP implements http.Handler. Unlike http.ServeMux it never cleans a path or redirects, because either
// would apply a request to another file than the one that it names.
func (s *Server) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	call := &call{ctx: request.Context(), request: request, writer: writer, status: http.StatusOK}
	setSecurityHeaders(writer.Header())
	if web.ServeAsset(writer, request) {
		return
	}
	err := s.authorizeRequest(request)
	if err == nil {
		err = s.dispatchCall(call)
	}
	if err == nil {
		return
	}
	if call.ctx.Err() == nil && (call.hasStarted || errcode.Classify(err) == errcode.Internal) {
		s.logger.Warn("API request failed", "method", request.Method, "path", request.URL.Path, "error", err)
	}
	if call.hasStarted {
		_ = http.NewResponseController(writer).Flush()
		panic(http.ErrAbortHandler) // Closes the connection without the end of the body.
	}
	call.writeError(err)
}
