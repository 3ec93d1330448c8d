package catchup

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestChmodOfAFormat1DirectoryKeepsItsCopyID(t *testing.T) {
	directory, names := t.TempDir(), []string{caughtUpFileName, "credentials", "device.key"}
	for _, name := range names {
		testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, name), fmt.Appendln(nil, film), 0o600))
	}
	testutil.WaitUntil(t, func() error {
		for _, name := range names {
			testutil.RequireNoError(t, os.Chmod(filepath.Join(directory, name), 0o600))
		}
		migrated, err := readFormat1State(directory)
		if testutil.RequireEqual(t, "", migrated.CopyID); migrated.Projects[film].Reconciled == migrated.Incarnation {
			return errors.New("the project is not catching up")
		}
		return err
	})
}
