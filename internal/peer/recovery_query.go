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

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

const (
	// The queries of a recovery end after recoveryQueryTimeout, or catalogTimeout after the first answer.
	recoveryQueryTimeout    = 8 * time.Second
	maxConcurrentQueryCount = 64
)

// fetchEarlierClaims gets the claims that a recovery with options can keep in force from the devices that would be
// members after it. It reports whether one of them has answered.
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
	var hasAnswer atomic.Bool
	var queries sync.WaitGroup
	semaphore := make(chan struct{}, maxConcurrentQueryCount)
	for _, device := range p.listQueryTargets(effect.Devices) {
		if semaphore <- struct{}{}; queryCtx.Err() != nil {
			break
		}
		queries.Go(func() {
			defer func() { <-semaphore }()
			if err := p.runRecoveryQuery(queryCtx, device, query, options); err != nil {
				p.logger.Debug("a recovery query failed", "device", device, "error", err)
			} else if !hasAnswer.Swap(true) {
				time.AfterFunc(catalogTimeout, cancel)
			}
		})
	}
	queries.Wait()
	return hasAnswer.Load(), ctx.Err()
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
func (p *Peer) runRecoveryQuery(ctx context.Context, device claim.DeviceID, query []byte, options catalog.RecoveryOptions) error {
	answer, err := p.transport.QueryDevice(ctx, device, query)
	if err != nil {
		return err
	}
	claims, err := p.catalog.VerifyRecoveryAnswer(options, answer)
	if err != nil {
		return err
	}
	p.catalog.Apply(claims)
	p.logFailure("store the answer to a recovery query", p.replica.ImportClaims(p.tasks.Context(), claims))
	return nil
}

func (p *Peer) answerRecoveryQuery(_ context.Context, remote claim.DeviceID, query []byte) ([]byte, error) {
	answer, err := p.catalog.AnswerRecoveryQuery(remote, query, p.replica.ReadClaim)
	if err == nil && p.replication.IsCatchingUp(p.catalog.ProjectID()) {
		return nil, errcode.CatchingUp.Errorf("the list of devices may be incomplete")
	}
	return answer, err
}
