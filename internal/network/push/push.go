// Package push sends each edit down a standing tree of its project's keepers, block by block. It treats a body as
// opaque bytes: package fetch builds it, verifies and stores it, and pulls what a push did not deliver.
package push

import (
	"log/slog"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/transport"
	"github.com/permanode-mesh/pmesh/internal/storage/content"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// MaxBodySize bounds a body: 3 MiB of chunks, and room for their nodes and headers.
const MaxBodySize = 3<<20 + 4*content.SmallFileSize

// Key identifies the file content that a body encodes.
type Key struct {
	Project claim.ProjectID
	Root    tree.Root
}

// Link is the part of transport.Link that pushes use, with the same contracts.
type Link interface {
	Remote() claim.DeviceID
	RoundTrip() time.Duration
	MinRoundTrip() time.Duration
	IsSlow() bool
	IsLAN() bool
	IsThrottled() bool
	IsDownlinkFull() bool
	LastReceived(class transport.Class) time.Time
	LastHeard() time.Time
	KeepAlive()
	Send(class transport.Class, message []byte)
	SendContent(message []byte, priority transport.Priority, onDone func()) (cancel func())
}

// Topology describes the other devices, and adds links beyond the rings. Only GetProfile is called under a mutex.
type Topology interface {
	GetProfile(claim.DeviceID) transport.Profile
	ListSubscribers(claim.ProjectID) []catalog.Subscriber
	// IsHost reports whether a device lends capacity to the pool, for any project.
	IsHost(claim.DeviceID) bool
	ListLANDevices() []claim.DeviceID
	// LinkDevices makes devices neighbors in project for about ten seconds.
	LinkDevices(project claim.ProjectID, devices ...claim.DeviceID)
}

// Options holds the dependencies of a Pusher.
type Options struct {
	Self     claim.DeviceID
	Topology Topology
	// CheckAccess is asked for each parent, and for each sent and received block and notice. It must not block.
	CheckAccess catalog.AccessCheck
	// HasContent reports whether an offered tree is stored already. It is called without the mutex.
	HasContent func(Key) bool
	// RankBody orders the blocks of a body among the other content on a link.
	RankBody func(startTime time.Time, bodySize int) transport.Priority
	// OnChange is called without the mutex when a push starts, and when it is complete or has ended.
	OnChange func(Key)
	Logger   *slog.Logger
}
