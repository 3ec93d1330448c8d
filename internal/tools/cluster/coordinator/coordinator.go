// Package coordinator passes the invites and the start time between the runners of a run on several machines. It has no
// authentication, so it is for a trusted network.
package coordinator

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/timing"
)

const (
	// The load starts so long after the last setup: minStartDelay, and startDelayPerMachine for each machine.
	minStartDelay, startDelayPerMachine = 5 * time.Second, 100 * time.Millisecond
	minRetryInterval, maxRetryInterval  = 50 * time.Millisecond, time.Second
	readHeaderTimeout                   = time.Minute
)

// Server runs on machine 0. Each of its responses waits until its value exists.
type Server struct {
	machineCount int
	httpServer   *http.Server

	// invites is set before hasInvites is closed, and startTime before hasStartTime.
	invites                  []string
	startTime                time.Time
	hasInvites, hasStartTime chan struct{}

	mutex   sync.Mutex
	isReady map[int]bool
}

// StartServer serves machineCount machines on listener until Close.
func StartServer(listener net.Listener, machineCount int) *Server {
	s := &Server{machineCount: machineCount, hasInvites: make(chan struct{}), hasStartTime: make(chan struct{}), isReady: map[int]bool{}}
	routes := http.NewServeMux()
	routes.HandleFunc("POST /invite/{index}", s.newHandler(s.hasInvites, func(int) {}, func(index int) string {
		return s.invites[min(max(index-1, 0), len(s.invites)-1)]
	}))
	routes.HandleFunc("POST /ready/{index}", s.newHandler(s.hasStartTime, s.recordReady, func(int) string {
		return s.startTime.Format(time.RFC3339Nano)
	}))
	s.httpServer = &http.Server{Handler: routes, ReadHeaderTimeout: readHeaderTimeout}
	go func() { _ = s.httpServer.Serve(listener) }() // It returns at Close.
	return s
}

// Close ends the waiting requests.
func (s *Server) Close() error { return s.httpServer.Close() }

// PublishInvites takes one invite for each machine from 1 on, or one for all. Call it once.
func (s *Server) PublishInvites(invites []string) {
	s.invites = invites
	close(s.hasInvites)
}

func (s *Server) recordReady(index int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isReady[index] = true; len(s.isReady) == s.machineCount && s.startTime.IsZero() {
		s.startTime = time.Now().Add(minStartDelay + time.Duration(s.machineCount)*startDelayPerMachine)
		close(s.hasStartTime)
	}
}

func (s *Server) newHandler(hasValue <-chan struct{}, recordRequest func(index int), getValue func(index int) string) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		index, err := strconv.Atoi(request.PathValue("index"))
		if err != nil || index < 0 || index >= s.machineCount {
			http.Error(response, fmt.Sprintf("expected a machine index of 0 to %d", s.machineCount-1), http.StatusBadRequest)
			return
		}
		recordRequest(index)
		select {
		case <-hasValue:
			_, _ = io.WriteString(response, getValue(index)) // The client repeats a failed request.
		case <-request.Context().Done():
		}
	}
}

// Client is one machine's side. Its calls wait for a server that has not started yet.
type Client struct {
	// Address is the HOST:PORT of the server.
	Address      string
	MachineIndex int
}

// WaitForInvite returns the invite of this machine.
func (c Client) WaitForInvite(ctx context.Context) (string, error) {
	return c.waitForValue(ctx, "invite")
}

// WaitForStartTime reports that the setup has ended, and returns once it has on all machines.
func (c Client) WaitForStartTime(ctx context.Context) (time.Time, error) {
	text, err := c.waitForValue(ctx, "ready")
	if err != nil {
		return time.Time{}, err
	}
	return time.Parse(time.RFC3339Nano, text)
}

func (c Client) waitForValue(ctx context.Context, route string) (text string, err error) {
	var status int
	if cause := timing.PollUntil(ctx, minRetryInterval, maxRetryInterval, func() bool {
		status, text, err = c.sendRequest(ctx, route)
		return err == nil
	}); cause != nil {
		return "", errors.Join(cause, err)
	}
	if status != http.StatusOK {
		return "", fmt.Errorf("coordinator %s answered with status %d: %.200q", c.Address, status, text)
	}
	return text, nil
}

func (c Client) sendRequest(ctx context.Context, route string) (status int, text string, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, fmt.Sprintf("http://%s/%s/%d", c.Address, route, c.MachineIndex), http.NoBody)
	if err != nil {
		return 0, "", err
	}
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request) // The default transport may use a proxy.
	if err != nil {
		return 0, "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return response.StatusCode, string(body), err
}
