package purge_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/content"
	"github.com/permanode-mesh/pmesh/internal/storage/store"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// abortWrite stores content without a claim.
func (d *device) abortWrite(content string) {
	d.t.Helper()
	writer := d.Node.Content().NewWriter(d.getProjectID())
	defer writer.Close()
	_, err := writer.WriteFile(d.t.Context(), strings.NewReader(content))
	testutil.RequireNoError(d.t, errors.Join(err, writer.Flush(d.t.Context())))
}

func TestPurgeErasesAStateOfItsFileThatNeverBecameAVersion(t *testing.T) {
	for name, restarts := range map[string]bool{"Running": false, "Restarted": true} {
		t.Run(name, func(t *testing.T) {
			_, devices := startMesh(t, 1)
			d := devices[0]
			if !restarts {
				d.endDelay()
			}
			d.abortWrite(generateClip(1))
			requireStored(generateClip(1), d)
			d.WriteFile("film/secret", generateClip(2))
			id := d.purgePath("film/secret").ID
			if restarts {
				finishPurge(id, d)
			} else {
				d.waitForState(id, apitype.PurgeDeleted, "")
			}
			requireErased(generateClip(1), d)
		})
	}
}

func TestPurgeErasesOrphansWhileAFileThatWasNeverStoredIsUnavailable(t *testing.T) {
	mesh, devices := startMesh(t, 1)
	author, d, witness := devices[0], mesh.addDevice(apitype.ModeFollow, false), mesh.addDevice(apitype.ModeFollow, false)
	d.abortWrite(generateClip(1)[:60_000])
	author.WriteFile("film/secret", generateClip(1))
	author.WriteFile("film/unrelated", generateClip(2))
	d.Stop()
	id := author.purgePath("film/secret").ID
	syncAll(author, witness)
	author.Stop()
	witness.Stop()
	d.restart()
	_, err := d.Subscribe(t.Context(), apitype.SubscriptionRequest{Projects: []string{"film"}, Mode: apitype.ModeKeep})
	testutil.RequireNoError(t, err)
	witness.restart()
	finishPurge(id, d)
	requireErased(generateClip(1), d)
}

func TestPurgeWaitsForItsSweepUntilTheAuthorOfAnUnavailableFileReturnsOrIsRevoked(t *testing.T) {
	for _, outcome := range []string{"Returns", "ReturnsWiped", "ReturnsAfterATimeout", "IsRevoked"} {
		t.Run(outcome, func(t *testing.T) {
			mesh, devices := startMesh(t, 1)
			d, author, witness := devices[0], mesh.addDevice(apitype.ModeFollow, false), mesh.addDevice(apitype.ModeFollow, false)
			d.abortWrite(generateClip(1)[:60_000])
			d.Stop()
			author.WriteFile("film/secret", generateClip(1))
			author.WriteFile("film/unrelated", generateClip(2))
			waitForEqualClaims(author, witness)
			authorID := author.Node.DeviceID().String()
			author.Stop()
			testutil.RequireNoError(t, os.RemoveAll(filepath.Join(d.Node.Options.Directory, "index")))
			d.endDelay()
			waitForEqualClaims(d, witness)
			id := d.purgePath("film/secret").ID
			d.waitForState(id, apitype.PurgeWaiting, `its author "peer1"`)

			switch outcome {
			case "Returns":
				author.restart()
				d.waitForState(id, apitype.PurgeDeleted, "")
				requireErased(generateClip(1), d)
				return
			case "ReturnsWiped":
				author.Node.WipeStore()
				author.restart()
			case "ReturnsAfterATimeout":
				d.Stop()
				author.Node.WipeStore()
				author.restart()
				author.Node.Transport().HandleCalls("purges/1", func(ctx context.Context, _ claim.DeviceID, _ []byte) ([]byte, error) {
					<-ctx.Done()
					return nil, ctx.Err()
				})
				d.restart()
				d.waitForState(id, apitype.PurgeWaiting, `its author "peer1"`)
				author.restart()
			default:
				_, err := d.RevokeDevice(t.Context(), apitype.RevokeRequest{Device: authorID})
				testutil.RequireNoError(t, err)
			}
			d.waitForState(id, apitype.PurgeDeleted, `"unrelated"`)
		})
	}
}

// damageRoots damages the root nodes of the files at paths, and returns intact records of them.
func (d *device) damageRoots(paths ...string) (nodes []store.Record) {
	d.t.Helper()
	for _, path := range paths {
		entry, err := d.Node.Namespace().GetEntry(d.t.Context(), d.getProjectID(), path)
		node, readErr := d.Node.Store().Read(entry.Content.Root.Ref)
		testutil.RequireNoError(d.t, errors.Join(err, readErr))
		nodes = append(nodes, store.Record{Kind: store.KindContent, Ref: entry.Content.Root.Ref, Data: node})
		d.Node.FlipStoredBit(node, 0)
	}
	_, err := d.Node.Scrubber().Verify(d.t.Context(), time.Millisecond)
	testutil.RequireNoError(d.t, err)
	return nodes
}

func (d *device) requireRepairedBy(node store.Record, root tree.Root) {
	d.t.Helper()
	testutil.RequireNoError(d.t, d.Node.Store().Write(d.t.Context(), store.WriteRequest{PackClass: store.PackClassBulk, Records: []store.Record{node}}))
	testutil.RequireNoError(d.t, d.Node.Content().GetAllTrees().VerifyTree(d.t.Context(), root))
}

func TestPurgeErasesOrphansAndSparesThoseOfADamagedFile(t *testing.T) {
	mesh, devices := startMesh(t, 1)
	d := devices[0]
	d.WriteFile("film/secret", generateClip(1))
	damagedRoot := d.Node.PutFile(mesh.project, "damaged", []byte(generateClip(2))).Content.Root
	nodes := d.damageRoots("secret", "damaged")
	finishPurge(d.purgePath("film/secret").ID, d)
	requireErased(generateClip(1), d)
	d.requireRepairedBy(nodes[1], damagedRoot)
}

func TestPurgeSparesTheChunksThatADamagedFileShares(t *testing.T) {
	mesh, devices := startMesh(t, 1)
	d := devices[0]
	d.WriteFile("film/secret", generateClip(1)+generateClip(2))
	damagedRoot := d.Node.PutFile(mesh.project, "damaged", []byte(generateClip(1)+generateClip(3))).Content.Root
	nodes := d.damageRoots("damaged")
	finishPurge(d.purgePath("film/secret").ID, d)
	requireErased(generateClip(2), d)
	d.requireRepairedBy(nodes[0], damagedRoot)
}

// Without the nodes and the index, nothing tells the chunks of the two files apart.
func TestPurgeErasesOrphansBesideADamagedFileAfterAnIndexRebuild(t *testing.T) {
	mesh, devices := startMesh(t, 1)
	d := devices[0]
	d.WriteFile("film/secret", generateClip(1))
	damagedRoot := d.Node.PutFile(mesh.project, "damaged", []byte(generateClip(2))).Content.Root
	d.WriteFile("film/unrelated", generateClip(3))
	nodes := d.damageRoots("secret", "damaged")
	id, unrelatedID := d.purgePath("film/secret").ID, d.purgePath("film/unrelated").ID
	d.Stop()
	testutil.RequireNoError(t, os.RemoveAll(filepath.Join(d.Node.Options.Directory, "index")))
	d.endDelay()
	d.waitForState(id, apitype.PurgeDeleted, `"damaged"`)
	violation := d.checkErased(generateClip(1))
	d.waitForState(unrelatedID, apitype.PurgeDeleted, "")
	requireErased(generateClip(3), d)

	d.requireRepairedBy(nodes[1], damagedRoot)
	_, err := d.Node.Retention().ReclaimSpace(t.Context(), false)
	testutil.RequireNoError(t, err)
	requireErased(generateClip(1), d)
	testutil.RequireEqual(t, "", d.Node.Purges().ListPurges(mesh.project)[0].Reason)
	testutil.ExpectFailure(t, violation)
}

func TestPurgeFinishesBesideAnUnavailableFileIfTheStoreHasNoOrphans(t *testing.T) {
	mesh, devices := startMesh(t, 1)
	d := devices[0]
	for _, path := range []string{"secret", "unavailable"} {
		entry := d.Node.PutFile(mesh.project, path, []byte(path))
		absent := claim.Content{Root: tree.Root{Ref: blob.ComputeRef([]byte("node of " + path)), Depth: 1, Size: 80_000}}
		operation := claim.Operation{Permanode: entry.Permanode, Key: claim.KeyContent, Value: absent.Encode(), Supersedes: []blob.Ref{entry.Claim}}
		_, err := d.Node.Replica().CommitWithContent(t.Context(), claim.Body{Project: mesh.project, Timestamp: entry.Timestamp + 1, Operations: []claim.Operation{operation}}, nil)
		testutil.RequireNoError(t, err)
	}
	id := d.purgePath("film/secret").ID
	d.Stop()
	testutil.RequireNoError(t, os.RemoveAll(filepath.Join(d.Node.Options.Directory, "index")))
	finishPurge(id, d)
	testutil.RequireEqual(t, "", d.Node.Purges().ListPurges(mesh.project)[0].Reason)
}

func (d *device) checkErased(content string) error {
	if foundCount, _ := countSamples(d.t, d.Node.Options.Directory, content); foundCount > 0 {
		return fmt.Errorf("the store has %d samples of the erased content", foundCount)
	}
	return nil
}

func TestPurgeSweepsTheStoreOnlyAfterAWriteThatDidNotEnd(t *testing.T) {
	// The clip is longer than a writer's buffer, so its first chunks are stored before its end is read.
	clip := apitest.GenerateContent(1, 12<<20)
	writeStart := func(d *device) *content.Writer {
		writer := d.Node.Content().NewWriter(d.getProjectID())
		_, err := writer.WriteFile(d.t.Context(), io.MultiReader(strings.NewReader(clip[:len(clip)-1]), iotest.ErrReader(io.ErrClosedPipe)))
		testutil.RequireErrorIs(d.t, io.ErrClosedPipe, err)
		testutil.RequireNoError(d.t, writer.Flush(d.t.Context()))
		requireStored(clip[:4096], d)
		return writer
	}
	for name, write := range map[string]func(*device){
		"Completes":   func(d *device) { d.WriteFile("film/other", generateClip(2)) },
		"Fails":       func(d *device) { writeStart(d).Close() },
		"IsNotClosed": func(d *device) { writeStart(d) },
	} {
		t.Run(name, func(t *testing.T) {
			mesh, devices := startMesh(t, 1)
			d, marker := mesh.addDevice(apitype.ModeFollow, false), []byte("only a sweep removes this blob")
			request := store.WriteRequest{PackClass: store.PackClassBulk, Records: []store.Record{{Kind: store.KindContent, Ref: blob.ComputeRef(marker), Data: marker}}}
			testutil.RequireNoError(t, d.Node.Store().Write(t.Context(), request))
			write(d)
			devices[0].WriteFile("film/secret", clip)
			id := devices[0].purgePath("film/secret").ID
			waitForEqualClaims(devices[0], d)
			finishPurge(id, d)
			requireErased(clip[:4096], d)
			_, isStored, err := d.Node.Store().Stat(blob.ComputeRef(marker))
			testutil.RequireNoError(t, err)
			testutil.RequireEqual(t, name == "Completes", isStored)
		})
	}
}

func TestPruneErasesChunksThatNoStoredNodeLeadsTo(t *testing.T) {
	mesh, devices := startMesh(t, 1)
	d := mesh.addDevice(apitype.ModeFollow, false)
	d.abortWrite(generateClip(1)[:60_000])
	devices[0].WriteFile("film/a.mov", generateClip(1))
	devices[0].deletePath("film/a.mov")
	finishPurge(devices[0].pruneAll().ID, d)
	requireErased(generateClip(1), d)
}
