package launcher

import (
	"context"
	"errors"
	"fmt"

	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/network"
)

// Attach returns a cluster of peers that already run, once each of them has answered. Peer i uses
// clients[i]. Such a peer has no process or directory here, and Close leaves it running.
func Attach(ctx context.Context, clients []*client.Client) (*Cluster, error) {
	cluster, err := Start(ctx, Options{})
	if err != nil {
		return nil, err
	}
	for index, api := range clients {
		peer := newPeer(cluster, PeerSpec{Index: index}, network.Endpoint{})
		peer.client = api
		cluster.peers = append(cluster.peers, peer)
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	err = RunParallel(ctx, cluster.peers, func(ctx context.Context, peer *Peer) error {
		if _, err := peer.client.GetStatus(ctx); err != nil {
			return fmt.Errorf("attach to peer %d at %s: %w", peer.Index, peer.client.Address(), err)
		}
		return nil
	})
	if err != nil {
		return nil, errors.Join(err, cluster.Close())
	}
	return cluster, nil
}

// HasProcess reports whether this cluster has started the peer. Lifetime and ProcessID require that.
func (p *Peer) HasProcess() bool { return p.process.Load() != nil }
