package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/peer"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
)

const (
	// claimsPerFile is one claim that creates an empty file, and others that tag it.
	claimsPerFile = 10
	// claimInterval is the time between the timestamps of the common claims.
	claimInterval  = 20 * time.Millisecond
	claimBatchSize = 250
	tagWriterCount = 16
)

// claimGrowth adds signed claims to the directories of the stopped peers, since a request for each
// claim would take hours. They pass through the store and the fold like any other.
type claimGrowth struct {
	*growingPair
	firstTimestamp time.Time
	// commonCount counts the claims that were added to both peers.
	commonCount int
}

func measureClaimGrowth(ctx context.Context, t *Trial) error {
	pair, err := startGrowingPair(ctx, t, 0)
	if err != nil {
		return err
	}
	g := &claimGrowth{growingPair: pair, firstTimestamp: time.Now().AddDate(0, -1, 0)}
	for _, nominalCount := range []int{100_000, 1_000_000, 10_000_000} {
		claimCount := t.ScaleCount(nominalCount/claimBatchSize, g.commonCount/claimBatchSize+1) * claimBatchSize
		grow := func(ctx context.Context) error { return g.growProject(ctx, claimCount) }
		if err := g.measureSize(ctx, claimCount, "claims", grow, g.measureExchanges, g.measureRestarts); err != nil {
			return err
		}
	}
	return nil
}

// editDirectories stops both processes, opens their peers in this process for edit, and starts them
// again. The receiver stays paused.
func (g *claimGrowth) editDirectories(ctx context.Context, edit func(project claim.ProjectID, sender, receiver *peer.Peer) error) error {
	if err := errors.Join(setPaused(ctx, g.receiver, true), g.updatePeakRSS(), g.sender.Stop(), g.receiver.Stop()); err != nil {
		return err
	}
	err := runWithOpenPeer(g.sender, func(sender *peer.Peer) error {
		project, err := sender.ResolveProject(ctx, projectName)
		if err != nil {
			return err
		}
		return runWithOpenPeer(g.receiver, func(receiver *peer.Peer) error { return edit(project, sender, receiver) })
	})
	return errors.Join(err, g.sender.Start(ctx), g.receiver.Start(ctx))
}

func (g *claimGrowth) growProject(ctx context.Context, claimCount int) error {
	var firstIndexes []int
	for ; g.commonCount < claimCount; g.commonCount += claimBatchSize {
		firstIndexes = append(firstIndexes, g.commonCount)
	}
	return g.editDirectories(ctx, func(project claim.ProjectID, sender, receiver *peer.Peer) error {
		return launcher.RunParallel(ctx, firstIndexes, func(ctx context.Context, firstIndex int) error {
			bodies := make([]claim.Body, claimBatchSize)
			for offset := range bodies {
				if index := firstIndex + offset; index%claimsPerFile == 0 {
					bodies[offset] = g.buildCreation(project, index)
				} else {
					bodies[offset] = g.buildTagging(project, index, "take-"+strconv.Itoa(index%claimsPerFile))
				}
			}
			claims, err := sender.Replica().CommitLocal(ctx, bodies...)
			if err != nil {
				return err
			}
			return receiver.Replica().ImportClaims(ctx, claims)
		})
	})
}

// formatFileName returns the name of the file that the common claim at claimIndex changes.
func formatFileName(claimIndex int) string { return fmt.Sprintf("clip-%08d", claimIndex/claimsPerFile) }

func deriveFileNonce(claimIndex int) (nonce claim.Nonce) {
	copy(nonce[:], formatFileName(claimIndex))
	return nonce
}

func (g *claimGrowth) buildBody(project claim.ProjectID, claimIndex int, operations ...claim.Operation) claim.Body {
	for index := range operations {
		operations[index].Permanode = claim.ComputePermanodeRef(deriveFileNonce(claimIndex))
	}
	return claim.Body{Project: project, Timestamp: g.firstTimestamp.Add(time.Duration(claimIndex) * claimInterval).UnixNano(), Operations: operations}
}

func (g *claimGrowth) buildCreation(project claim.ProjectID, claimIndex int) claim.Body {
	body := g.buildBody(project, claimIndex,
		claim.Operation{Key: claim.KeyLocation, Value: claim.Location{Name: formatFileName(claimIndex)}.Encode()},
		claim.Operation{Key: claim.KeyContent, Value: claim.Content{Root: tree.ComputeChunkRoot(nil)}.Encode()})
	body.Permanodes = []claim.Nonce{deriveFileNonce(claimIndex)}
	return body
}

func (g *claimGrowth) buildTagging(project claim.ProjectID, claimIndex int, tag string) claim.Body {
	return g.buildBody(project, claimIndex, claim.Operation{Key: claim.KeyPrefixTag + claim.Key(tag), Value: []byte{}})
}

func (g *claimGrowth) measureExchanges(ctx context.Context) error {
	for _, difference := range slices.Repeat(listDifferenceCases(g.Trial), repeatCount) {
		if err := g.addDistinctClaims(ctx, difference.count/2); err != nil {
			return err
		}
		if err := g.measureExchange(ctx, difference); err != nil {
			return err
		}
	}
	return nil
}

// addDistinctClaims gives each peer claims of its own, whose timestamps are scattered over the whole history.
func (g *claimGrowth) addDistinctClaims(ctx context.Context, countPerPeer int) error {
	return g.editDirectories(ctx, func(project claim.ProjectID, sender, receiver *peer.Peer) error {
		return launcher.RunParallel(ctx, []*peer.Peer{sender, receiver}, func(ctx context.Context, author *peer.Peer) error {
			bodies := make([]claim.Body, countPerPeer)
			for index := range bodies {
				bodies[index] = g.buildTagging(project, rand.IntN(g.commonCount), "selected")
			}
			_, err := author.Replica().CommitLocal(ctx, bodies...)
			return err
		})
	})
}

// measureExchange resumes the receiver. The time includes opening the link, and sending, verifying and
// folding the missing claims. The bytes are those of all exchanges on the new link, the catalog's too.
func (g *claimGrowth) measureExchange(ctx context.Context, difference differenceCase) error {
	_, senderErr := g.sender.Client().GetProject(ctx, projectName) // This caches the fingerprints.
	before, receiverErr := g.receiver.Client().GetProject(ctx, projectName)
	start := time.Now()
	if err := errors.Join(senderErr, receiverErr, setPaused(ctx, g.receiver, false)); err != nil {
		return err
	}
	var after apitype.Project
	err := pollUntil(ctx, func() (bool, error) {
		other, senderErr := g.sender.Client().GetProject(ctx, projectName)
		after, receiverErr = g.receiver.Client().GetProject(ctx, projectName)
		return after.State == apitype.StateSynced && other == after, errors.Join(senderErr, receiverErr)
	})
	elapsed := time.Since(start)
	if expected := before.ClaimCount + int64(difference.count/2); err == nil && after.ClaimCount != expected {
		return fmt.Errorf("both peers have %d claims after the exchange, expected %d", after.ClaimCount, expected)
	}
	status, statusErr := g.receiver.Client().GetStatus(ctx)
	g.recordExchange(fmt.Sprintf("new link with %d differences", difference.count), differenceCase{}, status.ReconcileBytes, elapsed)
	return errors.Join(err, statusErr)
}

func (g *claimGrowth) measureRestarts(ctx context.Context) error {
	tag := "restart-" + strconv.Itoa(g.commonCount)
	var lastTagged atomic.Int64
	addTag := func(ctx context.Context, _ struct{}) error {
		claimIndex := rand.IntN(g.commonCount)
		_, err := g.sender.Client().UpdateMetadata(ctx, projectName+"/"+formatFileName(claimIndex), apitype.MetadataUpdate{AddTags: []string{tag}})
		if err == nil {
			lastTagged.Store(int64(claimIndex))
		}
		return err
	}
	write := func(ctx context.Context) error {
		return launcher.RunParallel(ctx, make([]struct{}, tagWriterCount), addTag)
	}
	if err := write(ctx); err != nil {
		return err
	}
	return g.measureCrashes(ctx, write, func(ctx context.Context, restarted *launcher.Peer) error {
		entry, err := restarted.Client().GetEntry(ctx, projectName+"/"+formatFileName(int(lastTagged.Load())), client.ListOptions{})
		if err == nil && (!slices.Contains(entry.Tags, tag) || len(entry.Tags) < claimsPerFile) {
			err = fmt.Errorf("%s on %s has the tags %q, expected %q and at least %d others", entry.Name, restarted.Name, entry.Tags, tag, claimsPerFile-1)
		}
		return err
	})
}
