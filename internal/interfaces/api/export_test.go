package api

import (
	"context"
	"log/slog"
	"net"
	"time"

	"github.com/permanode-mesh/pmesh/internal/peer"
)

// RouteContract describes one row of the route table.
type RouteContract struct {
	Method, Pattern                  string
	Parameters, RepeatableParameters []string
	ReadsBody, ChecksPreconditions   bool
}

// ListRouteContracts returns every route.
func ListRouteContracts() (contracts []RouteContract) {
	for _, route := range new(Server).listRoutes() {
		h := route.handle
		contracts = append(contracts, RouteContract{route.method, route.pattern, h.parameters, h.repeatableParameters, h.readsBody, h.checksPreconditions})
	}
	return contracts
}

// ServeWithIdleTimeout is Serve without folders, and with another timeout for content that does not arrive.
func ServeWithIdleTimeout(ctx context.Context, listener net.Listener, node *peer.Peer, token string, idleTimeout time.Duration) error {
	server := newServer(node, nil, nil, token, slog.New(slog.DiscardHandler))
	server.idleTimeout = idleTimeout
	return server.serveListener(ctx, listener)
}
