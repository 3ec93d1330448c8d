package bundle

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func newFile(path, data string) Member {
	return Member{Path: path, Content: claim.Content{Root: tree.ComputeChunkRoot([]byte(data)), ModTime: -5}}
}

func buildManifest(t testing.TB, paths ...string) Manifest {
	draft := Draft{}
	for _, path := range paths {
		testutil.RequireNoError(t, draft.PutMember(newFile(path, path)))
	}
	return draft.BuildManifest()
}

func encodeManifest(manifest Manifest) []byte { return bytes.Join(manifest.encodeChunks(), nil) }

func listPaths(members []Member) (paths []string) {
	for _, member := range members {
		paths = append(paths, member.Path)
	}
	return paths
}

func TestManifestListsDirectoriesDepthFirst(t *testing.T) {
	manifest := buildManifest(t, "a.b", "a/z", "a/b/c", "a b", "Cafe\u0301")
	testutil.RequireEqual(t, []string{"Caf\u00e9", "a", "a/b", "a/b/c", "a/z", "a b", "a.b"}, listPaths(manifest))
	testutil.RequireEqual(t, []string{"a", "a b"}, listPaths(manifest.ListChildren("", "a", 2)))
	testutil.RequireEqual(t, []string{"a/b", "a/z"}, listPaths(manifest.ListChildren("a", "", 9)))
	decoded, err := decodeManifest(encodeManifest(manifest))
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, manifest, decoded)
}

func TestDecoderRefusesManifestsThatAreNoTree(t *testing.T) {
	for _, manifest := range []Manifest{
		{newFile("../x", "")}, {newFile("/x", "")}, {newFile("", "")}, {newFile("a\x00", "")}, {newFile("a/b", "")},
		{newFile("a", ""), newFile("a/b", "")}, {newFile("b", ""), newFile("a", "")}, {newFile("a", ""), newFile("a", "")},
	} {
		_, err := decodeManifest(encodeManifest(manifest))
		testutil.RequireErrorIs(t, errcode.Invalid, err)
	}
}

func TestChangeOfOneMemberChangesAtMostTwoChunks(t *testing.T) {
	var paths []string
	for index := range 20_000 {
		paths = append(paths, fmt.Sprintf("event %d/clip %d", index/100, index))
	}
	before, after := buildManifest(t, paths...).encodeChunks(), buildManifest(t, append(paths, "event 7/added")...).encodeChunks()
	changed := slices.DeleteFunc(after, func(chunk []byte) bool {
		return slices.ContainsFunc(before, func(old []byte) bool { return bytes.Equal(old, chunk) })
	})
	if len(before) < 100 || len(changed) == 0 || len(changed) > 2 {
		t.Fatalf("expected 1 or 2 changed chunks of at least 100, actual %d of %d", len(changed), len(before))
	}
}

func FuzzDecodeManifest(f *testing.F) {
	f.Add(encodeManifest(buildManifest(f, "a/b", "c")))
	f.Fuzz(func(t *testing.T, data []byte) {
		if manifest, err := decodeManifest(data); err == nil {
			testutil.RequireEqual(t, data, encodeManifest(manifest))
		}
		AreGitIndexesEquivalent(append([]byte(gitIndexMagic), data...), data)
	})
}

func TestGitIndexIsEquivalentAfterARefreshButNotAfterStaging(t *testing.T) {
	for _, format := range [][2]string{{"sha1", "2"}, {"sha1", "4"}, {"sha256", "2"}} {
		directory := t.TempDir()
		runGit := func(arguments ...string) []byte {
			testutil.RunProgram(t, "git", append([]string{"-C", directory, "-c", "index.version=" + format[1], "-c", "core.untrackedCache=true"}, arguments...)...)
			index, _ := os.ReadFile(filepath.Join(directory, ".git", "index"))
			return index
		}
		runGit("init", "-q", "--object-format", format[0])
		for _, name := range []string{"scene", "scene 2", "added"} {
			testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, name), []byte(name), 0o644))
		}
		staged := runGit("add", "scene", "scene 2")
		testutil.RequireNoError(t, os.Chtimes(filepath.Join(directory, "scene"), time.Time{}, time.Unix(1000, 0)))
		refreshed := runGit("status")
		testutil.RequireEqual(t, []bool{false, true}, []bool{bytes.Equal(staged, refreshed), AreGitIndexesEquivalent(staged, refreshed)})
		for _, arguments := range [][]string{{"add", "--intent-to-add", "added"}, {"add", "added"}, {"update-index", "--chmod=+x", "scene"}} {
			previous := runGit("status")
			testutil.RequireEqual(t, false, AreGitIndexesEquivalent(previous, runGit(arguments...)))
		}
	}
}

func TestAnnexedFileIsNoLockFile(t *testing.T) {
	for path, expected := range map[string]bool{
		"annex/objects/Xk/9p/KEY.lock": false, "modules/a/annex/objects/Xk/9p/KEY.lock/KEY.lock": false, "annex/index.lock": true, "refs/heads/annex/objects/a.lock": true,
	} {
		if actual := IsTransient(GitDirectoryName, path); actual != expected {
			t.Errorf("%q: expected %t, actual %t", path, expected, actual)
		}
	}
}
