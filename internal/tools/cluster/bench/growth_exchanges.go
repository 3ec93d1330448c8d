package bench

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
)

// shootChunkRate is the number of new chunks in a second of a shoot week.
const shootChunkRate = 3_000

// measureExchanges measures T8 on the content sets. Refs are hashes, so all differences are scattered.
func (g *chunkGrowth) measureExchanges(ctx context.Context) error {
	for range repeatCount {
		for _, difference := range listDifferenceCases(g.Trial) {
			if err := g.measureCachedExchange(ctx, difference); err != nil {
				return err
			}
		}
		if err := g.measureExchangeAfterReplication(ctx); err != nil {
			return err
		}
		if err := g.measureExchangeAfterLocalIngest(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (g *chunkGrowth) measureCachedExchange(ctx context.Context, difference differenceCase) error {
	return g.runAsFollowers(ctx, func() error {
		if err := g.putDistinctChunks(ctx, difference.count/2); err != nil {
			return err
		}
		// This wait reads the fingerprints.
		if err := launcher.WaitForProject(ctx, projectName, g.peers...); err != nil {
			return err
		}
		actual, err := g.compareContent(ctx, fmt.Sprintf("%d differences", difference.count), difference)
		return errors.Join(err, checkDifference(actual, int64(difference.count/2), int64(difference.count/2)))
	})
}

func (g *chunkGrowth) measureExchangeAfterReplication(ctx context.Context) error {
	const countPerPeer = 50
	start := time.Now()
	for second := range g.ScaleCount(60, 1) {
		if err := errors.Join(timing.SleepUntil(ctx, start.Add(time.Duration(second)*time.Second)), g.putChunks(ctx, shootChunkRate)); err != nil {
			return err
		}
	}
	if err := g.waitForReceiver(ctx); err != nil {
		return err
	}
	return g.runAsFollowers(ctx, func() error {
		if err := g.putDistinctChunks(ctx, countPerPeer); err != nil {
			return err
		}
		actual, err := g.compareContent(ctx, "100 differences after a minute's ingest on both peers", differenceCase{})
		return errors.Join(err, checkDifference(actual, countPerPeer, countPerPeer))
	})
}

// measureExchangeAfterLocalIngest writes at full speed, so the fingerprints are stale too.
func (g *chunkGrowth) measureExchangeAfterLocalIngest(ctx context.Context) error {
	return g.runAsFollowers(ctx, func() error {
		if err := g.putChunks(ctx, g.ScaleCount(60*shootChunkRate, 1000)); err != nil {
			return err
		}
		actual, err := g.compareContent(ctx, "a minute's ingest that one peer lacks", differenceCase{})
		larger, senderErr := g.sender.Client().GetProject(ctx, projectName)
		smaller, receiverErr := g.receiver.Client().GetProject(ctx, projectName)
		return errors.Join(err, senderErr, receiverErr, checkDifference(actual, larger.ContentCount-smaller.ContentCount, 0))
	})
}

func (g *chunkGrowth) compareContent(ctx context.Context, name string, goals differenceCase) (apitype.ContentDifference, error) {
	start := time.Now()
	difference, err := g.sender.Client().CompareContent(ctx, projectName, g.receiver.Name)
	g.recordExchange(name, goals, difference.ReconcileBytes, time.Since(start))
	return difference, err
}

func checkDifference(actual apitype.ContentDifference, localOnlyCount, remoteOnlyCount int64) error {
	if actual.LocalOnlyCount != localOnlyCount || actual.RemoteOnlyCount != remoteOnlyCount {
		return fmt.Errorf("the exchange found %d local and %d remote differences, expected %d and %d",
			actual.LocalOnlyCount, actual.RemoteOnlyCount, localOnlyCount, remoteOnlyCount)
	}
	return nil
}

// runAsFollowers runs job while neither peer fetches content. Afterwards their content is equal again.
func (g *chunkGrowth) runAsFollowers(ctx context.Context, job func() error) error {
	if err := g.setMode(ctx, apitype.ModeFollow); err != nil {
		return err
	}
	if err := errors.Join(job(), g.setMode(ctx, apitype.ModeKeep)); err != nil {
		return err
	}
	return launcher.WaitForProject(ctx, projectName, g.peers...)
}

func (g *chunkGrowth) setMode(ctx context.Context, mode apitype.Mode) error {
	for _, peer := range g.peers {
		if err := peer.Subscribe(ctx, apitype.SubscriptionRequest{Projects: []string{projectName}, Mode: mode}); err != nil {
			return err
		}
	}
	return launcher.WaitForCatalog(ctx, g.peers...)
}

// putDistinctChunks saves countPerPeer different files of one chunk on each peer.
func (g *chunkGrowth) putDistinctChunks(ctx context.Context, countPerPeer int) error {
	return launcher.RunParallel(ctx, g.peers, func(ctx context.Context, peer *launcher.Peer) error {
		return putGeneratedTree(ctx, peer, projectName+"/notes/"+cryptorand.Text(), countPerPeer, func(index int) (string, string) {
			return strconv.Itoa(index), cryptorand.Text()
		})
	})
}
