//go:build linux

package mount_test

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// queryPublished runs statement on a copy of a published database.
func queryPublished(t *testing.T, server *apitest.Server, name, statement string) (output string, err error) {
	content, err := server.Client.ReadFile(t.Context(), "film/"+name, client.ReadOptions{})
	if err != nil {
		return "", err
	}
	path := filepath.Join(t.TempDir(), "copy.db")
	testutil.RequireNoError(t, os.WriteFile(path, content, 0o644))
	result, err := exec.Command("sqlite3", path, statement).CombinedOutput()
	return string(result), err
}

func waitForRows(t *testing.T, server *apitest.Server, name string, expected int) {
	t.Helper()
	testutil.WaitUntil(t, func() error {
		actual, err := queryPublished(t, server, name, "pragma integrity_check; select count(*) from takes")
		if actual != fmt.Sprintf("ok\n%d\n", expected) {
			return fmt.Errorf("expected %d rows, actual %q, error %w", expected, actual, err)
		}
		return nil
	})
}

func TestOpenDatabaseIsPublishedAsItsCommits(t *testing.T) {
	const insert = "with recursive n(i) as (select 1 union select i + 1 from n limit 100) insert into takes select randomblob(3000) from n;"
	for _, test := range []struct{ mode, name string }{
		{"wal", "takes.db"}, {"delete", "takes.db"}, {"persist", "takes.db"}, {"memory", "takes.db"}, {"wal", "a.fcpbundle/takes.db"},
	} {
		t.Run(test.mode+" "+test.name, func(t *testing.T) {
			d, other := startDrive(t)
			testutil.RequireNoError(t, os.MkdirAll(filepath.Dir(d.getPath(test.name)), 0o755))
			command := exec.Command(testutil.FindProgram(t, "sqlite3"), "-bail", d.getPath(test.name))
			input, inputErr := command.StdinPipe()
			output, err := command.StdoutPipe()
			testutil.RequireNoError(t, errors.Join(inputErr, err, command.Start()))
			lines := bufio.NewScanner(output)
			execute := func(statements string) {
				fmt.Fprintln(input, statements, "select 'done';")
				for lines.Scan() && lines.Text() != "done" {
					continue
				}
				testutil.RequireEqual(t, "done", lines.Text())
			}
			// The small cache writes the pages of an unfinished transaction to the files.
			execute("pragma cache_size = 5; pragma journal_mode = " + test.mode + "; create table takes(data);" + insert)
			waitForRows(t, other, test.name, 100)
			execute("begin;" + insert)
			d.writeLocal("later", "later")
			waitForPublished(t, other, "later", "later")
			d.SyncProjects()
			waitForRows(t, d.Server, test.name, 100)
			execute("commit;")
			waitForRows(t, other, test.name, 200)
			testutil.RequireNoError(t, errors.Join(input.Close(), command.Wait()))
			d.SyncProjects()
			expected := countVersions(t, d.Server, apitype.GetProjectName(test.name))
			testutil.RequireEqual(t, "200\n", d.runScript("sqlite3 "+test.name+" 'select count(*) from takes'"))
			d.SyncProjects()
			testutil.RequireEqual(t, expected, countVersions(t, d.Server, apitype.GetProjectName(test.name)))
			for _, suffix := range []string{"-wal", "-shm", "-journal"} {
				_, err := d.GetEntry(t.Context(), "film/"+test.name+suffix, client.ListOptions{})
				testutil.RequireErrorIs(t, errcode.NotFound, err)
			}
		})
	}
}

// startDriveWithOutdatedLog publishes takes.db with two rows, beside the log of a version with one.
func startDriveWithOutdatedLog(t *testing.T) *testDrive {
	d, other := startDrive(t)
	source := t.TempDir()
	script := "pragma journal_mode = wal; create table takes(data); pragma wal_checkpoint(truncate); insert into takes values (1);"
	testutil.RunProgram(t, testutil.FindProgram(t, "sqlite3"), filepath.Join(source, "new"), script,
		".cd "+source, ".shell cp new old", ".shell cp new-wal log", "insert into takes values (2);")
	upload := func(localName, name string) {
		content, err := os.ReadFile(filepath.Join(source, localName))
		testutil.RequireNoError(t, err)
		other.WriteFile("film/"+name, string(content))
		other.WriteFile("film/marker", localName)
		waitForPublished(t, d.Server, "marker", localName)
	}
	upload("old", "takes.db")
	upload("log", "takes.db-wal")
	upload("new", "takes.db")
	return d
}

func TestLogOfAnotherVersionIsNotApplied(t *testing.T) {
	d := startDriveWithOutdatedLog(t)
	testutil.RequireContains(t, d.runScript("sqlite3 takes.db 'select count(*) from takes' 2>&1 || true"), "unable to open")
	testutil.RequireEqual(t, "2\n", d.runScript("rm takes.db-wal; sqlite3 takes.db 'select count(*) from takes'"))
	d.SyncProjects()
	waitForRows(t, d.Server, "takes.db", 2)
}

func TestGitRepositoryIsPublishedWhole(t *testing.T) {
	const git = "git -c user.name=editor -c user.email=editor@example.com -c gc.auto=0 -c maintenance.auto=false "
	testutil.FindProgram(t, "git")
	d, other := startDrive(t)
	second := mountDrive(t, other)
	waitForCommits := func(observer *testDrive, expected string) {
		testutil.WaitUntil(t, func() error {
			if actual := observer.runScript(git + "--no-optional-locks log --format=%s 2>&1 || true"); actual != expected {
				return fmt.Errorf("expected the commits %q, actual %q", expected, actual)
			}
			return nil
		})
		observer.runScript(git + "fsck --full")
	}
	d.runScript("git init -q --template= .; echo first > script.txt; git add .; " + git + "commit -qm first; " + git + "gc -q")
	waitForCommits(second, "first\n")
	d.SyncProjects()
	second.SyncProjects()
	second.waitForLocal("script.txt", "first\n")
	expected := countVersions(t, other, ".git")
	testutil.RequireEqual(t, "", second.runScript("git status --short"))
	second.SyncProjects()
	testutil.RequireEqual(t, expected, countVersions(t, other, ".git"))
	second.runScript("echo second > script.txt; " + git + "commit -qam second")
	waitForCommits(d, "second\nfirst\n")
}

func TestFFmpegAndRsyncWriteOneVersion(t *testing.T) {
	testutil.FindProgram(t, "ffmpeg")
	testutil.FindProgram(t, "rsync")
	d, other := startDrive(t)
	original := t.TempDir()
	// The option faststart reads the finished file through a second descriptor, and rewrites all of it.
	render := "ffmpeg -v error -f lavfi -i testsrc2=size=320x180:duration=2 -c:v mpeg4 -threads 1 -movflags faststart "
	d.runScript(render + "clip.mp4; " + render + original + "/clip.mp4; ln -s clip.mp4 " + original + "/link; rsync -a " + original + "/ copy")
	expected, err := os.ReadFile(filepath.Join(original, "clip.mp4"))
	testutil.RequireNoError(t, err)
	for _, name := range []string{"clip.mp4", "copy/clip.mp4"} {
		waitForPublished(t, other, name, string(expected))
		testutil.RequireEqual(t, 1, countVersions(t, other, name))
	}
	d.SyncProjects()
	d.remount()
	testutil.RequireEqual(t, "", d.runScript("rsync -anOi "+original+"/ copy"))
}
