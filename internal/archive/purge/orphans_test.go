package purge_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/storage/store"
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

func TestPurgeErasesOrphansAndSparesThoseOfADamagedFile(t *testing.T) {
	mesh, devices := startMesh(t, 1)
	d := devices[0]
	d.WriteFile("film/secret", generateClip(1))
	damagedRoot := d.Node.PutFile(mesh.project, "damaged", []byte(generateClip(2))).Content.Root
	var nodes []store.Record
	for _, path := range []string{"secret", "damaged"} {
		entry, err := d.Node.Namespace().GetEntry(t.Context(), mesh.project, path)
		node, readErr := d.Node.Store().Read(entry.Content.Root.Ref)
		testutil.RequireNoError(t, errors.Join(err, readErr))
		nodes = append(nodes, store.Record{Kind: store.KindContent, Ref: entry.Content.Root.Ref, Data: node})
		d.Node.FlipStoredBit(node, 0)
	}
	_, err := d.Node.Scrubber().Verify(t.Context(), time.Millisecond)
	testutil.RequireNoError(t, err)
	id := d.purgePath("film/secret").ID
	d.endDelay()
	d.waitForState(id, apitype.PurgeDeleted, "")
	violation := d.checkErased(generateClip(1))

	testutil.RequireNoError(t, d.Node.Store().Write(t.Context(), store.WriteRequest{PackClass: store.PackClassBulk, Records: nodes[1:]}))
	testutil.RequireNoError(t, d.Node.Content().VerifyTree(t.Context(), damagedRoot))
	testutil.ExpectFailure(t, violation)
}

func (d *device) checkErased(content string) error {
	if foundCount, _ := countSamples(d.t, d.Node.Options.Directory, content); foundCount > 0 {
		return fmt.Errorf("the store has %d samples of the erased content", foundCount)
	}
	return nil
}

func TestPruneErasesChunksThatNoStoredNodeLeadsTo(t *testing.T) {
	mesh, devices := startMesh(t, 1)
	d := mesh.addDevice(apitype.ModeFollow, false)
	d.abortWrite(generateClip(1)[:60_000])
	devices[0].WriteFile("film/a.mov", generateClip(1))
	devices[0].deletePath("film/a.mov")
	finishPurge(devices[0].pruneAll().ID, d)
	testutil.ExpectFailure(t, d.checkErased(generateClip(1)))
}
