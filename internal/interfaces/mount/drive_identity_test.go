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

func TestBackupHasAnInodeNumberOfItsOwn(t *testing.T) {
	for _, backupName := range []string{"notes~", "notes.bak"} {
		t.Run(backupName, func(t *testing.T) {
			d, other := startDrive(t)
			d.WriteFile("film/notes", "first")
			d.runScript("mv notes " + backupName + "; printf second > notes")
			waitForPublished(t, other, "notes", "second")
			for _, content := range []string{"third", "after a restart"} {
				other.WriteFile("film/notes", content)
				d.waitForLocal("notes", content)
				d.waitForLocal(backupName, "first")
				testutil.RequireEqual(t, false, os.SameFile(statPath(t, d.getPath(backupName)), statPath(t, d.getPath("notes"))))
				d.Server = d.Restart()
			}
		})
	}
}
