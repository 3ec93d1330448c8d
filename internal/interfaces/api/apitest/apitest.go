// Package apitest serves the HTTP API of peertest peers. Its functions fail the test on any error.
package apitest

import (
	"context"
	"net"
	"strings"
	"sync"
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/base/config"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder"
	"github.com/permanode-mesh/pmesh/internal/peer/peertest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// Project is the name of the project that the peers of StartMesh keep.
const Project = "film"

// Server is a peer with its API, and a client of that API.
type Server struct {
	*client.Client
	Node    *peertest.Node
	Token   string
	t       testing.TB
	stopAPI func()
}

// StartMesh starts peerCount peers called peer0, peer1 and so on, which all keep Project.
func StartMesh(t testing.TB, peerCount int) []*Server {
	t.Helper()
	mesh := peertest.NewMesh(t, peerCount)
	mesh.CreateProject(Project)
	servers := make([]*Server, peerCount)
	for index, node := range mesh.Nodes {
		servers[index] = StartServer(t, node)
	}
	return servers
}

// StartServer serves the API of a running node until the test ends. The CLI finds it through the node's directory.
func StartServer(t testing.TB, node *peertest.Node) *Server {
	t.Helper()
	token, err := config.ReadToken(node.Directory())
	testutil.RequireNoError(t, err)
	listener, err := net.Listen("tcp", node.Config().API)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, config.RecordAPIAddress(node.Directory(), listener.Addr().String()))
	folders, err := folder.Open(folder.Options{Peer: node.Peer, Logger: node.Options.Logger})
	testutil.RequireNoError(t, err)
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error)
	go func() { result <- api.Serve(ctx, listener, node.Peer, folders, nil, token, node.Options.Logger) }()
	server := &Server{Client: client.New(listener.Addr().String(), token), Node: node, Token: token, t: t}
	server.stopAPI = sync.OnceFunc(func() {
		defer folders.Close()
		server.Close()
		cancel()
		testutil.RequireNoError(t, <-result)
	})
	t.Cleanup(server.stopAPI)
	return server
}

// Stop stops the API and the peer.
func (s *Server) Stop() {
	s.stopAPI()
	s.Node.Stop()
}

// Restart stops the peer if it is running, starts it, and returns its new server.
func (s *Server) Restart() *Server {
	s.Stop()
	s.Node.Start()
	return StartServer(s.t, s.Node)
}

// WriteFile saves content at remotePath.
func (s *Server) WriteFile(remotePath, content string) apitype.Entry {
	s.t.Helper()
	entry, err := s.PutFile(s.t.Context(), remotePath, strings.NewReader(content), client.PutOptions{})
	testutil.RequireNoError(s.t, err)
	return entry
}

// ReadFile returns the current content of remotePath.
func (s *Server) ReadFile(remotePath string) string {
	s.t.Helper()
	content, err := s.Client.ReadFile(s.t.Context(), remotePath, client.ReadOptions{})
	testutil.RequireNoError(s.t, err)
	return string(content)
}

// SyncProjects waits until all of the peer's projects are synced.
func (s *Server) SyncProjects() {
	s.t.Helper()
	_, err := s.WaitUntilSynced(s.t.Context(), apitype.WaitRequest{Timeout: "1m"})
	testutil.RequireNoError(s.t, err)
}

// GetReleaseTarget returns the number of other devices that must confirm a file before the peer frees it. If that
// many do, the file is freed.
func (s *Server) GetReleaseTarget(remotePath string) int {
	s.t.Helper()
	entry, err := s.GetEntry(s.t.Context(), remotePath, client.ListOptions{})
	testutil.RequireNoError(s.t, err)
	release, err := s.ReleaseSaved(s.t.Context(), apitype.ReleaseRequest{
		Project: apitype.GetProjectName(remotePath), Versions: []apitype.SavedVersion{{Claim: entry.Claim, Ref: entry.Ref}},
	})
	testutil.RequireNoError(s.t, err)
	return release.RequiredCount
}

// GenerateContent returns size pseudorandom bytes that depend on seed.
func GenerateContent(seed byte, size int) string {
	return string(testutil.GenerateBytes(int(seed), size))
}
