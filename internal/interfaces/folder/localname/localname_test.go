package localname

import (
	"strings"
	"testing"
)

func FuzzFormatSubstitute(f *testing.F) {
	for _, name := range []string{"a:b.mov", "CON", "nul .tar.gz", "end.", " ", "e\u0301", "\xff", "x.\u0301", strings.Repeat("映", 300) + ".mov"} {
		f.Add(name)
	}
	f.Fuzz(func(t *testing.T, name string) {
		if actual := FormatSubstitute(name); len(actual) > MaxSize || !IsValidOnWindows(actual) || !IsCanonical(actual) || IsPlain(actual) ||
			actual == FormatSubstitute(name+"?") {
			t.Fatalf("%q: expected a distinct name that every disk holds, actual %q", name, actual)
		}
	})
}

// Names on users' disks depend on this format.
func TestSubstituteFormat(t *testing.T) {
	if expected, actual := "why_~pm461cf5b65c.txt", FormatSubstitute("why?.txt"); expected != actual {
		t.Fatalf("expected %q, actual %q", expected, actual)
	}
}
