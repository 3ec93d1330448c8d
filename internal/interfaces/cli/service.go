package cli

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/permanode-mesh/pmesh/internal/base/config"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/interfaces/service"
)

type serviceStatus struct {
	Name       string `json:"name"`
	Installed  bool   `json:"installed"`
	Running    bool   `json:"running"`
	Definition string `json:"definition,omitempty"`
	Log        string `json:"log,omitempty"`
}

func (s serviceStatus) addRows(rows table) {
	rows.addRow("Service", s.Name)
	rows.addRow("Installed", strconv.FormatBool(s.Installed))
	rows.addRow("Peer running", strconv.FormatBool(s.Running))
	if s.Installed {
		rows.addRow("Definition", s.Definition)
		rows.addRow("Log", s.Log)
	}
	if s.Installed && runtime.GOOS == "darwin" {
		rows.addRow("Permissions", "in System Settings, Privacy & Security, allow pmesh Local Network and, for synced folders, Full Disk Access")
	}
}

func newServiceCommand(app *application) *cobra.Command {
	return newParentCommand("service", "Run the peer in the background whenever you are logged in",
		newServiceSubcommand(app, "install", "Start the peer now and at each login, or restart it", installService),
		newServiceSubcommand(app, "uninstall", "Stop the peer and no longer start it at login; no data is deleted",
			func(ctx context.Context, registration *service.Service, _ string) error {
				return registration.Uninstall(ctx)
			}),
		newServiceSubcommand(app, "status", "Show whether the service is installed and the peer is running",
			func(context.Context, *service.Service, string) error { return nil }),
		&cobra.Command{Use: "run HEXADECIMAL_DIRECTORY", Hidden: true, Args: cobra.ExactArgs(1), RunE: runScheduledTask},
	)
}

// newServiceSubcommand returns a command that calls change and then prints the service's status.
func newServiceSubcommand(app *application, name, description string, change func(ctx context.Context, registration *service.Service, directory string) error) *cobra.Command {
	return &cobra.Command{
		Use:   name,
		Short: description,
		Args:  requireNoArguments,
		RunE: app.runInDirectory(func(ctx context.Context, directory string, _ []string) error {
			registration, err := newServiceRegistration(directory)
			if err != nil {
				return err
			}
			if err := change(ctx, registration, directory); err != nil {
				return err
			}
			status := serviceStatus{Name: registration.Name, Installed: registration.IsInstalled(), Running: service.IsPeerRunning(ctx, directory)}
			if status.Installed {
				status.Definition, status.Log = registration.DefinitionPath, registration.Log
			}
			return printResult(app, status, status.addRows)
		}),
	}
}

func newServiceRegistration(directory string) (*service.Service, error) {
	defaultDirectory, err := findDefaultDirectory()
	if err != nil {
		return nil, err
	}
	return service.New(directory, defaultDirectory)
}

func installService(ctx context.Context, registration *service.Service, directory string) error {
	if _, err := config.Load(directory); err != nil {
		return err
	}
	if executable, _ := os.Executable(); strings.Contains(filepath.ToSlash(executable), "/go-build") {
		return fmt.Errorf(`%s is a temporary binary of "go run"; use "go install ./cmd/pmesh" and run that one`, executable)
	}
	if err := registration.Reinstall(ctx, directory); err != nil {
		return err
	}
	if !service.WaitForPeer(ctx, directory) {
		return errcode.Incomplete.Errorf("service %s is installed, but the peer does not answer yet; see its log: %s", registration.Name, registration.Log)
	}
	return nil
}

func runScheduledTask(command *cobra.Command, arguments []string) error {
	directory, log, err := service.EnterScheduledTask(arguments[0])
	if err != nil {
		return err
	}
	defer log.Close()
	logger := slog.New(slog.NewTextHandler(service.NewLogWriter(directory, log), nil))
	if err = runPeer(command.Context(), directory, logger); err != nil {
		logger.Error("the peer stopped", "error", err)
	}
	return err
}
