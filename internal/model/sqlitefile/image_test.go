package sqlitefile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/sqlitefile/sqlitetest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

const databaseName = "takes.db"

func createDirectory(t *testing.T) (directory RootDirectory, databasePath string) {
	root, err := os.OpenRoot(t.TempDir())
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { root.Close() })
	return RootDirectory{Root: root}, filepath.Join(root.Name(), databaseName)
}

func readImage(directory Directory) ([]byte, error) {
	image, err := OpenImage(directory, databaseName)
	if err != nil {
		return nil, err
	}
	defer image.Close()
	return io.ReadAll(image)
}

func requireImage(t *testing.T, directory Directory) []byte {
	t.Helper()
	image, err := readImage(directory)
	testutil.RequireNoError(t, err)
	return image
}

// spillTransaction starts a transaction that exceeds the page cache, so that its pages reach the disk.
var spillTransaction = "PRAGMA cache_size=4; BEGIN; UPDATE takes SET label='uncommitted', data=randomblob(3000);" + strings.Repeat(sqlitetest.Insert("uncommitted"), 50)

func TestImageEqualsTheRecoveryOfSQLite(t *testing.T) {
	for _, settings := range []string{
		"journal_mode=WAL", "journal_mode=WAL; PRAGMA wal_autocheckpoint=20", "page_size=65536; PRAGMA journal_mode=WAL",
		"locking_mode=EXCLUSIVE; PRAGMA journal_mode=WAL", "auto_vacuum=FULL; PRAGMA journal_mode=WAL",
		"journal_mode=DELETE", "journal_mode=TRUNCATE", "journal_mode=PERSIST", "synchronous=OFF", "page_size=512", "locking_mode=EXCLUSIVE",
	} {
		t.Run(settings, func(t *testing.T) {
			t.Parallel()
			directory, path := createDirectory(t)
			connection := sqlitetest.Open(t, path)
			connection.Execute("PRAGMA " + settings + ";" + sqlitetest.Schema + strings.Repeat(sqlitetest.Insert("a"), 40) + "DELETE FROM takes WHERE id > 30; UPDATE takes SET data=NULL WHERE id=1;")
			connection.Execute(spillTransaction)
			image := requireImage(t, directory)
			testutil.RequireEqual(t, strings.Fields(strings.Repeat("a ", 30)), sqlitetest.ReadLabels(t, image))
			testutil.RequireErrorIs(t, ErrInUse, MergeSidecars(directory, databaseName))
			connection.Kill()

			copyDirectory, _ := createDirectory(t)
			testutil.RequireNoError(t, os.CopyFS(copyDirectory.Name(), directory.FS()))
			testutil.RequireNoError(t, MergeSidecars(copyDirectory, databaseName))
			names, _ := fs.Glob(copyDirectory.FS(), "*")
			testutil.RequireEqual(t, []string{databaseName}, names)
			testutil.RequireIdentical(t, "merged file equals the image", true, bytes.Equal(image, requireImage(t, copyDirectory)))

			unrecovered, _ := os.ReadFile(path)
			testutil.RequireIdentical(t, "unrecovered file equals the image", false, bytes.Equal(image, unrecovered))
			sqlitetest.Run(t, path, "SELECT count(*) FROM takes;")
			recovered, _ := os.ReadFile(path)
			testutil.RequireIdentical(t, "recovered file equals the image", true, bytes.Equal(image, recovered))
		})
	}
}

func TestImageOfABusyDatabaseHoldsAPrefixOfTheCommits(t *testing.T) {
	for _, settings := range []string{"journal_mode=WAL; PRAGMA wal_autocheckpoint=30", "journal_mode=DELETE", "journal_mode=PERSIST; PRAGMA locking_mode=EXCLUSIVE"} {
		t.Run(settings, func(t *testing.T) {
			t.Parallel()
			directory, path := createDirectory(t)
			connection := sqlitetest.Open(t, path)
			connection.Execute("PRAGMA synchronous=OFF; PRAGMA cache_size=4; PRAGMA " + settings + ";" + sqlitetest.Schema)
			written := make(chan error, 1)
			go func() {
				var err error
				for index := 0; index < testutil.SelectSize(300, 3000) && err == nil; index++ {
					err = connection.TryExecute(fmt.Sprintf("BEGIN; DELETE FROM takes WHERE id < %d; %s %[2]s COMMIT; BEGIN; UPDATE takes SET label='x'; ROLLBACK;",
						2*index-20, sqlitetest.Insert(strconv.Itoa(index))))
				}
				written <- err
			}()
			images := map[string]bool{}
			for isDone := false; !isDone; {
				isDone = len(written) > 0
				image, err := readImage(directory)
				if !errors.Is(err, ErrChanged) || isDone {
					testutil.RequireNoError(t, err)
					images[string(image)] = true
				}
			}
			testutil.RequireNoError(t, <-written)
			for image := range images {
				labels := sqlitetest.ReadLabels(t, []byte(image))
				if count := len(labels); count > 0 && (labels[count-1] != labels[count-2] || strings.Contains(strings.Join(labels, ""), "x")) {
					t.Fatalf("expected whole committed transactions, actual labels %q", labels)
				}
			}
		})
	}
}

func TestTransactionWithoutAJournalIsNotRead(t *testing.T) {
	directory, path := createDirectory(t)
	connection := sqlitetest.Open(t, path)
	connection.Execute("PRAGMA journal_mode=MEMORY;" + sqlitetest.Schema + sqlitetest.Insert("a") + spillTransaction)
	_, err := readImage(directory)
	testutil.RequireErrorIs(t, ErrChanged, err)
	connection.Execute("ROLLBACK;")
	testutil.RequireEqual(t, []string{"a"}, sqlitetest.ReadLabels(t, requireImage(t, directory)))
}

func TestFirstTransactionGivesAnEmptyImage(t *testing.T) {
	directory, path := createDirectory(t)
	sqlitetest.Open(t, path).Execute("PRAGMA cache_size=4; BEGIN;" + sqlitetest.Schema + strings.Repeat(sqlitetest.Insert("a"), 50))
	testutil.RequireEqual(t, true, IsDatabase(directory, databaseName))
	testutil.RequireEqual(t, 0, len(requireImage(t, directory)))
}

func TestOnlyTheFilesOfSQLiteAreSidecars(t *testing.T) {
	directory, _ := createDirectory(t)
	for name, data := range map[string]string{
		"a.db": databaseMagic, "a.db-wal": "", "orphan-journal": journalMagic, "travel": "text", "travel-journal": "a diary", "dream-journal": "",
		"new.db": "", "new.db-journal": "", "empty": "", "empty-journal": "a diary",
	} {
		testutil.RequireNoError(t, directory.WriteFile(name, []byte(data), 0o600))
	}
	for name, expected := range map[string]bool{
		"a.db": false, "a.db-wal": true, "a.db-shm": true, "orphan-journal": true, "travel-journal": false, "dream-journal": false, "-wal": false,
		"new.db-journal": true, "empty-journal": false,
	} {
		actual, err := IsSidecar(directory, name)
		testutil.RequireNoError(t, err)
		testutil.RequireIdentical(t, name, expected, actual)
	}
}

func TestJournalOfAnEarlierConnectionDoesNotPermitARead(t *testing.T) {
	directory, path := createDirectory(t)
	sqlitetest.Run(t, path, "PRAGMA journal_mode=TRUNCATE;"+sqlitetest.Schema+sqlitetest.Insert("a"))
	testutil.RequireNoError(t, os.Chtimes(path+SuffixJournal, time.Time{}, time.Now().Add(-time.Second)))
	sqlitetest.Open(t, path).Execute("PRAGMA journal_mode=MEMORY;" + spillTransaction)
	_, err := readImage(directory)
	testutil.RequireErrorIs(t, ErrChanged, err)
}

func TestIdleConnectionWithAnExclusiveLockPermitsARead(t *testing.T) {
	for _, mode := range []string{"DELETE", "TRUNCATE", "PERSIST", "WAL"} {
		directory, path := createDirectory(t)
		sqlitetest.Open(t, path).Execute("PRAGMA locking_mode=EXCLUSIVE; PRAGMA journal_mode=" + mode + ";" + sqlitetest.Schema + sqlitetest.Insert("a") +
			sqlitetest.Insert("b") + "DELETE FROM takes WHERE id=2; PRAGMA wal_checkpoint(TRUNCATE);")
		testutil.RequireEqual(t, []string{"a"}, sqlitetest.ReadLabels(t, requireImage(t, directory)))
	}
}
