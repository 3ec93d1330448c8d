package bench

import (
	"context"
	"fmt"
	"os/exec"
	"regexp"
)

const (
	productName = "pmesh"
	diskName    = "disk limit"
)

// program is one side of a comparison.
type program struct {
	name           string
	binary         string
	selectFunction func(Benchmark) MeasureFunc
}

// listPrograms returns the programs in the order in which they run in each round.
func listPrograms(ctx context.Context, options Options) ([]program, error) {
	selectPmesh := func(b Benchmark) MeasureFunc { return b.Pmesh }
	programs := []program{{productName, options.Cluster.Binary, selectPmesh}}
	for index, binary := range options.BaselineBinaries {
		programs = append(programs, program{fmt.Sprintf("baseline %d", index+1), binary, selectPmesh})
	}
	for _, binary := range options.SyncthingBinaries {
		version, err := readVersion(ctx, binary, "--version")
		if err != nil {
			return nil, err
		}
		programs = append(programs, program{"Syncthing " + version, binary, func(b Benchmark) MeasureFunc { return b.Syncthing }})
	}
	for _, binary := range options.ResticBinaries {
		version, err := readVersion(ctx, binary, "version")
		if err != nil {
			return nil, err
		}
		programs = append(programs, program{"restic " + version, binary, func(b Benchmark) MeasureFunc { return b.Restic }})
	}
	return append(programs, program{diskName, "", func(b Benchmark) MeasureFunc { return b.Disk }}), nil
}

func readVersion(ctx context.Context, binary, argument string) (string, error) {
	output, err := exec.CommandContext(ctx, binary, argument).Output()
	if err != nil {
		return "", fmt.Errorf("run %s %s: %w", binary, argument, err)
	}
	version := regexp.MustCompile(`\d+\.\d+\.\d+`).Find(output)
	if version == nil {
		return "", fmt.Errorf("%s %s printed %.80q, expected a version number", binary, argument, output)
	}
	return string(version), nil
}
