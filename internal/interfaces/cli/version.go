package cli

import (
	"cmp"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/peer"
)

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
	info := apitype.BuildInfo{Version: "(devel)", GoVersion: runtime.Version(), Platform: runtime.GOOS + "/" + runtime.GOARCH, Faults: peer.HasFaultHooks}
	if build, isPresent := debug.ReadBuildInfo(); isPresent {
		info.Version = cmp.Or(releaseVersion, build.Main.Version, info.Version)
	}
	return info
}
