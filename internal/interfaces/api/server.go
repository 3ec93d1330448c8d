// Package api serves the HTTP API of one peer.
package api

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"time"

	"github.com/permanode-mesh/pmesh/internal/interfaces/drive"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder"
	"github.com/permanode-mesh/pmesh/internal/interfaces/thumbnail"
	"github.com/permanode-mesh/pmesh/internal/interfaces/upload"
	"github.com/permanode-mesh/pmesh/internal/model/bundleview"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/peer"
)

// Server answers the API requests of one peer.
type Server struct {
	gateway
	peer    *peer.Peer
	folders *folder.Manager
	// mounter is nil for a peer that starts no mount. mountMutex serializes its changes.
	mounter    Mounter
	mountMutex sync.Mutex
	// bundles is the namespace as users see it, with the members of bundles.
	bundles    *bundleview.View
	token      string
	uploads    *upload.Registry
	drive      *drive.Drive
	thumbnails *thumbnail.Service
	sequences  sequenceTable
	// idleTimeout is that of each contentWaiter.
	idleTimeout time.Duration
	// prefetches has the goroutines of streamRange, which end soon after their request.
	prefetches sync.WaitGroup
}

// Serve answers requests on listener until ctx ends. It closes listener, and returns after the last handler has.
func Serve(ctx context.Context, listener net.Listener, node *peer.Peer, folders *folder.Manager, mounter Mounter, token string, logger *slog.Logger) error {
	return newServer(node, folders, mounter, token, logger).serveListener(ctx, listener)
}

func newServer(node *peer.Peer, folders *folder.Manager, mounter Mounter, token string, logger *slog.Logger) *Server {
	server := &Server{peer: node, folders: folders, mounter: mounter, gateway: newGateway(token, logger), token: token, idleTimeout: namespace.OnDemandTimeout}
	server.bundles = bundleview.New(node.Namespace(), node.Content(), node.Retention())
	server.thumbnails = thumbnail.New(node)
	server.routes = server.listRoutes()
	server.uploads = openUploads(node, logger)
	server.drive = drive.Open(drive.Options{Peer: node, Bundles: server.bundles, FS: node.FS(), Logger: logger})
	return server
}

func (s *Server) serveListener(ctx context.Context, listener net.Listener) error {
	defer s.drive.Close()
	defer s.prefetches.Wait()
	return s.serveRequests(ctx, listener)
}
