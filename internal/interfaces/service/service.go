// Package service runs a peer at each login of the current user, through systemd, launchd or the
// Windows Task Scheduler.
package service

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/xml"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/permanode-mesh/pmesh/internal/base/atomicfile"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
)

// LogFileName is the log in the peer directory, on systems without a journal.
const LogFileName = "service.log"

// Service is the registration of one peer directory with the system's service manager.
type Service struct {
	// Name identifies the service to its manager.
	Name string
	// DefinitionPath is the file that exists while the service is installed.
	DefinitionPath string
	// Log is the path of the peer's log, or the command that shows it.
	Log string

	definition []byte
	// parseDirectory returns the peer directory in a definition for the same manager, or "".
	parseDirectory func(definition []byte) string
	// loadSteps register the definition and start the peer. unloadSteps reverse that.
	loadSteps, unloadSteps []step
	// stopStep ends the peer until the next login. It may fail if that is not running.
	stopStep step
	// probe is a command that succeeds only if there is something to unload. If it is nil, there always is.
	probe []string
}

// step is one command of the service manager.
type step struct {
	command []string
	// mayFail is set if the command fails when its goal is already met.
	mayFail bool
}

func newStep(command ...string) step { return step{command: command} }

// target is what a service runs. Its paths are absolute.
type target struct{ name, executable, directory string }

// New describes the service that runs this executable on directory. The service of defaultDirectory is
// named "pmesh", and any other has a hash of its directory appended. A service that was installed through
// another path to the same directory keeps its name.
func New(directory, defaultDirectory string) (*Service, error) {
	described, err := describeService(directory, defaultDirectory)
	if err != nil || described.IsInstalled() {
		return described, err
	}
	parent := filepath.Dir(described.DefinitionPath)
	entries, _ := os.ReadDir(parent) // It is absent until a service is installed.
	for _, entry := range entries {
		if !strings.Contains(entry.Name(), "pmesh") || !entry.Type().IsRegular() {
			continue
		}
		definition, _ := os.ReadFile(filepath.Join(parent, entry.Name()))
		if other := described.parseDirectory(definition); isSameDirectory(directory, other) {
			if installed, err := describeService(other, defaultDirectory); err == nil && installed.IsInstalled() {
				return installed, nil
			}
		}
	}
	return described, nil
}

func isSameDirectory(first, second string) bool {
	firstInfo, firstErr := os.Stat(first)
	secondInfo, secondErr := os.Stat(second)
	return firstErr == nil && secondErr == nil && os.SameFile(firstInfo, secondInfo)
}

// cutBetween returns the text after the first prefix, up to the next suffix.
func cutBetween(text []byte, prefix, suffix string) string {
	_, rest, _ := strings.Cut(string(text), prefix)
	between, _, _ := strings.Cut(rest, suffix)
	return between
}

func describeService(directory, defaultDirectory string) (*Service, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	peer, err := newTarget(executable, directory, defaultDirectory)
	if err != nil {
		return nil, err
	}
	switch runtime.GOOS {
	case "darwin":
		return newLaunchdService(peer)
	case "windows":
		return newScheduledTask(peer)
	}
	return newSystemdService(peer)
}

func newTarget(executable, directory, defaultDirectory string) (target, error) {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return target{}, err
	}
	for _, path := range []string{executable, directory} {
		if !utf8.ValidString(path) || strings.ContainsFunc(path, unicode.IsControl) {
			return target{}, errcode.Invalid.Errorf("a service cannot use the path %q, which has a control character or invalid UTF-8", path)
		}
	}
	peer := target{name: "pmesh", executable: executable, directory: directory}
	if directory != defaultDirectory {
		peer.name += fmt.Sprintf("-%.4x", sha256.Sum256([]byte(directory)))
	}
	return peer, nil
}

// IsInstalled reports whether the definition exists.
func (s *Service) IsInstalled() bool {
	_, err := os.Lstat(s.DefinitionPath)
	return !errors.Is(err, fs.ErrNotExist)
}

// Install registers and starts a service that is not installed. If the manager refuses, the definition is removed.
func (s *Service) Install(ctx context.Context) error {
	if err := os.MkdirAll(filepath.Dir(s.DefinitionPath), 0o700); err != nil {
		return err
	}
	if err := atomicfile.Write(s.DefinitionPath, s.definition); err != nil {
		return err
	}
	if err := runSteps(ctx, s.loadSteps...); err != nil {
		return errors.Join(err, os.Remove(s.DefinitionPath))
	}
	return nil
}

// Reinstall is Install for the peer in directory, whose service may be installed. It refuses a peer that runs outside
// the service, which shows only once that has stopped. A service that was installed then stays so.
func (s *Service) Reinstall(ctx context.Context, directory string) error {
	const shutdownTimeout = 5 * time.Second // Only systemd waits for the end of the process.
	if s.IsInstalled() && runSteps(ctx, s.stopStep) == nil {
		shutdownCtx, cancel := context.WithTimeout(ctx, shutdownTimeout)
		defer cancel()
		pollUntil(shutdownCtx, func(ctx context.Context) bool { return !IsPeerRunning(ctx, directory) })
	}
	if IsPeerRunning(ctx, directory) {
		return errcode.Conflict.Errorf(`the peer in %s is already running; stop that "pmesh serve" and repeat this command`, directory)
	}
	if err := s.Uninstall(ctx); err != nil {
		return err
	}
	if err := s.Install(ctx); err != nil {
		return fmt.Errorf(`%w; no service is installed now: run this command in your own login session, without sudo, or use "pmesh serve" instead`, err)
	}
	return nil
}

// Uninstall stops the service and removes its definition, if it is installed. The peer's data stays.
func (s *Service) Uninstall(ctx context.Context) error {
	if !s.IsInstalled() {
		return nil
	}
	if s.probe == nil || runSteps(ctx, newStep(s.probe...)) == nil {
		if err := runSteps(ctx, s.unloadSteps...); err != nil {
			return err
		}
	}
	if s.probe != nil {
		// launchd unloads asynchronously, and refuses to load the same label until it has finished.
		if !pollUntil(ctx, func(ctx context.Context) bool { return runSteps(ctx, newStep(s.probe...)) != nil && ctx.Err() == nil }) {
			return fmt.Errorf("service %s is still loaded after %s", s.Name, transitionTimeout)
		}
	}
	return os.Remove(s.DefinitionPath)
}

func runSteps(ctx context.Context, steps ...step) error {
	for _, step := range steps {
		output, err := exec.CommandContext(ctx, step.command[0], step.command[1:]...).CombinedOutput()
		if err != nil && !step.mayFail {
			return fmt.Errorf("%s: %s (%w)", strings.Join(step.command, " "), bytes.Join(bytes.Fields(output), []byte(" ")), err)
		}
	}
	return nil
}

func escapeXML(text string) string {
	var escaped strings.Builder
	_ = xml.EscapeText(&escaped, []byte(text)) // A strings.Builder returns no error.
	return escaped.String()
}
