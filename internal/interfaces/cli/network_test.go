package cli_test

import (
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestLimitChangesOnlyTheGivenRate(t *testing.T) {
	runner := startRunners(t, 1)[0]
	runner.requireSuccess("limit", "--upload", " 20 Mbit/s", "--download", "1MiB")
	runner.requireSuccess("limit", "--download", "OFF")
	runner.requireFailure(2, `rate "fast"`, "limit", "--upload", "fast")
	runner.requireFailure(2, "below the minimum of 16 kB/s", "limit", "--upload", "10")
	testutil.RequireEqual(t, apitype.NetworkSettings{UploadLimit: 2_500_000}, decodeResult[apitype.NetworkSettings](runner, "limit"))
}
