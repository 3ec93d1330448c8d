package cli_test

import (
	"strings"
	"testing"
)

func TestMembershipCommandsListTheirSideEffects(t *testing.T) {
	runners := startRunners(t, 2)
	founder := runners[0]
	_, invite, _ := founder.runCommand("invite", "--member", "bob", "--uses", "2")
	commandRunner{t: t, directory: t.TempDir()}.requireSuccess("join", strings.TrimSpace(invite), "--name", "laptop", "--no-mdns")
	founder.requireNotices(0, []string{"cancels the open invite", `member "bob"`}, "member", "remove", "bob")

	founder.requireSuccess("project", "set", "film", "--copies", "5")
	founder.requireSuccess("wait")
	runners[1].requireNotices(1, []string{`copies of project "film" from 5 to 3`},
		"recover", "peer0", "--since", "2000-01-01", "--key", founder.directory+"/recovery.key")
}
