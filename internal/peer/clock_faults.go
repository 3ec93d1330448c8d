//go:build faults

package peer

import (
	"os"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
)

// HasFaultHooks reports whether the binary was built with the tag "faults".
const HasFaultHooks = true

const clockOffsetVariable = "PMESH_CLOCK_OFFSET_MS"

func readClockOffset() (time.Duration, error) {
	text := os.Getenv(clockOffsetVariable)
	if text == "" {
		return 0, nil
	}
	offset, err := time.ParseDuration(text + "ms")
	if err != nil {
		return 0, errcode.Invalid.Errorf("%s %.80q is not a number of milliseconds within 292 years", clockOffsetVariable, text)
	}
	return offset, nil
}
