package peer

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

const (
	// The queries of a recovery end after recoveryQueryTimeout, or catalogTimeout after the first answer.
	recoveryQueryTimeout    = 8 * time.Second
	maxConcurrentQueryCount = 64
)

// fetchEarlierClaims gets the claims that a recovery with options can keep in force from the devices that would be
// members after it. It reports whether one has answered that knows of this device's revocation, and so has synced since the theft.
func (p *Peer) fetchEarlierClaims(ctx context.Context, recoveryKey ed25519.PrivateKey, options catalog.RecoveryOptions) (bool, error) {
	_, effect, err := p.catalog.BuildRecovery(options, p.Now())
	if err != nil {
		return false, err
	}
	query, err := p.catalog.BuildRecoveryQuery(recoveryKey, options)
	if err != nil {
		return false, err
	}
	queryCtx, cancel := context.WithTimeout(ctx, recoveryQueryTimeout)
	defer cancel()
	var hasAnswer, hasCurrentAnswer atomic.Bool
	var queries sync.WaitGroup
	semaphore := make(chan struct{}, maxConcurrentQueryCount)
	for _, device := range p.listQueryTargets(effect.Devices) {
		if semaphore <- struct{}{}; queryCtx.Err() != nil {
			break
		}
		queries.Go(func() {
			defer func() { <-semaphore }()
			isCurrent, err := p.runRecoveryQuery(queryCtx, device, query, options)
			hasCurrentAnswer.CompareAndSwap(false, isCurrent)
			if err != nil {
				p.logger.Debug("a recovery query failed", "device", device, "error", err)
			} else if !hasAnswer.Swap(true) {
				time.AfterFunc(catalogTimeout, cancel)
			}
		})
	}
	queries.Wait()
	return hasCurrentAnswer.Load(), ctx.Err()
}

// listQueryTargets returns the other members among devices: those on the LAN, then the public ones, then the rest.
func (p *Peer) listQueryTargets(devices []catalog.Device) (targets []claim.DeviceID) {
	lanDevices, priorities := p.transport.ListLANDevices(), map[claim.DeviceID]int{}
	for _, device := range devices {
		switch {
		case device.IsRevoked || device.ID == p.DeviceID():
			continue
		case slices.Contains(lanDevices, device.ID):
			priorities[device.ID] = 2
		case p.transport.IsPublic(device.ID):
			priorities[device.ID] = 1
		}
		targets = append(targets, device.ID)
	}
	rand.Shuffle(len(targets), func(i, j int) { targets[i], targets[j] = targets[j], targets[i] })
	slices.SortStableFunc(targets, func(a, b claim.DeviceID) int { return cmp.Compare(priorities[b], priorities[a]) })
	return targets
}

// runRecoveryQuery applies the answer of device even if the store cannot take it.
func (p *Peer) runRecoveryQuery(ctx context.Context, device claim.DeviceID, query []byte, options catalog.RecoveryOptions) (isCurrent bool, err error) {
	answer, err := p.transport.QueryDevice(ctx, device, query)
	if err != nil {
		return false, err
	}
	decoder := codec.NewDecoder(answer)
	isCurrent = decoder.ReadBool()
	claims, err := p.catalog.VerifyRecoveryAnswer(options, decoder.ReadFixed(decoder.Len()))
	if err != nil {
		return false, err
	}
	p.catalog.Apply(claims)
	p.logFailure("store the answer to a recovery query", p.replica.ImportClaims(p.tasks.Context(), claims))
	return isCurrent, nil
}

func (p *Peer) answerRecoveryQuery(_ context.Context, remote claim.DeviceID, query []byte) ([]byte, error) {
	isCurrent := p.catalog.IsRevoked(remote) && !p.replication.IsCatchingUp(p.catalog.ProjectID())
	claims, err := p.catalog.AnswerRecoveryQuery(remote, query, p.replica.ReadClaim)
	return append(codec.AppendBool(nil, isCurrent), claims...), err
}
