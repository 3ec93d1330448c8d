package launcher

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/permanode-mesh/pmesh/apitype"
)

const productPackage = "github.com/permanode-mesh/pmesh/cmd/pmesh"

// FindBinary returns the path of a pmesh binary. Inside a checkout it builds one in buildDirectory, so
// that the peers match the source. Elsewhere it searches the directory of this executable, then PATH.
func FindBinary(ctx context.Context, buildDirectory string) (string, error) {
	if exec.CommandContext(ctx, "go", "list", "-find", productPackage).Run() == nil {
		return BuildBinary(ctx, buildDirectory)
	}
	if executable, err := os.Executable(); err == nil {
		if path, err := exec.LookPath(filepath.Join(filepath.Dir(executable), "pmesh")); err == nil {
			return path, nil
		}
	}
	path, err := exec.LookPath("pmesh")
	if err != nil {
		return "", fmt.Errorf("pass --pmesh PATH or run inside the source checkout: %w", err)
	}
	return path, nil
}

// BuildBinary compiles pmesh with its fault hooks into outputDirectory and returns the binary's path.
// The working directory must be inside the checkout.
func BuildBinary(ctx context.Context, outputDirectory string) (string, error) {
	command := exec.CommandContext(ctx, "go", "build", "-buildvcs=false", "-tags", "faults", "-ldflags=-w",
		"-o", outputDirectory+string(filepath.Separator), productPackage)
	command.Env = append(os.Environ(), "CGO_ENABLED=0")
	if output, err := command.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build %s: %w\n%s", productPackage, err, output)
	}
	return exec.LookPath(filepath.Join(outputDirectory, "pmesh"))
}

// ReadBuildInfo returns what "pmesh version" reports for binary.
func ReadBuildInfo(ctx context.Context, binary string) (info apitype.BuildInfo, err error) {
	output, err := exec.CommandContext(ctx, binary, "version", "--json").Output()
	if err == nil {
		err = json.Unmarshal(output, &info)
	}
	if err != nil {
		return info, fmt.Errorf("run %s version: %w", binary, err)
	}
	return info, nil
}
