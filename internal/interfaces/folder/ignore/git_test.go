//go:build linux

package ignore

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/model/saverule"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// isBelowIgnored is the verdict for an entry whose ancestors may be ignored.
func isBelowIgnored(rules *Rules, path string, isDirectory bool) bool {
	for index := range path {
		if path[index] == '/' && rules.IsIgnored(path[:index], true) {
			return true
		}
	}
	return rules.IsIgnored(path, isDirectory)
}

func generateRules(random *rand.Rand) (text string) {
	parts := []string{
		"a", "a", "b", "b", "ab", "A", "1", ".mov", "é", " ", "-", "]", "[", "#", "!", "/", "/", "/", "*", "*", "*", "?", "**/", "/**", "/**/", "**", "***",
		`\`, `\*`, `\ `, `\a`, `\/`, `\!`, `\#`, `\[`, "[ab]", "[!a]", "[^b]", "[a-b]", "[b-a]", "[]a]", "[!]]", "[a-]", "[-a]", `[\]]`, `[A-\a]`, "[a-b-1]", "[/a]",
		"[[:alpha:]]", "[[:digit:][:upper:]]", "[![:punct:]]", "[[:space:]-]", "[[:bad:]]", "[[:a]", "[[:]", ".tmp", "\r",
	}
	// Releases of git differ in "**" directly after a literal prefix.
	versionDependent := regexp.MustCompile(`^!?/?[^*?[\\]*[^*?[\\/]\*\*.*/|/[^*?[\\]*[^*?[\\/]\*\*`)
	for lineCount := 1 + random.IntN(5); lineCount > 0; {
		line := []string{"", "", "", "!", "!", "/", "!/"}[random.IntN(7)]
		for range 1 + random.IntN(5) {
			line += parts[random.IntN(len(parts))]
		}
		if testutil.IsFullSize() || !versionDependent.MatchString(line) {
			text, lineCount = text+line+[]string{"\n", "\n", "\r\n", " \n", "/\n"}[random.IntN(5)], lineCount-1
		}
	}
	return text
}

func TestVerdictsEqualThoseOfGit(t *testing.T) {
	directory, git := t.TempDir(), testutil.FindProgram(t, "git")
	testutil.RunProgram(t, "git", "init", "-q", directory)
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, "defaults"), []byte(strings.Join(append(ListSystemPatterns(), strings.Fields(strings.Join(saverule.ListTemporaryPatterns(), " "))...), "\n")), 0o644))
	isDirectory, parents := map[string]bool{}, []string{""}
	for index := 0; index < len(parents); index++ {
		for _, name := range []string{"a", "b", "Edit", "ab", "a.mov", "b.tmp", "A", "1", "é", "a ", " ", "-", "]", "[", "#a", "!", "*", `\`, "Icon\r", "#recycle"} {
			path := parents[index] + name
			if isDirectory[path] = (name == "a" || name == "b" || name == "Edit") && strings.Count(path, "/") < 3; isDirectory[path] {
				parents = append(parents, path+"/")
				testutil.RequireNoError(t, os.Mkdir(filepath.Join(directory, path), 0o755))
			}
		}
	}
	var paths strings.Builder
	for path := range isDirectory {
		fmt.Fprintf(&paths, "./%s\x00", path)
	}
	random := rand.New(rand.NewPCG(1, 2))
	texts := []string{"*\n!*/\n!*.mov\n", "!/Edit/\n", "a/**/\n!b/**\n", "**/a/**/b/**/*.mov\n", "/*\n!/a\n/a/*\n!/a/b\n"}
	for range testutil.SelectSize(400, 20_000) {
		texts = append(texts, generateRules(random))
	}
	for _, text := range texts {
		testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, ".gitignore"), []byte(text), 0o644))
		command := exec.CommandContext(t.Context(), git, "-c", "core.ignoreCase=false", "-c", "core.excludesFile=defaults", "check-ignore", "--no-index", "--stdin", "-z")
		command.Dir, command.Stdin, command.Stderr = directory, strings.NewReader(paths.String()), t.Output()
		output, err := command.Output()
		if command.ProcessState.ExitCode() != 1 {
			testutil.RequireNoError(t, err)
		}
		expected, rules := map[string]bool{}, Parse(text)
		for path := range strings.SplitSeq(string(output), "\x00") {
			expected[strings.TrimPrefix(path, "./")] = true
		}
		for path := range isDirectory {
			if actual := isBelowIgnored(rules, path, isDirectory[path]); actual != expected[path] {
				t.Fatalf("rules %q, path %q: expected %t, actual %t", text, path, expected[path], actual)
			}
		}
	}
}
