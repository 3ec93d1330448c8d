package api

import (
	"context"
	"crypto/rand"
	"log/slog"
	"net"
	"net/http"
	"sync"

	"github.com/permanode-mesh/pmesh/apitype"
)

// SetupProgress is the response of each route of the setup page. It says which steps are done.
type SetupProgress struct {
	// DeviceName and MemberName are proposals.
	DeviceName string `json:"device_name"`
	MemberName string `json:"member_name"`
	Directory  string `json:"directory"`
	HasPeer    bool   `json:"has_peer"`
	// RecoveryKeyPath is set while the recovery key is in Directory.
	RecoveryKeyPath string `json:"recovery_key_path,omitempty"`
}

// DeviceSetup creates a mesh or, with an invite, joins one.
type DeviceSetup struct {
	DeviceName string `json:"device_name"`
	MemberName string `json:"member_name,omitempty"`
	Invite     string `json:"invite,omitempty"`
}

// StartSetup says how the new peer runs.
type StartSetup struct {
	InstallsService bool `json:"installs_service"`
	KeepsAll        bool `json:"keeps_all"`
	// DiskPath, if set, is added as a disk.
	DiskPath string `json:"disk_path,omitempty"`
}

// Installer does the steps of the setup page, one at a time.
type Installer interface {
	GetProgress() SetupProgress
	CreateDevice(ctx context.Context, device DeviceSetup) error
	MoveRecoveryKey(directory string) error
	// StartPeer returns the sign-in link of the running peer's page.
	StartPeer(ctx context.Context, start StartSetup) (apitype.WebLink, error)
}

// SetupServer serves the setup page, with the sign-in and the protections of a peer's page.
type SetupServer struct {
	gateway
	listener  net.Listener
	installer Installer
	// mutex serializes the steps.
	mutex   sync.Mutex
	started chan struct{}
}

// NewSetupServer returns a server whose only credential is the result of CreateSignInLink.
func NewSetupServer(listener net.Listener, installer Installer, logger *slog.Logger) *SetupServer {
	s := &SetupServer{gateway: newGateway(rand.Text(), logger), listener: listener, installer: installer, started: make(chan struct{}, 1)}
	s.routes = []route{
		{http.MethodPost, sessionRoute, respondJSON(s.createSession)},
		{http.MethodGet, "/v1/local", respondJSON(listLocalDirectory).withQuery("path")},
		{http.MethodGet, "/v1/setup", respondJSON(func(*call) (SetupProgress, error) { return s.runStep(func() error { return nil }) })},
		{http.MethodPost, "/v1/setup/device", exchangeJSON(s.createDevice)},
		{http.MethodPost, "/v1/setup/recovery-key", exchangeJSON(s.moveRecoveryKey)},
		{http.MethodPost, "/v1/setup/start", exchangeJSON(s.startPeer)},
	}
	return s
}

// CreateSignInLink returns a URL of the setup page that signs in one browser, within five minutes.
func (s *SetupServer) CreateSignInLink() apitype.WebLink {
	return apitype.WebLink{URL: "http://" + s.listener.Addr().String() + "/assets/setup.html#ticket=" + s.authority.IssueTicket()}
}

// Serve answers requests until the peer has started or ctx ends.
func (s *SetupServer) Serve(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		select {
		case <-s.started:
			cancel()
		case <-ctx.Done():
		}
	}()
	return s.serveRequests(ctx, s.listener)
}

func (s *SetupServer) runStep(step func() error) (SetupProgress, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	err := step()
	return s.installer.GetProgress(), err
}

func (s *SetupServer) createDevice(call *call, request DeviceSetup) (SetupProgress, error) {
	return s.runStep(func() error { return s.installer.CreateDevice(call.ctx, request) })
}

func (s *SetupServer) moveRecoveryKey(_ *call, request apitype.FolderRequest) (SetupProgress, error) {
	return s.runStep(func() error { return s.installer.MoveRecoveryKey(request.Local) })
}

func (s *SetupServer) startPeer(call *call, request StartSetup) (link apitype.WebLink, err error) {
	_, err = s.runStep(func() (err error) {
		if link, err = s.installer.StartPeer(call.ctx, request); err == nil && len(s.started) == 0 {
			s.started <- struct{}{} // The shutdown lets this request finish.
		}
		return err
	})
	return link, err
}
