package copies

import (
	"testing"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestConfirmersOfAReleaseSpanTheMembers(t *testing.T) {
	for _, test := range []struct {
		memberCount          int
		confirmers, expected string
	}{{3, "aab", "ab"}, {3, "aabc", "abc"}, {2, "aaab", "aab"}, {1, "aaa", "aaa"}} {
		var members []string
		actual := ""
		for _, member := range test.confirmers {
			if extended, isAccepted := (ReleaseRule{CopyCount: 3, MemberCount: test.memberCount}).addConfirmer(members, string(member)); isAccepted {
				members, actual = extended, actual+string(member)
			}
		}
		testutil.RequireEqual(t, test.expected, actual)
	}
}
