//go:build linux

package mount_test

import (
	"errors"
	"fmt"
	"maps"
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestDrivesThatEditApartEndEqual(t *testing.T) {
	const original = "one\ntwo\nthree\nfour\nfive\n"
	first, other := startDrive(t)
	second := mountDrive(t, other)
	first.ImportFiles("film", "script.txt", original, "cut.prj", "\x00original", "moved.txt", original, "deleted.txt", original)
	for _, d := range []*testDrive{first, second} {
		for name, content := range map[string]string{"script.txt": original, "cut.prj": "\x00original", "moved.txt": original, "deleted.txt": original} {
			d.waitForLocal(name, content)
		}
	}
	setPaused := func(isPaused bool) {
		for _, d := range []*testDrive{first, second} {
			_, err := d.UpdateNetworkSettings(t.Context(), apitype.NetworkUpdate{Paused: &isPaused})
			testutil.RequireNoError(t, err)
		}
	}
	setPaused(true)
	first.writeLocal("script.tmp", "ONE\ntwo\nthree\nfour\nfive\n")
	first.runScript(`mv script.tmp script.txt; mv moved.txt renamed.txt; rm deleted.txt; printf '\0first' > cut.prj`)
	second.writeLocal("script.txt", "one\ntwo\nthree\nfour\nFIVE\n")
	second.runScript(`printf edited > moved.txt; printf kept > deleted.txt; printf '\0second' > cut.prj`)
	waitForPublished(t, first.Server, "script.txt", "ONE\ntwo\nthree\nfour\nfive\n")
	waitForPublished(t, first.Server, "cut.prj", "\x00first")
	for name, content := range map[string]string{"script.txt": "one\ntwo\nthree\nfour\nFIVE\n", "moved.txt": "edited", "deleted.txt": "kept", "cut.prj": "\x00second"} {
		waitForPublished(t, other, name, content)
	}
	setPaused(false)
	for _, d := range []*testDrive{first, second} {
		d.waitForLocal("script.txt", "ONE\ntwo\nthree\nfour\nFIVE\n")
		d.waitForLocal("renamed.txt", "edited")
		d.waitForLocal("deleted.txt", "kept")
	}
	testutil.WaitUntil(t, func() error {
		firstTree, firstErr := describeTree(first.film)
		secondTree, err := describeTree(second.film)
		if err = errors.Join(firstErr, err); err != nil || !maps.Equal(firstTree, secondTree) || len(firstTree) != 6 {
			return fmt.Errorf("expected equal trees of a root and 5 files, actual %v and %v, error %w", firstTree, secondTree, err)
		}
		return nil
	})
	testutil.RequireEqual(t, []string{"\x00first", "\x00second", "ONE\ntwo\nthree\nfour\nFIVE\n", "edited", "kept"}, listPublished(t, other))
}
