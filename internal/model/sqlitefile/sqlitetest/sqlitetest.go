// Package sqlitetest runs the sqlite3 program for tests. Its functions fail the test on any error.
package sqlitetest

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// Schema creates the table that Insert and ReadLabels use.
const Schema = "CREATE TABLE takes(id INTEGER PRIMARY KEY, label TEXT, data BLOB); CREATE INDEX by_data ON takes(data);"

// Insert returns a statement that adds a row of several pages.
func Insert(label string) string {
	return fmt.Sprintf("INSERT INTO takes(label, data) VALUES ('%s', randomblob(3000));", label)
}

// Run executes statements in a connection of their own, and returns the output.
func Run(t testing.TB, path, statements string) string {
	t.Helper()
	return strings.TrimSpace(testutil.RunProgram(t, "sqlite3", "-bail", "-cmd", ".timeout 30000", path, statements))
}

// ReadLabels checks the integrity of the database that has the bytes of image, and returns its labels in order.
func ReadLabels(t testing.TB, image []byte) []string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "image.db")
	testutil.RequireNoError(t, os.WriteFile(path, image, 0o600))
	defer os.Remove(path)
	lines := strings.Split(Run(t, path, "PRAGMA integrity_check; SELECT label FROM takes ORDER BY id;"), "\n")
	testutil.RequireEqual(t, "ok", strings.TrimSpace(lines[0]))
	return strings.Fields(strings.Join(lines[1:], " "))
}

// Connection is a running sqlite3 process. It has no busy timeout, so any lock of another process fails the test.
type Connection struct {
	t       testing.TB
	command *exec.Cmd
	input   io.WriteCloser
	output  *bufio.Scanner
	wait    func() error
}

// Open starts a process on the database at path. It is killed when the test ends.
func Open(t testing.TB, path string) *Connection {
	t.Helper()
	command := exec.Command(testutil.FindProgram(t, "sqlite3"), "-bail", path)
	input, err := command.StdinPipe()
	testutil.RequireNoError(t, err)
	output, err := command.StdoutPipe()
	testutil.RequireNoError(t, err)
	command.Stderr = t.Output()
	testutil.RequireNoError(t, command.Start())
	connection := &Connection{t: t, command: command, input: input, output: bufio.NewScanner(output), wait: sync.OnceValue(command.Wait)}
	t.Cleanup(connection.Kill)
	return connection
}

// TryExecute returns once statements have been executed, or the process has ended.
func (c *Connection) TryExecute(statements string) error {
	const endMarker = "end of statements"
	if _, err := fmt.Fprintf(c.input, "%s\nSELECT '%s';\n", statements, endMarker); err != nil {
		return err
	}
	for c.output.Scan() {
		if c.output.Text() == endMarker {
			return nil
		}
	}
	return fmt.Errorf("sqlite3 ended during %.200q", statements)
}

// Execute is TryExecute that fails the test.
func (c *Connection) Execute(statements string) {
	c.t.Helper()
	testutil.RequireNoError(c.t, c.TryExecute(statements))
}

// Close ends the process regularly.
func (c *Connection) Close() {
	c.t.Helper()
	testutil.RequireNoError(c.t, c.input.Close())
	testutil.RequireNoError(c.t, c.wait())
}

// Kill ends the process at once, so that its sidecar files stay.
func (c *Connection) Kill() {
	_ = c.command.Process.Kill() // It may have ended.
	_ = c.wait()
}

// CommitToLog leaves a transaction in the write-ahead log of the database at path, as a killed program does.
func CommitToLog(t testing.TB, path, label string) {
	t.Helper()
	killed := Open(t, path)
	killed.Execute(Insert(label))
	killed.Kill()
}

// CreateLoggedDatabase creates a database with the label "0" in its file, and the label "log" in its write-ahead log.
func CreateLoggedDatabase(t testing.TB, path string) {
	t.Helper()
	Run(t, path, "PRAGMA journal_mode=WAL;"+Schema+Insert("0"))
	CommitToLog(t, path, "log")
}

// GenerateLoggedDatabase returns the files of CreateLoggedDatabase.
func GenerateLoggedDatabase(t testing.TB) (database, log string) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "takes.db")
	CreateLoggedDatabase(t, path)
	databaseData, databaseErr := os.ReadFile(path)
	logData, err := os.ReadFile(path + "-wal")
	testutil.RequireNoError(t, errors.Join(databaseErr, err))
	return string(databaseData), string(logData)
}

// GenerateEncryptedDatabase imitates the files of SQLCipher: a database without the header of SQLite, and a log with it.
func GenerateEncryptedDatabase(t testing.TB) (database, log string) {
	t.Helper()
	database, log = GenerateLoggedDatabase(t)
	return string(testutil.GenerateBytes(1, len(database))), log
}

// OpenShrunkenDatabase leaves an idle connection with an exclusive lock, whose last commit has truncated the database
// to the row "kept" after clearing the journal.
func OpenShrunkenDatabase(t *testing.T, path string) {
	Open(t, path).Execute("PRAGMA auto_vacuum=FULL; PRAGMA locking_mode=EXCLUSIVE;" + Schema + Insert("kept") + Insert("deleted") + "DELETE FROM takes WHERE id=2;")
	// Both writes can fall in one clock tick.
	testutil.RequireNoError(t, os.Chtimes(path+"-journal", time.Time{}, time.Now().Add(-time.Minute)))
}
