package cli_test

import "testing"

func TestUnpinSaysWhetherItEndedAnything(t *testing.T) {
	runners := startRunners(t, 2)
	writer, follower := runners[0], runners[1]
	follower.requireSuccess("project", "follow", "film")
	writer.stdin = "content"
	writer.requireSuccess("put", "-", "film/clip")
	follower.requireSuccess("wait")
	for _, command := range []string{"pin", "fetch"} {
		follower.requireOutput("Nothing to unpin at or below film\n", "unpin", "film")
		follower.requireSuccess(command, "film/clip")
		follower.requireOutput("Unpinned film\n", "unpin", "film")
	}
}
