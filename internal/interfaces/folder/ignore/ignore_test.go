package ignore

import (
	"fmt"
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestRules(t *testing.T) {
	rules := Parse("\ufeff/renders\r\n# comment\r\n\r\ncache/  \r\n*.log\n!keep.log\n!included.tmp\nproxies/**\n!proxies/final\n**/peaks/*.pek\ntake[!0-9]\n\\#notes\nCafe\u0301")
	for path, expected := range map[string]bool{
		"renders": true, "day1/renders": false, "day1/cache/": true, "cache": false, "a/b.log": true, "a/keep.log": false,
		"other.tmp": true, "included.tmp": false, "proxies/": false, "proxies/draft": true, "proxies/final": false,
		"a/b/peaks/x.pek": true, "takeA": true, "take1": false, "#notes": true, "# comment": false, "Caf\u00e9": true,
		"day1/.DS_Store": true, "~$script.docx": true, "System Volume Information/": true, "Cargo.lock": false, FileName: false, "clip.mov": false,
	} {
		entryPath, isDirectory := strings.CutSuffix(path, "/")
		if actual := rules.IsIgnored(entryPath, isDirectory); expected != actual {
			t.Errorf("%q: expected %t, actual %t", path, expected, actual)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add("**/a/**\n![\n\\\n/\n", "a/b")
	f.Fuzz(func(t *testing.T, text, path string) {
		Parse(text).IsIgnored(path, true)
		if Parse(text+"\n!clip.mov").IsIgnored("clip.mov", false) {
			t.Fatalf("expected the last rule to override %q", text)
		}
	})
}

func TestDefaultsCoverTheFilesOfNASServersAndCustomIcons(t *testing.T) {
	rules := Parse("!/Edit/\n")
	for _, name := range []string{"@eaDir", "#recycle", "@Recycle", ".@__thumb", ".AppleDouble", "Icon\r", ".DS_Store"} {
		if !rules.IsIgnored("Edit/"+name, true) || rules.IsIgnored("Edit/Icons", true) {
			t.Errorf("expected %q, and not Icons, to be ignored", name)
		}
	}
}

// BenchmarkIsIgnored tests 100,000 paths against 300 rules.
func BenchmarkIsIgnored(b *testing.B) {
	var text strings.Builder
	for index := range 50 {
		fmt.Fprintf(&text, "*.ext%d\n/renders/%[1]d/\n**/cache%[1]d/**\n!day*/take[0-9]%[1]d*.mov\n*[Pp]roxy%[1]d*\n**/a*/**/*%[1]d?[xy]\n", index)
	}
	rules, paths := Parse(text.String()), make([]string, 100_000)
	for index := range paths {
		paths[index] = fmt.Sprintf("day%d/camera A/card %d/A%06dC003.mov", index/5000, index/100, index)
	}
	for b.Loop() {
		for _, path := range paths {
			rules.IsIgnored(path, false)
		}
	}
}

func TestRulesThatCannotMatchGetAWarning(t *testing.T) {
	for line, expected := range map[string]int{
		`Render Cache\`: 1, `Render Cache\Previews`: 1, `./Render Cache/`: 1, `!../x`: 1, `a//b`: 1, `[a`: 1, `/`: 1,
		`/Render Cache/`: 0, `\#notes`: 0, `a\ `: 0, `a\\b`: 0, `# ./comment\`: 0, `.*`: 0, `**/x`: 0, ``: 0,
	} {
		testutil.RequireIdentical(t, line, expected, len(Parse(line).ListWarnings()))
	}
}
