//go:build linux

package folder_test

import "testing"

func TestNameThatIsAShortAliasGetsASubstitute(t *testing.T) {
	a, b := startPair(t, windows, snapshot{"longfilename.mov": "long"})
	a.WriteFile("longfi~1.mov", "short")
	expectContents([]string{"long", "short"}, a, b)
	b.WriteFile(b.findPath("short"), "edited")
	a.waitForFiles(snapshot{"longfilename.mov": "long", "longfi~1.mov": "edited"})
}
