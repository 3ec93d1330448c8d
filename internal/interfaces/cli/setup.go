package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/user"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/base/config"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api"
	"github.com/permanode-mesh/pmesh/internal/interfaces/service"
	"github.com/permanode-mesh/pmesh/internal/peer"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

func newSetupCommand(app *application) *cobra.Command {
	var isPrintOnly bool
	command := &cobra.Command{
		Use:   "setup",
		Short: "Create or join a mesh and start the peer, in a browser",
		Long: `Open a page that creates or joins a mesh and starts the peer, and print its sign-in link.
If the peer is running, open its page instead. Without the service, the peer runs until this command is interrupted.`,
		Args: requireNoArguments,
	}
	settings := addNetworkFlags(command)
	command.Flags().BoolVar(&isPrintOnly, "no-browser", false, "only print the sign-in link")
	command.RunE = app.runInDirectory(func(ctx context.Context, directory string, _ []string) error {
		if !service.IsPeerRunning(ctx, directory) {
			return app.runSetup(ctx, directory, *settings, isPrintOnly)
		}
		running, err := client.Open(directory)
		if err != nil {
			return err
		}
		defer running.Close()
		return app.openPeerPage(ctx, running, isPrintOnly)
	})
	return command
}

func (a *application) runSetup(ctx context.Context, directory string, settings config.Config, isPrintOnly bool) error {
	ctx, cancel := context.WithCancel(ctx)
	logger := slog.New(slog.NewTextHandler(a.Stderr, nil))
	steps := &installer{ctx: ctx, directory: directory, settings: settings, logger: logger}
	defer func() {
		cancel()
		_ = steps.waitForPeer() // An error of the setup comes first.
	}()
	redirectDirectory, err := os.MkdirTemp("", "pmesh-setup-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(redirectDirectory)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	defer listener.Close()
	server := api.NewSetupServer(listener, steps, logger)
	result := make(chan error, 1)
	go func() { result <- server.Serve(ctx) }() // Some browsers keep their opener running.
	if err := a.showSignInLink(server.CreateSignInLink(), redirectDirectory, isPrintOnly); err != nil {
		return err
	}
	if err := <-result; err != nil {
		return err
	}
	return steps.waitForPeer()
}

// installer implements api.Installer.
type installer struct {
	// ctx ends the peer, if it runs in this process.
	ctx       context.Context
	directory string
	settings  config.Config
	logger    *slog.Logger
	// peerContext is nil unless the peer was started in this process. It ends with that peer's error.
	peerContext context.Context
}

var errPeerStopped = errors.New("the peer has stopped")

func (i *installer) GetProgress() api.SetupProgress {
	progress := api.SetupProgress{Directory: i.directory, HasPeer: peer.HasPeer(i.directory)}
	if hostName, err := os.Hostname(); err == nil {
		progress.DeviceName, _, _ = strings.Cut(hostName, ".")
	}
	if account, err := user.Current(); err == nil {
		progress.MemberName = account.Name
	}
	keyPath := filepath.Join(i.directory, peer.RecoveryKeyFileName)
	if _, err := os.Stat(keyPath); err == nil {
		progress.RecoveryKeyPath = keyPath
	}
	return progress
}

func (i *installer) CreateDevice(ctx context.Context, device api.DeviceSetup) (err error) {
	if device.Invite != "" {
		_, err = peer.Join(ctx, peer.JoinOptions{Directory: i.directory, Invite: device.Invite, DeviceName: device.DeviceName, Config: i.settings})
	} else {
		_, err = peer.Init(peer.InitOptions{
			Directory: i.directory, DeviceName: device.DeviceName, MemberName: device.MemberName, ChunkSize: tree.DefaultMeanChunkSize, Config: i.settings,
		})
	}
	if errors.Is(err, errcode.Unauthorized) { // The page would take that class for the end of its own session.
		return errcode.Invalid.Errorf("%v", err)
	}
	return err
}

func (i *installer) MoveRecoveryKey(directory string) error {
	return peer.MoveRecoveryKey(i.directory, directory)
}

func (i *installer) StartPeer(ctx context.Context, start api.StartSetup) (apitype.WebLink, error) {
	if err := i.ensurePeerRuns(ctx, start.InstallsService); err != nil {
		return apitype.WebLink{}, err
	}
	running, err := client.Open(i.directory)
	if err != nil {
		return apitype.WebLink{}, err
	}
	defer running.Close()
	if start.DiskPath != "" {
		if _, err := running.AddDisk(ctx, start.DiskPath); err != nil {
			return apitype.WebLink{}, err
		}
	}
	if start.KeepsAll {
		if _, err := running.Subscribe(ctx, apitype.SubscriptionRequest{Mode: apitype.ModeKeep, All: true}); err != nil {
			return apitype.WebLink{}, err
		}
	}
	return running.CreateSignInLink(ctx)
}

func (i *installer) ensurePeerRuns(ctx context.Context, installsService bool) error {
	if service.IsPeerRunning(ctx, i.directory) {
		return nil
	}
	if installsService {
		registration, err := newServiceRegistration(i.directory)
		if err != nil {
			return err
		}
		return installService(ctx, registration, i.directory)
	}
	if i.peerContext == nil || i.peerContext.Err() != nil {
		var reportEnd context.CancelCauseFunc
		i.peerContext, reportEnd = context.WithCancelCause(context.Background())
		go func() { reportEnd(cmp.Or(runPeer(i.ctx, i.directory, i.logger), errPeerStopped)) }()
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(i.peerContext, cancel)()
	if !service.WaitForPeer(ctx, i.directory) {
		return fmt.Errorf("start the peer: %w", cmp.Or(context.Cause(i.peerContext), errors.New("it does not answer yet")))
	}
	return nil
}

// waitForPeer returns once a peer that runs in this process has stopped.
func (i *installer) waitForPeer() error {
	if i.peerContext == nil {
		return nil
	}
	<-i.peerContext.Done()
	if err := context.Cause(i.peerContext); !errors.Is(err, errPeerStopped) {
		return err
	}
	return nil
}
