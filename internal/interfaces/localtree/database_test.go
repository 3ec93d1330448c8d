//go:build unix

package localtree

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/interfaces/tarstream"
	"github.com/permanode-mesh/pmesh/internal/model/sqlitefile"
	"github.com/permanode-mesh/pmesh/internal/model/sqlitefile/sqlitetest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// archiveFiles returns the files that WriteArchive finds in directory, and the names that it reports as skipped.
func archiveFiles(t *testing.T, directory string) (files map[string]string, skippedNames []string) {
	var stream bytes.Buffer
	testutil.RequireNoError(t, WriteArchive(t.Context(), &stream, directory, ArchiveOptions{
		AddProgress: ignoreProgress, ReportSkipped: func(path, _ string) { skippedNames = append(skippedNames, filepath.Base(path)) },
	}))
	files = map[string]string{}
	testutil.RequireNoError(t, tarstream.ReadPartial(&stream, func(member tarstream.Member) error {
		data, err := io.ReadAll(member.Content)
		files[member.Name] = string(data)
		return err
	}, nil))
	return files, skippedNames
}

func TestLogOfAnEncryptedDatabaseIsSavedAndNeverRemoved(t *testing.T) {
	directory := t.TempDir()
	database, log := sqlitetest.GenerateEncryptedDatabase(t)
	testutil.RequireNoError(t, extractTo(t, directory, buildStream(t, "cast.db="+database, "cast.db-wal="+log, "orphan.db-wal="+log)))
	files, skippedNames := archiveFiles(t, directory)
	testutil.RequireEqual(t, []any{true, []string{"orphan.db-wal"}}, []any{files["cast.db-wal"] == log, skippedNames})

	testutil.RequireNoError(t, extractTo(t, directory, buildStream(t, "cast.db="+database)))
	plainDatabase, _ := sqlitetest.GenerateLoggedDatabase(t)
	testutil.RequireErrorText(t, "move it away", extractTo(t, directory, buildStream(t, "cast.db="+plainDatabase)))
	requireContent(t, log, filepath.Join(directory, "cast.db-wal"))
}

func TestDatabaseInItsFirstTransactionIsSavedAsEmpty(t *testing.T) {
	directory := t.TempDir()
	sqlitetest.Open(t, filepath.Join(directory, "takes.db")).Execute("PRAGMA cache_size=4; BEGIN;" + sqlitetest.Schema + strings.Repeat(sqlitetest.Insert("a"), 50))
	files, _ := archiveFiles(t, directory)
	testutil.RequireEqual(t, []int{1, 0}, []int{len(files), len(files["takes.db"])})
}

func TestDatabaseThatIsOpenedDuringTheDownloadIsNotReplaced(t *testing.T) {
	directory := t.TempDir()
	database, _ := sqlitetest.GenerateLoggedDatabase(t)
	openDatabase := sync.OnceFunc(func() {
		sqlitetest.Open(t, filepath.Join(directory, "takes.db")).Execute("PRAGMA journal_mode=WAL;" + sqlitetest.Schema)
	})
	member := tarstream.Member{Content: io.NopCloser(strings.NewReader(database)), Size: int64(len(database))}
	testutil.RequireErrorIs(t, sqlitefile.ErrInUse, ReplaceFile(filepath.Join(directory, "takes.db"), member, WriteOptions{AddProgress: func(int64) { openDatabase() }}))
}

func TestShrinkingCommitOfAnExclusiveConnectionIsRead(t *testing.T) {
	path := filepath.Join(t.TempDir(), "takes.db")
	sqlitetest.OpenShrunkenDatabase(t, path)
	member, _, err := OpenUnit(path, "takes.db")
	testutil.RequireNoError(t, err)
	defer member.Content.Close()
	image, err := io.ReadAll(member.Content)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, []string{"kept"}, sqlitetest.ReadLabels(t, image))
}

func TestNewCtimeOfADatabaseFailsItsBundleOnlyIfTheImageDiffers(t *testing.T) {
	database, log := sqlitetest.GenerateLoggedDatabase(t)
	modTime := time.Now().Add(-time.Hour)
	for _, isEdited := range []bool{false, true} {
		library := t.TempDir()
		writeFiles := func(log string) (err error) {
			for name, data := range map[string]string{"event.db": database, "event.db-wal": log} {
				path := filepath.Join(library, name)
				err = errors.Join(err, os.WriteFile(path, []byte(data), 0o644), os.Chtimes(path, modTime, modTime))
			}
			return err
		}
		testutil.RequireNoError(t, writeFiles(log))
		time.Sleep(20 * time.Millisecond) // The kernel's clock for the ctime ticks at least every 10 ms.
		newLog := log
		if isEdited {
			newLog = log[:len(log)-4] + "edit"
		}
		rewriteFiles := sync.OnceValue(func() error { return writeFiles(newLog) })
		err := WriteArchive(t.Context(), io.Discard, library, ArchiveOptions{IsBundle: true, AddProgress: func(int64) { _ = rewriteFiles() }})
		testutil.RequireNoError(t, rewriteFiles())
		if isEdited {
			testutil.RequireErrorText(t, "changed while it was read", err)
		} else {
			testutil.RequireNoError(t, err)
		}
	}
}

func TestFileThatStartsWithZerosIsSavedBesideAnEmptyFile(t *testing.T) {
	directory, content := t.TempDir(), strings.Repeat("\x00", 8)+"samples of a recording, not a journal"
	testutil.RequireNoError(t, extractTo(t, directory, buildStream(t, "take=", "take-journal="+content)))
	files, _ := archiveFiles(t, directory)
	testutil.RequireEqual(t, content, files["take-journal"])
}
