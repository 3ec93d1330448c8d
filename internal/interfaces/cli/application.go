package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"

	"github.com/spf13/cobra"

	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
)

// application holds the streams and global flags of one command line.
type application struct {
	Streams
	// directory is the value of --dir. Commands use resolveDirectory.
	directory string
	isJSON    bool
}

// resolveDirectory returns the peer's directory.
func (a *application) resolveDirectory() (string, error) {
	if directory := cmp.Or(a.directory, os.Getenv("PMESH_DIR")); directory != "" {
		return resolveLocalPath(directory)
	}
	return findDefaultDirectory()
}

// resolveLocalPath returns a path without "~" and ".." for a local path of the command line. Package filepath removes ".."
// lexically, which after a symlink, also one in $PWD, leads elsewhere than the system does. Windows too removes it lexically.
func resolveLocalPath(argument string) (string, error) {
	path := expandHome(argument)
	index := strings.LastIndex("/"+path+"/", "/../")
	if index < 0 || runtime.GOOS == "windows" {
		return path, nil
	}
	ancestor, rest := path[:index+len("..")], path[index+len(".."):]
	if !filepath.IsAbs(ancestor) {
		workingDirectory, err := os.Getwd()
		if err != nil {
			return "", err
		}
		ancestor = workingDirectory + "/" + ancestor
	}
	ancestor, err := filepath.EvalSymlinks(ancestor)
	if errors.Is(err, fs.ErrNotExist) {
		return "", errcode.NotFound.Errorf(`local path %q does not exist up to its last ".."`, path)
	}
	if rest != "" {
		ancestor = strings.TrimSuffix(ancestor, "/")
	}
	return ancestor + rest, err
}

// expandHome replaces a first path component "~". Windows shells pass it on, and others do in quotes or after "--dir=".
func expandHome(path string) string {
	rest, hasTilde := strings.CutPrefix(path, "~")
	if home, err := os.UserHomeDir(); err == nil && hasTilde && (rest == "" || os.IsPathSeparator(rest[0])) {
		return home + rest
	}
	return path
}

func findDefaultDirectory() (string, error) {
	dataDirectory, err := findDataDirectory()
	if err != nil {
		return "", fmt.Errorf("there is no default peer directory, so pass --dir or set PMESH_DIR: %w", err)
	}
	return filepath.Join(dataDirectory, "pmesh"), nil
}

func findDataDirectory() (string, error) {
	switch runtime.GOOS {
	case "windows":
		return os.UserCacheDir() // %LocalAppData%, which a roaming profile does not copy to other machines.
	case "darwin":
		return os.UserConfigDir() // ~/Library/Application Support
	}
	if directory := os.Getenv("XDG_DATA_HOME"); filepath.IsAbs(directory) {
		return directory, nil
	}
	home, err := os.UserHomeDir()
	return filepath.Join(home, ".local", "share"), err
}

func (a *application) openClient() (*client.Client, error) {
	directory, err := a.resolveDirectory()
	if err != nil {
		return nil, err
	}
	return client.Open(directory)
}

// runInDirectory returns the RunE function of a command that works on the peer's directory.
func (a *application) runInDirectory(run func(ctx context.Context, directory string, arguments []string) error) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		directory, err := a.resolveDirectory()
		if err != nil {
			return err
		}
		return run(command.Context(), directory, arguments)
	}
}

// runWithClient returns the RunE function of a command that calls the running peer.
func (a *application) runWithClient(run func(ctx context.Context, api *client.Client, arguments []string) error) func(*cobra.Command, []string) error {
	return a.runInDirectory(func(ctx context.Context, directory string, arguments []string) error {
		api, err := client.Open(directory)
		if err != nil {
			return err
		}
		defer api.Close()
		reportForwarding := sync.OnceFunc(func() {
			a.printNotice("this device is still catching up with the project, so another subscriber has answered")
		})
		err = run(client.ObserveForwarding(ctx, func(string) { reportForwarding() }), api, arguments)
		if errors.Is(err, client.ErrUnverifiedPeer) {
			return fmt.Errorf("%w: either another program has the port of the peer in %s, or that peer needs a restart "+
				"after an upgrade or a change of api.token", err, directory)
		}
		if networkErr, isNetwork := errors.AsType[*net.OpError](err); isNetwork && networkErr.Op == "dial" {
			return fmt.Errorf(`the peer in %s is not running; start it with "pmesh serve" or "pmesh service install" (%w)`, directory, networkErr)
		}
		return err
	})
}
