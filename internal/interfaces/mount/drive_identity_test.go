//go:build linux

package mount_test

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// SQLite shares locks and memory between the databases of one process that have the same inode number.
func TestInodeNumberOutlastsAChangeOfAttributes(t *testing.T) {
	d, _ := startDrive(t)
	d.writeLocal("file", "content")
	testutil.RequireNoError(t, os.Mkdir(d.getPath("directory"), 0o755))
	for _, test := range []struct {
		name   string
		change func(path string) error
	}{
		{"file", func(path string) error { return os.Truncate(path, 3) }},
		{"file", func(path string) error { return os.Chmod(path, 0o755) }},
		{"directory", func(path string) error { return os.Chtimes(path, time.Time{}, time.Unix(1e9, 0)) }},
	} {
		file := d.openLocal(test.name, os.O_RDONLY)
		before, beforeErr := file.Stat()
		changeErr := test.change(file.Name())
		after, err := file.Stat()
		testutil.RequireNoError(t, errors.Join(beforeErr, changeErr, err))
		if !os.SameFile(before, after) {
			t.Errorf("%s: expected the identity of %+v, actual %+v", test.name, before.Sys(), after.Sys())
		}
	}
}
