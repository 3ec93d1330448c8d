package cli_test

import (
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/units"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// printedTimePattern matches a time with any precision, with or without an offset.
var printedTimePattern = regexp.MustCompile(`\d{4}-\d\d-\d\d[T ]\d\d:\S+`)

func TestPrintedTimesSelectWhatTheyDescribe(t *testing.T) {
	runner := startRunners(t, 1)[0]
	for _, content := range []string{"1", "2", "3"} {
		runner.server.WriteFile("film/day/a", content)
	}
	runner.server.WriteFile("film/day/b", "later")
	modTime := printedTimePattern.FindString(runner.requireSuccess("ls", "-l", "film/day/b"))
	runner.requireOutput("film/day/b\n", "find", "film", "--after", modTime)
	runner.requireOutput("film/day/a\n", "find", "film", "--before", modTime)

	times := printedTimePattern.FindAllString(runner.requireSuccess("history", "film/day/a"), -1)
	deviceName := strings.Fields(strings.SplitAfter(runner.requireSuccess("history", "film/day/a"), times[0])[1])[0]
	runner.requireSuccess("device", "revert", deviceName, "--since", times[0])
	runner.requireOutput("2", "cat", "film/day/a")
	runner.requireSuccess("restore", "film/day", "--at", times[2], "--delete-newer")
	runner.requireOutput("1", "cat", "film/day/a")
	runner.requireSuccess("restore", "film/day/a", "--at", times[1])
	runner.requireOutput("2", "cat", "film/day/a")
}

func TestPrintedAdmissionTimeIsExact(t *testing.T) {
	runners := startRunners(t, 3)
	devices := decodeResult[apitype.DeviceList](runners[0], "device", "list").Devices
	times := printedTimePattern.FindAllString(runners[0].requireSuccess("device", "list"), -1)
	founderIndex := slices.IndexFunc(devices, func(device apitype.Device) bool { return device.AdmittedAt.IsZero() })
	admitted := slices.Delete(slices.Clone(devices), founderIndex, founderIndex+1)
	testutil.RequireEqual(t, len(admitted), len(times))
	for index, device := range admitted {
		parsed, err := units.ParseTime(times[index], time.Now())
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, device.AdmittedAt.UnixNano(), parsed.UnixNano())
	}
}
