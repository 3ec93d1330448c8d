package apitest

import (
	"slices"
	"sync/atomic"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/network/transport"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// catchUpMessageTypes are those of an announcement, and of the start and a step of an exchange.
var catchUpMessageTypes = []byte{0x03, 0x05, 0x06}

// catchUpFilter drops the incoming messages with catchUpMessageTypes while isEnabled is set.
type catchUpFilter struct {
	transport.Handler
	isEnabled atomic.Bool
}

type filteredSession struct {
	transport.Session
	filter *catchUpFilter
}

func (f *catchUpFilter) OpenSession(link *transport.Link) transport.Session {
	return filteredSession{Session: f.Handler.OpenSession(link), filter: f}
}

func (s filteredSession) HandleMessages(class transport.Class, messages [][]byte) error {
	return s.Session.HandleMessages(class, slices.DeleteFunc(messages, func(message []byte) bool {
		return s.filter.isEnabled.Load() && len(message) > 0 && slices.Contains(catchUpMessageTypes, message[0])
	}))
}

// FollowWithStalledCatchUp restarts the peer, subscribes it to a project as a follower, and returns its new server. Until the
// next Restart the peer gets only pushed claims and those of its forwarded answers, so the project stays catching_up.
func (s *Server) FollowWithStalledCatchUp(projectName string) *Server {
	s.t.Helper()
	filter := &catchUpFilter{}
	s.Node.Options.WrapLinkHandler = func(handler transport.Handler) transport.Handler {
		filter.Handler = handler
		return filter
	}
	restarted := s.Restart()
	s.Node.Options.WrapLinkHandler = nil
	restarted.SyncProjects()
	filter.isEnabled.Store(true)
	_, err := restarted.Subscribe(s.t.Context(), apitype.SubscriptionRequest{Projects: []string{projectName}, Mode: apitype.ModeFollow})
	testutil.RequireNoError(s.t, err)
	return restarted
}
