package main

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
)

// clusterFlags are common to the commands that start peers.
type clusterFlags struct {
	binary      string
	directory   string
	environment []string
	settings    []string
}

func (f *clusterFlags) registerFlags(root *cobra.Command) {
	flags := root.PersistentFlags()
	flags.StringVar(&f.binary, "pmesh", "", "`PATH` of the pmesh binary (default: built from the checkout, or else the installed one)")
	flags.StringVar(&f.directory, "dir", "", "keep the peers' directories in `DIR` (default: a temporary directory)")
	flags.StringArrayVar(&f.environment, "env", nil, "add `NAME=VALUE` to every peer's environment; repeatable")
	flags.StringArrayVar(&f.settings, "config", nil, "set `KEY=VALUE`, in TOML syntax, in every peer's config.toml; repeatable")
}

// runWithOptions calls run with the resolved flags, and then removes the temporary files.
func (f *clusterFlags) runWithOptions(command *cobra.Command, run func(launcher.Options) error) (err error) {
	for _, variable := range f.environment {
		if !strings.Contains(variable, "=") {
			return usageError{fmt.Errorf("--env %q is not NAME=VALUE", variable)}
		}
	}
	temporaryDirectory, err := os.MkdirTemp("", "pmesh-cluster-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(temporaryDirectory)) }()

	options := launcher.Options{
		Directory: cmp.Or(f.directory, filepath.Join(temporaryDirectory, "peers")), Environment: f.environment, Settings: f.settings,
		Logger: slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil)),
	}
	if binary := cmp.Or(f.binary, os.Getenv(binaryVariable)); binary != "" {
		options.Binary, err = exec.LookPath(binary)
	} else {
		command.PrintErrln("Preparing the pmesh binary; a first build can take a few minutes.")
		options.Binary, err = launcher.FindBinary(command.Context(), temporaryDirectory)
	}
	if err != nil {
		return fmt.Errorf("find the pmesh binary: %w", err)
	}
	return run(options)
}

// requireEmptyDirectory is for the commands that need a new mesh.
func (f *clusterFlags) requireEmptyDirectory() error {
	if entries, _ := os.ReadDir(f.directory); len(entries) > 0 {
		return fmt.Errorf("--dir %s is not empty", f.directory)
	}
	return nil
}
