package ignore

import "testing"

func TestExclusionOfARepositoryDoesNotEndAnAllowlist(t *testing.T) {
	if !Parse("*\n.git/\n!*/\n!*.mov\n").IsIgnored(".git", true) {
		t.Error("expected .git to be ignored, actual included")
	}
}
