package state

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestLargeStateLeavesTheResidentSet(t *testing.T) {
	const recordCount = 5000
	path := filepath.Join(t.TempDir(), "large-state")
	store := openStore(t, path)
	for id := ID(1); id <= recordCount; id++ {
		store.SetRecord(id, &Record{ID: id, Parent: RootID, Name: fmt.Sprint(id, strings.Repeat("n", 4000))})
	}
	testutil.RequireNoError(t, store.Commit())
	testutil.RequireEqual(t, recordCount, len(store.ListChildren(RootID, recordCount+1)))
	residentSize := regexp.MustCompile(`(?s)/large-state\n.*?\nRss: +(\d+) kB`)
	testutil.WaitUntil(t, func() error {
		mappings, err := os.ReadFile("/proc/self/smaps")
		testutil.RequireNoError(t, err)
		if kilobytes := string(residentSize.FindSubmatch(mappings)[1]); kilobytes != "0" {
			return fmt.Errorf("expected no resident page, actual %s kB", kilobytes)
		}
		return nil
	})
}
