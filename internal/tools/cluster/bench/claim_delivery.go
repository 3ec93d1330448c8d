package bench

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/config"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/peer"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
)

// claimShape is a set of claims on one directory that a peer receives in random order.
type claimShape struct {
	name, description string
	claimCount        int
	addClaim          func(*claimGenerator)
	// isMerged makes every author create the directory.
	isMerged bool
}

func listClaimBenchmarks() (benchmarks []Benchmark) {
	for _, shape := range []claimShape{
		{"claims", "50,000 shuffled claims on one directory", 50_000, (*claimGenerator).addMixedClaim, false},
		{"claims-one-file", "50,000 on one file", 50_000, (*claimGenerator).addOneFileClaim, false},
		{"claims-one-tag", "50,000 on one tag", 50_000, (*claimGenerator).addOneTagClaim, false},
		{"claims-heads", "50,000 on a file with 300 concurrent heads", 50_000, (*claimGenerator).addConcurrentClaim, false},
		{"claims-merged", "50,000 on a directory that 300 devices each created", 50_000, (*claimGenerator).addMixedClaim, true},
		{"claims-500000", "500,000 on one directory", 500_000, (*claimGenerator).addMixedClaim, false},
	} {
		benchmarks = append(benchmarks, Benchmark{Name: shape.name, Targets: []string{"T10"}, Description: shape.description, Pmesh: shape.measureDelivery})
	}
	return benchmarks
}

// measureDelivery uses a sender and two receivers. One receiver gets the first 1,000 claims, the middle
// and the last 1,000 separately. The other then gets all claims at once, while it serves reads.
func (s claimShape) measureDelivery(ctx context.Context, t *Trial) error {
	peers, err := t.StartKeepers(ctx, 3, 0)
	if err != nil {
		return err
	}
	sender, stagedReceiver, receiver := peers[0], peers[1], peers[2]
	generator, err := s.createDirectory(ctx, t, peers)
	if err != nil {
		return err
	}
	initialCount := len(generator.claims)
	for range t.ScaleCount(s.claimCount, 100) {
		s.addClaim(generator)
	}
	claims := generator.claims[initialCount:]
	generator.random.Shuffle(len(claims), func(i, j int) { claims[i], claims[j] = claims[j], claims[i] })

	edgeCount := t.ScaleCount(1000, 1)
	var stageSeconds [3]float64
	for index, stage := range [][]*claim.Claim{claims[:edgeCount], claims[edgeCount : len(claims)-edgeCount], claims[len(claims)-edgeCount:]} {
		if err := generator.importClaims(ctx, sender, stage); err != nil {
			return err
		}
		if stageSeconds[index], err = deliverClaims(ctx, sender, stagedReceiver); err != nil {
			return err
		}
	}
	stagedReceiver.Kill()
	if err := t.flushFileSystem(); err != nil {
		return err
	}
	t.StartProfiles(ctx, sender, receiver)
	stopReads := startDirectoryReads(ctx, t, receiver)
	seconds, err := deliverClaims(ctx, sender, receiver)
	readP99MS, readErr := stopReads()
	if err := errors.Join(err, readErr, t.profiles.Wait()); err != nil {
		return err
	}
	t.RecordValue(Metric{"T10", s.description, "s", fmt.Sprintf("%d s", s.claimCount/25_000), ""}, seconds)
	t.RecordValue(Metric{"T10", "`" + s.name + "`: last 1,000 over first 1,000", "", "1.5", ""}, stageSeconds[2]/stageSeconds[0])
	t.RecordValue(Metric{"T10", "`" + s.name + "`: stat or page meanwhile, p99", "ms", "5 ms", ""}, readP99MS)
	return generator.verifyDirectory(ctx, receiver)
}

// createDirectory admits the authors and gives all peers the initial claims. It leaves all peers but the first paused.
func (s claimShape) createDirectory(ctx context.Context, t *Trial, peers []*launcher.Peer) (*claimGenerator, error) {
	project, keys, err := admitAuthors(ctx, t, peers[0], t.ScaleCount(300, 3))
	if err != nil {
		return nil, err
	}
	directoryCount := 1
	if s.isMerged {
		directoryCount = len(keys)
	}
	generator := newClaimGenerator(project, keys, directoryCount, uint64(t.Round))
	if err := generator.importClaims(ctx, peers[0], generator.claims); err != nil {
		return nil, err
	}
	err = errors.Join(launcher.WaitForCatalog(ctx, peers...), launcher.WaitForProject(ctx, projectName, peers...))
	for _, receiver := range peers[1:] {
		err = errors.Join(err, setPaused(ctx, receiver, true))
	}
	return generator, err
}

// admitAuthors admits devices that never run, and returns their keys and the id of the project projectName.
func admitAuthors(ctx context.Context, t *Trial, issuer *launcher.Peer, authorCount int) (project claim.ProjectID, keys []ed25519.PrivateKey, err error) {
	invite, err := issuer.Client().CreateInvite(ctx, apitype.InviteRequest{Uses: authorCount})
	if err != nil {
		return project, nil, err
	}
	keys = make([]ed25519.PrivateKey, authorCount)
	err = launcher.RunParallel(ctx, launcher.NewPeerSpecs(authorCount), func(ctx context.Context, author launcher.PeerSpec) error {
		name := fmt.Sprintf("author-%d", author.Index)
		directory := filepath.Join(t.Directory, name)
		joined, err := peer.Join(ctx, peer.JoinOptions{Directory: directory, Invite: invite.Invite, DeviceName: name, Config: config.NewDefault()})
		if err != nil {
			return err
		}
		if author.Index == 0 {
			project = claim.ComputeProjectID(joined.MeshID, projectName)
		}
		keys[author.Index], err = peer.ReadKey(filepath.Join(directory, "device.key"))
		return err
	})
	return project, keys, err
}

// importClaims restarts holder with claims and their content in its store. The API cannot do that,
// because it takes no claims of other authors, so the directory is opened in this process meanwhile.
func (g *claimGenerator) importClaims(ctx context.Context, holder *launcher.Peer, claims []*claim.Claim) error {
	if err := errors.Join(g.err, holder.Stop()); err != nil {
		return err
	}
	err := runWithOpenPeer(holder, func(opened *peer.Peer) error {
		for group := range slices.Chunk(claims, 4096) {
			if err := g.importGroup(ctx, opened, group); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	return holder.Start(ctx)
}

func (g *claimGenerator) importGroup(ctx context.Context, holder *peer.Peer, claims []*claim.Claim) error {
	writer := holder.Content().NewWriter(g.project)
	defer writer.Close()
	for _, signed := range claims {
		for _, reference := range signed.ListReferences() {
			if _, err := writer.WriteFile(ctx, bytes.NewReader(g.contents[reference.Root.Ref])); err != nil {
				return err
			}
		}
	}
	if err := writer.Flush(ctx); err != nil {
		return err
	}
	return holder.Replica().ImportClaims(ctx, claims)
}

// deliverClaims resumes the paused receiver until it has all claims and content of sender, and
// returns the seconds that took, including the connection and the reconciliation.
func deliverClaims(ctx context.Context, sender, receiver *launcher.Peer) (float64, error) {
	expected, err := sender.Client().GetProject(ctx, projectName)
	if err != nil {
		return 0, err
	}
	start := time.Now()
	if err := setPaused(ctx, receiver, false); err != nil {
		return 0, err
	}
	if err := waitForBlobs(ctx, sender, receiver); err != nil {
		return 0, err
	}
	elapsed := time.Since(start)
	actual, err := receiver.Client().GetProject(ctx, projectName)
	if err == nil && actual.ClaimFingerprint != expected.ClaimFingerprint {
		err = fmt.Errorf("%s has all blobs but claim fingerprint %s, expected %s", receiver.Name, actual.ClaimFingerprint, expected.ClaimFingerprint)
	}
	return elapsed.Seconds(), errors.Join(err, waitForReplica(ctx, sender, receiver), setPaused(ctx, receiver, true))
}

// runWithOpenPeer opens the directory of stopped in this process while job runs.
func runWithOpenPeer(stopped *launcher.Peer, job func(*peer.Peer) error) error {
	opened, err := peer.Open(peer.Options{Directory: stopped.Directory})
	if err != nil {
		return err
	}
	return errors.Join(job(opened), opened.Close())
}
