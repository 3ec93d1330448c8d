package cli

import (
	"runtime"
	"runtime/debug"
	"strings"

	"github.com/spf13/cobra"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/peer"
)

// sourceVersion is the version of a build from an untagged checkout.
const sourceVersion = "v0.3.0-dev"

// releaseVersion is empty unless pmesh-release sets it through the linker, which cannot set a constant.
var releaseVersion string

func newVersionCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Show the version of this binary",
		Args:  requireNoArguments,
		RunE: func(*cobra.Command, []string) error {
			info := readBuildInfo()
			line := "pmesh " + info.Version + " " + info.GoVersion + " " + info.Platform
			if info.Faults {
				line += " with fault injection"
			}
			return printResult(app, info, func(rows table) { rows.addRow(line) })
		},
	}
}

func readBuildInfo() apitype.BuildInfo {
	return apitype.BuildInfo{Version: selectVersion(), GoVersion: runtime.Version(), Platform: runtime.GOOS + "/" + runtime.GOARCH, Faults: peer.HasFaultHooks}
}

// selectVersion replaces the "v0.0.0" with which Go starts the version of a commit that follows no tag.
func selectVersion() string {
	build, isPresent := debug.ReadBuildInfo()
	switch {
	case releaseVersion != "":
		return releaseVersion
	case !isPresent || !strings.HasPrefix(build.Main.Version, "v"):
		return sourceVersion
	}
	return strings.Replace(build.Main.Version, "v0.0.0-", sourceVersion+".", 1)
}
