// Package copies asks devices which file versions they hold, and answers such queries. It changes nothing.
package copies

import (
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/completeness"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/model/replica"
	"github.com/permanode-mesh/pmesh/internal/network/catchup"
	"github.com/permanode-mesh/pmesh/internal/network/reconcile"
	"github.com/permanode-mesh/pmesh/internal/network/transport"
	"github.com/permanode-mesh/pmesh/internal/storage/disk"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// maxVerifications bounds the queries of other devices that read content at the same time.
const maxVerifications = 4

// Holdings is what this device has decided to hold.
type Holdings interface {
	// ClassifyVersions returns the status that a complete copy of each of versions, whose claim is source, has. The empty
	// tree also stands for the claim alone. Any other tree that source does not reference is StatusNotHeld.
	ClassifyVersions(source *claim.Claim, versions []Version) ([]Status, error)
	// IsErased reports whether this device has given up a version because of a purge.
	IsErased(project claim.ProjectID, version completeness.Version, isMove bool) (bool, error)
	// IsWaitingForSpace reports whether a full disk keeps a tree from arriving.
	IsWaitingForSpace(claim.ProjectID, tree.Root) bool
	// HoldsProject reports whether every current version of the project is complete and required here.
	HoldsProject(claim.ProjectID) bool
}

// Options holds the dependencies of a Service.
type Options struct {
	Self claim.DeviceID
	// MinCopies is the number of copies below which a count warns.
	MinCopies int
	// GetDiskIdentity returns the disks of this device's store.
	GetDiskIdentity func() disk.Identity
	Catalog         *catalog.Catalog
	CatchUp         *catchup.Tracker
	Content         *completeness.Tracker
	Holdings        Holdings
	Namespace       *namespace.Namespace
	Replica         *replica.Replica
	Sets            *reconcile.Sets
	Syncer          namespace.Syncer
	// ExpediteHosts makes the claims of a project reach its hosts at once. It does not block.
	ExpediteHosts func(claim.ProjectID)
	Transport     *transport.Transport
}

// Service sends the copy queries of one peer and answers those of others. It is safe for concurrent use.
type Service struct {
	options       Options
	verifications *semaphore.Weighted
	// pendingBytes is the size of the queries that await an answer.
	pendingBytes atomic.Int64
	// locator is nil until SetLocator.
	locator atomic.Pointer[Locator]
}

// New returns a service and registers it with the transport.
func New(options Options) *Service {
	s := &Service{options: options, verifications: semaphore.NewWeighted(maxVerifications)}
	options.Transport.HandleCalls(serviceName, s.handleCall)
	return s
}

func (s *Service) isSubscribed(project claim.ProjectID) bool {
	return s.options.Catalog.GetMode(s.options.Self, project) != catalog.ModeNone
}

func (s *Service) getDeviceName(id claim.DeviceID) string {
	device, _ := s.options.Catalog.GetDevice(id)
	return device.Name
}

func (s *Service) getProjectName(id claim.ProjectID) string {
	project, _ := s.options.Catalog.GetProject(id)
	return project.Name
}
