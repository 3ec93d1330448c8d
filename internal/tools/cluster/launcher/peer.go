package launcher

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/network"
)

const (
	startTimeout    = 3 * time.Minute
	shutdownTimeout = 20 * time.Second
	logTailSize     = 2048
)

// Peer is one peer directory and its "pmesh serve" process. The caller serializes the methods that
// start, stop or signal the process or change the directory.
type Peer struct {
	Index     int
	Name      string
	Directory string
	// LogPath collects the output of all of the peer's server processes.
	LogPath  string
	Endpoint network.Endpoint
	// ClockOffset applies from the next Start.
	ClockOffset time.Duration

	cluster *Cluster
	client  *client.Client
	token   string
	process atomic.Pointer[serverProcess]
}

type serverProcess struct {
	*os.Process
	// lifetime ends once the process has been reaped. Its cause describes the exit.
	lifetime context.Context
	// waitErr is valid after lifetime has ended.
	waitErr error
}

func newPeer(cluster *Cluster, spec PeerSpec, endpoint network.Endpoint) *Peer {
	name := cmp.Or(spec.Name, fmt.Sprintf("peer-%d", spec.Index))
	options := cluster.options
	return &Peer{
		Index: spec.Index, Name: name, Directory: filepath.Join(options.Directory, name),
		LogPath:  filepath.Join(cmp.Or(options.LogDirectory, options.Directory), name+".log"),
		Endpoint: endpoint, ClockOffset: spec.ClockOffset, cluster: cluster,
	}
}

// Client returns the peer's API client, which stays valid across restarts.
func (p *Peer) Client() *client.Client { return p.client }

// GetRoute returns the body of an API route that the client has no method for, such as /metrics.
func (p *Peer) GetRoute(ctx context.Context, route string) ([]byte, error) {
	return p.CallRoute(ctx, http.MethodGet, route, "")
}

// CallRoute is GetRoute for any method, with a request body.
func (p *Peer) CallRoute(ctx context.Context, method, route, body string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, "http://"+p.Endpoint.API.String()+route, strings.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+p.token)
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s %s on %s: HTTP status %d", method, route, p.Name, response.StatusCode)
	}
	return io.ReadAll(response.Body)
}

// NewCommand returns an unstarted pmesh command for the peer's directory.
func (p *Peer) NewCommand(ctx context.Context, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, p.cluster.options.Binary, append([]string{"--dir", p.Directory}, arguments...)...)
	command.Env = append(os.Environ(), p.cluster.options.Environment...)
	if p.ClockOffset != 0 {
		command.Env = append(command.Env, fmt.Sprintf("PMESH_CLOCK_OFFSET_MS=%d", p.ClockOffset.Milliseconds()))
	}
	return command
}

// StartCommand starts command in the peer's network. The process ends with the cluster at the latest.
func (p *Peer) StartCommand(command *exec.Cmd) error {
	return StartAtNormalPriority(func() error {
		return p.cluster.group.startMember(command, func() error { return p.cluster.options.Network.StartProcess(p.Index, command) })
	})
}

// RunCommand runs a pmesh subcommand and returns its stdout. After a failure the error contains
// stderr and wraps an *exec.ExitError.
func (p *Peer) RunCommand(ctx context.Context, subcommand string, arguments ...string) (string, error) {
	var stdout, stderr strings.Builder
	command := p.NewCommand(ctx, append([]string{subcommand}, arguments...)...)
	command.Stdout, command.Stderr = &stdout, &stderr
	err := p.StartCommand(command)
	if err == nil {
		err = command.Wait()
	}
	if err != nil {
		err = fmt.Errorf("pmesh %s on %s: %w: %s", subcommand, p.Name, err, strings.TrimSpace(stderr.String()))
	}
	return stdout.String(), err
}

// Start runs "pmesh serve" and waits until the API answers. A process that is still running is killed
// first. ctx limits only the wait.
func (p *Peer) Start(ctx context.Context) error {
	p.Kill()
	process, err := p.spawnServer()
	if err != nil {
		return fmt.Errorf("start %s: %w", p.Name, err)
	}
	p.process.Store(process)
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	defer context.AfterFunc(process.lifetime, cancel)()
	err = WaitUntil(ctx, func() error {
		_, err := p.client.ListPeers(ctx) // A status request would make the pool count its copies.
		return err
	})
	if err != nil {
		return fmt.Errorf("start %s: %w", p.Name, cmp.Or(context.Cause(process.lifetime), err))
	}
	return nil
}

func (p *Peer) spawnServer() (*serverProcess, error) {
	flags := os.O_WRONLY | os.O_CREATE | os.O_APPEND
	if p.process.Load() == nil {
		flags |= os.O_TRUNC
	}
	logFile, err := os.OpenFile(p.LogPath, flags, 0o600)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	command := p.NewCommand(context.Background(), "serve")
	command.Stdout, command.Stderr = logFile, logFile
	if err := p.StartCommand(command); err != nil {
		return nil, err
	}
	lifetime, endLifetime := context.WithCancelCause(context.Background())
	process := &serverProcess{Process: command.Process, lifetime: lifetime}
	go func() {
		process.waitErr = command.Wait()
		endLifetime(fmt.Errorf("%s ended with %s; %s has:\n%s", p.Name, command.ProcessState, p.LogPath, p.ReadLogExcerpt()))
	}()
	return process, nil
}

// Lifetime returns a context that ends with the latest server process. Its cause describes the exit.
func (p *Peer) Lifetime() context.Context { return p.process.Load().lifetime }

// ProcessID returns the id of the latest server process.
func (p *Peer) ProcessID() int { return p.process.Load().Pid }

// Kill sends SIGKILL and waits for the process to end. It does nothing to a stopped peer.
func (p *Peer) Kill() {
	if process := p.process.Load(); process != nil {
		_ = process.Kill() // Fails only if the process has already ended.
		<-process.lifetime.Done()
		p.client.Close()
	}
}

// Stop requests a clean shutdown and waits for it. After shutdownTimeout it kills the process and fails.
func (p *Peer) Stop() error {
	process := p.process.Load()
	if process.lifetime.Err() != nil {
		return nil
	}
	defer p.Kill()
	if err := terminateProcess(process.Process); err != nil {
		return fmt.Errorf("stop %s: %w", p.Name, err)
	}
	select {
	case <-process.lifetime.Done():
		if process.waitErr != nil && hasCleanShutdown {
			return context.Cause(process.lifetime)
		}
		return nil
	case <-time.After(shutdownTimeout):
		return fmt.Errorf("%s did not shut down within %s", p.Name, shutdownTimeout)
	}
}

// Pause sends SIGSTOP. Windows does not support it.
func (p *Peer) Pause() error { return pauseProcess(p.process.Load().Process) }

// Resume sends SIGCONT. Windows does not support it.
func (p *Peer) Resume() error { return resumeProcess(p.process.Load().Process) }

// ReadLogExcerpt returns the start of the first Go crash report in the log, or else the end of the log.
func (p *Peer) ReadLogExcerpt() string {
	data, err := os.ReadFile(p.LogPath)
	if err != nil {
		return err.Error()
	}
	offset := max(0, len(data)-logTailSize)
	for _, marker := range []string{"panic: ", "fatal error: "} {
		if index := bytes.Index(data, []byte(marker)); index >= 0 {
			offset = min(offset, index)
		}
	}
	return string(data[offset:min(len(data), offset+logTailSize)])
}
