package purge_test

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/model/completeness"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// freeingWorkload runs random commands that free bytes, on files with equal bytes and shared chunks.
type freeingWorkload struct {
	t       *testing.T
	random  *rand.Rand
	devices []*device
	// contents has the bytes of each saved version.
	contents map[completeness.Version]string
}

func (w *freeingWorkload) selectPath() string {
	return fmt.Sprintf("film/d%d/f%d", w.random.IntN(2), w.random.IntN(3))
}

func (w *freeingWorkload) saveEqualFiles(d *device) {
	content, name := generateClip(byte(w.random.IntN(3)))[:[]int{500, 30_000, 40_000}[w.random.IntN(3)]], fmt.Sprint("/f", w.random.IntN(3))
	d.ImportFiles("film", "d0"+name, content, "d1"+name, content)
	for _, path := range []string{"d0" + name, "d1" + name} {
		entry, err := d.Node.Namespace().GetEntry(w.t.Context(), d.getProjectID(), path)
		testutil.RequireNoError(w.t, err)
		w.contents[completeness.Version{Root: entry.Content.Root, Permanode: entry.Permanode, Claim: entry.Claim}] = content
	}
}

// endDelays ends the delay of a purge, if id is not empty, on some devices.
func (w *freeingWorkload) endDelays(id string) {
	syncAll(w.devices...)
	for _, d := range w.devices {
		if isSelected := w.random.IntN(4) > 0; isSelected && id != "" {
			testutil.RequireNoError(w.t, d.Node.Purges().EndDelay(id))
			d.waitForState(id, apitype.PurgeDeleted, "")
		}
	}
}

func (w *freeingWorkload) runCommand() (err error) {
	ctx, d, path := w.t.Context(), w.devices[w.random.IntN(len(w.devices))], w.selectPath()
	switch w.random.IntN(14) {
	case 0, 1:
		w.saveEqualFiles(d)
	case 2, 3, 4:
		for _, evicting := range w.devices {
			if _, evictErr := evicting.EvictPath(ctx, path); !errors.Is(evictErr, errcode.Conflict) {
				err = errors.Join(err, evictErr)
			}
		}
	case 5:
		_, err = d.FetchPath(ctx, path)
	case 6:
		_, err = d.Node.Retention().ReclaimSpace(ctx, true)
	case 7:
		_, err = d.Delete(ctx, path, client.DeleteOptions{})
	case 8:
		w.endDelays(w.devices[0].pruneAll().ID)
	case 9, 10:
		var plan apitype.PurgePlan
		plan, err = w.devices[0].Purge(ctx, apitype.PurgeRequest{Path: path, Confirm: true})
		w.endDelays(plan.ID)
	case 11:
		d.Stop()
		err = os.RemoveAll(filepath.Join(d.Node.Options.Directory, "index"))
		d.restart()
	case 12:
		_, err = d.JoinPool(ctx, apitype.PoolJoinRequest{CapacityBytes: []int64{1, 1 << 30}[w.random.IntN(2)]})
	default:
		_, err = d.DropProject(ctx, apitest.Project)
		mode := []apitype.Mode{apitype.ModeKeep, apitype.ModeFollow}[w.random.IntN(2)]
		_, subscribeErr := d.Subscribe(ctx, apitype.SubscriptionRequest{Projects: []string{apitest.Project}, Mode: mode})
		testutil.RequireNoError(w.t, subscribeErr)
	}
	return err
}

func TestRandomFreesKeepEveryUnpurgedVersion(t *testing.T) {
	for seed := range uint64(testutil.SelectSize(3, 40)) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			mesh, devices := startMesh(t, 4)
			w := &freeingWorkload{t: t, random: rand.New(rand.NewPCG(seed, 0)), devices: devices, contents: map[completeness.Version]string{}}
			_, err := devices[0].SetProjectCopies(t.Context(), apitest.Project, 1)
			testutil.RequireNoError(t, err)
			for _, d := range devices {
				w.saveEqualFiles(d)
				syncAll(devices...)
			}
			for range 30 {
				if err := w.runCommand(); !errors.Is(err, errcode.Conflict) && !errors.Is(err, errcode.NotFound) {
					testutil.RequireNoError(t, err)
				}
				syncAll(devices...)
			}
			for version, expected := range w.contents {
				isPurged, err := devices[0].Node.Fold().IsPurged(mesh.project, version.Permanode, version.Claim)
				testutil.RequireNoError(t, err)
				if !isPurged && !slices.ContainsFunc(devices, func(d *device) bool {
					reader := d.Node.Content().GetAllTrees().OpenPartialTree(version.Root)
					defer reader.Close()
					actual, err := io.ReadAll(reader)
					return err == nil && string(actual) == expected
				}) {
					t.Errorf("no device can read version %s of file %s", version.Claim, version.Permanode)
				}
			}
		})
	}
}
