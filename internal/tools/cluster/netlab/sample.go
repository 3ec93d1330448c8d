package netlab

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/base/config"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
)

const sampleInterval = time.Second

// LinkSample counts the links among the peers that answered at one time.
type LinkSample struct {
	Time         time.Time `json:"time"`
	PeerCount    int       `json:"peer_count"`
	DirectCount  int       `json:"direct_count"`
	RelayedCount int       `json:"relayed_count"`
	// PunchedCount is the part of DirectCount between two peers that accept no connections.
	PunchedCount int `json:"punched_count"`
	// KilledRelayCount counts, since the start, the peers that stopped while they relayed a link.
	KilledRelayCount int `json:"killed_relay_count"`
}

func (s LinkSample) String() string {
	return fmt.Sprintf("links among %d peers: %d direct (%d by hole punching), %d relayed; %d relays were killed while in use",
		s.PeerCount, s.DirectCount, s.PunchedCount, s.RelayedCount, s.KilledRelayCount)
}

// SampleLinks writes a LinkSample of the peers under directory to output each second, as JSON Lines,
// until ctx ends. It returns the last of the samples with the most peers, with the final KilledRelayCount.
func SampleLinks(ctx context.Context, directory string, output io.Writer) (result LinkSample, err error) {
	var killedRelayCount int
	var relays map[string]bool
	for err == nil && timing.Sleep(ctx, sampleInterval) == nil {
		lists, stopped := fetchPeerLists(ctx, directory)
		for _, name := range stopped {
			if relays[name] {
				killedRelayCount++
			}
		}
		sample := LinkSample{Time: time.Now(), PeerCount: len(lists), KilledRelayCount: killedRelayCount}
		if relays = sample.countLinks(lists); sample.PeerCount >= result.PeerCount {
			result = sample
		}
		result.KilledRelayCount = killedRelayCount
		err = json.NewEncoder(output).Encode(sample)
	}
	return result, err
}

// countLinks counts each link at the end with the lower name, and returns the relays in use.
func (s *LinkSample) countLinks(lists map[string]apitype.PeerList) (relays map[string]bool) {
	relays = map[string]bool{}
	for name, list := range lists {
		for _, link := range list.Links {
			switch remote, hasAnswered := lists[link.Name]; {
			case !hasAnswered || name > link.Name:
			case link.Path == apitype.PathRelayed:
				s.RelayedCount++
				relays[link.Relay] = true
			default:
				s.DirectCount++
				if len(list.Relays) > 0 && len(remote.Relays) > 0 {
					s.PunchedCount++
				}
			}
		}
	}
	return relays
}

// fetchPeerLists returns the answers by directory name, which is the device name, and the peers that
// are not running. A paused process is in neither.
func fetchPeerLists(ctx context.Context, directory string) (lists map[string]apitype.PeerList, stopped []string) {
	ctx, cancel := context.WithTimeout(ctx, sampleInterval)
	defer cancel()
	lists = map[string]apitype.PeerList{}
	entries, _ := os.ReadDir(directory)
	var mutex sync.Mutex
	var requests sync.WaitGroup
	for _, entry := range entries {
		api, err := openForwardedClient(filepath.Join(directory, entry.Name()))
		// A directory with an extension is a snapshot, whose peer must not count twice.
		if err != nil || filepath.Ext(entry.Name()) != "" {
			continue
		}
		requests.Go(func() {
			defer api.Close()
			list, err := api.ListPeers(ctx)
			mutex.Lock()
			defer mutex.Unlock()
			if err == nil {
				lists[entry.Name()] = list
			} else if !errors.Is(err, context.DeadlineExceeded) {
				stopped = append(stopped, entry.Name())
			}
		})
	}
	requests.Wait()
	return lists, stopped
}

// openForwardedClient returns a client of the peer in directory. client.Open would refuse the forwarded port.
func openForwardedClient(directory string) (*client.Client, error) {
	token, err := config.ReadToken(directory)
	if err != nil {
		return nil, err
	}
	address, err := config.ReadAPIAddress(directory)
	return client.New(address, token), err
}
