package ignore

import "testing"

func TestExclusionOfARepositoryDoesNotEndAnAllowlist(t *testing.T) {
	if !Parse("*\n.git/\n!*/\n!*.mov\n").IsIgnored(".git", true) {
		t.Error("expected .git to be ignored, actual included")
	}
}

func TestExceptionForHEADDoesNotIncludeARepository(t *testing.T) {
	for text, expected := range map[string]bool{
		".git/*\n!.git/HEAD\n": true, "*\n!*/\n!HEAD\n!config\n": true, ".git/*\n!.git/HEAD\n!.git\n": false, "objects/\nconfig\n": false,
	} {
		if actual := Parse(text).IsIgnored(".git", true); actual != expected {
			t.Errorf("%q: expected %t, actual %t", text, expected, actual)
		}
	}
}
