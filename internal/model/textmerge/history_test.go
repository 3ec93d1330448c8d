package textmerge

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// BenchmarkGitHistory replays each file that both parents of a merge commit changed, in the git repository that
// PMESH_MERGE_HISTORY names, and compares the results with those of git merge-file.
func BenchmarkGitHistory(b *testing.B) {
	repository := os.Getenv("PMESH_MERGE_HISTORY")
	if repository == "" {
		b.Skip("PMESH_MERGE_HISTORY is not set")
	}
	runGit := func(arguments ...string) ([]byte, error) {
		return exec.CommandContext(b.Context(), "git", append([]string{"-C", repository}, arguments...)...).Output()
	}
	listLines := func(arguments ...string) []string {
		output, _ := runGit(arguments...)
		return strings.FieldsFunc(string(output), func(character rune) bool { return character == '\n' || character == 0 })
	}
	directory := b.TempDir()
	counts := map[string]float64{}
	compareFile := func(merge string, commits [3]string, name string) {
		var versions [3][]byte
		var paths [3]string
		for index, commit := range commits {
			var err error
			if versions[index], err = runGit("cat-file", "blob", commit+":"+name); err != nil || bytes.Contains(versions[index], []byte{0}) {
				return
			}
			paths[index] = filepath.Join(directory, string(rune('a'+index)))
			if err := os.WriteFile(paths[index], versions[index], 0o600); err != nil {
				b.Fatal(err)
			}
		}
		if bytes.Equal(versions[1], versions[2]) {
			return
		}
		expected, gitErr := runGit("merge-file", "-p", paths[1], paths[0], paths[2])
		actual, err := Merge(GetFormat(name), versions[0], versions[1], versions[2])
		committed, _ := runGit("cat-file", "blob", merge+":"+name)
		switch {
		case err != nil && gitErr != nil:
			counts["neither"]++
		case err != nil:
			counts["only-git"]++
			b.Logf("%s %s: %v", merge, name, err)
		case gitErr != nil && bytes.Equal(actual, committed):
			counts["only-pmesh-as-committed"]++
		case gitErr != nil && slices.Equal(slices.Sorted(strings.FieldsSeq(string(actual))), slices.Sorted(strings.FieldsSeq(string(committed)))):
			counts["only-pmesh-in-other-order"]++
		case gitErr != nil:
			counts["only-pmesh-not-as-committed"]++
			b.Logf("%s %s: differs from the manual resolution", merge, name)
		case bytes.Equal(actual, expected):
			counts["both-equal"]++
		default:
			counts["both-different"]++
			b.Logf("%s %s: differs from git's result", merge, name)
		}
	}
	for b.Loop() {
		clear(counts)
		for _, line := range listLines("rev-list", "--min-parents=2", "--max-parents=2", "--parents", "HEAD") {
			commits := strings.Fields(line)
			bases := listLines("merge-base", commits[1], commits[2])
			if len(bases) == 0 {
				continue
			}
			listChanged := func(commit string) []string {
				return listLines("diff-tree", "-r", "-z", "--name-only", "--diff-filter=M", bases[0], commit)
			}
			changedInFirst := listChanged(commits[1])
			for _, name := range listChanged(commits[2]) {
				if slices.Contains(changedInFirst, name) {
					compareFile(commits[0], [3]string{bases[0], commits[1], commits[2]}, name)
				}
			}
		}
	}
	if len(counts) == 0 {
		b.Fatalf("expected file merges in %s, actual none", repository)
	}
	for unit, count := range counts {
		b.ReportMetric(count, unit)
	}
}
