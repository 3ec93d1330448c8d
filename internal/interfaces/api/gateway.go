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
	"github.com/permanode-mesh/pmesh/internal/interfaces/web"
)

const (
	readHeaderTimeout = time.Minute
	// shutdownTimeout is how long running requests may continue after the server has stopped listening.
	shutdownTimeout = 2 * time.Second
)

// gateway serves the page's files, authorizes every other request and passes it to its route.
type gateway struct {
	logger      *slog.Logger
	tokenDigest [sha256.Size]byte
	authority   *web.Authority
	routes      []route
	// stopping is closed when the shutdown starts, which ends the event streams.
	stopping <-chan struct{}
}

func newGateway(token string, logger *slog.Logger) gateway {
	return gateway{logger: logger, tokenDigest: sha256.Sum256([]byte(token)), authority: web.NewAuthority(token, time.Now)}
}

// serveRequests closes listener when ctx ends, and returns after the last handler has.
func (g *gateway) serveRequests(ctx context.Context, listener net.Listener) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	g.stopping = ctx.Done()
	requestContext, cancelRequests := context.WithCancel(context.Background())
	var goroutines sync.WaitGroup
	httpServer := &http.Server{
		Handler:           g,
		ReadHeaderTimeout: readHeaderTimeout,
		ErrorLog:          slog.NewLogLogger(g.logger.Handler(), slog.LevelWarn),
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
	return serveErr
}

// ServeHTTP implements http.Handler. Unlike http.ServeMux it never cleans a path or redirects, because either
// would apply a request to another file than the one that it names.
func (g *gateway) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	call := &call{ctx: request.Context(), request: request, writer: writer, status: http.StatusOK}
	setSecurityHeaders(writer.Header())
	if web.ServeAsset(writer, request) {
		return
	}
	err := g.authorizeRequest(request)
	if err == nil {
		err = g.dispatchCall(call)
	}
	if err == nil {
		return
	}
	if call.ctx.Err() == nil && (call.hasStarted || errcode.Classify(err) == errcode.Internal) {
		g.logger.Warn("API request failed", "method", request.Method, "path", request.URL.Path, "error", err)
	}
	if call.hasStarted {
		_ = http.NewResponseController(writer).Flush()
		panic(http.ErrAbortHandler) // Closes the connection without the end of the body.
	}
	call.writeError(err)
}
