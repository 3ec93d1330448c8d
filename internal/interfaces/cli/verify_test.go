package cli_test

import "testing"

func TestCompareCountsTheBlobsThatAFollowerLacks(t *testing.T) {
	runners := startRunners(t, 2)
	keeper, follower := runners[0], runners[1]
	keeperName := keeper.server.Node.DeviceName()
	follower.requireSuccess("project", "follow", "film")
	follower.requireOutput("film: 0 blobs only here, 0 only on "+keeperName+"\n", "compare", "film", keeperName)

	keeper.stdin = string(make([]byte, 1500))
	keeper.requireSuccess("put", "-", "film/note")
	exitCode, actual, _ := follower.runCommand("compare", "film", keeperName)
	if expected := "film: 0 blobs only here, 1 only on " + keeperName + "\n"; exitCode != 4 || actual != expected {
		t.Fatalf("expected exit code 4 and %q, actual %d and %q", expected, exitCode, actual)
	}

	keeper.requireFailure(1, "which is this device", "compare", "film", keeperName)
	follower.requireFailure(3, "unknown-device", "compare", "film", "unknown-device")
	follower.requireSuccess("project", "create", "sound")
	follower.requireFailure(1, "does not subscribe", "compare", "sound", keeperName)
}
