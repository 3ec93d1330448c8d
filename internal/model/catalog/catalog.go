// Package catalog evaluates the built-in project that holds a mesh's devices, projects,
// subscriptions and access. Its state is a function of the set of claims applied, in any order and with any
// repetition. It opens no file or socket and reads no clock.
package catalog

import (
	"bytes"
	"slices"
	"sync"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// Catalog is one device's view of the catalog project. It is safe for concurrent use.
type Catalog struct {
	mesh      Mesh
	meshID    blob.Ref
	projectID claim.ProjectID

	mutex   sync.RWMutex
	self    *device
	devices map[claim.DeviceID]*device
	membership
	subscriptions
	poolSettings
	purgeTable
	accessState
	// canceledInvites holds the invites that this device has canceled.
	canceledInvites    map[InviteID]bool
	credentialsVersion uint64
	changeHandlers     []func([]Change)
	// changes holds the changes of the running update.
	changes []Change
	// changeCount counts the changes of all updates.
	changeCount uint64
}

// device holds what the catalog says about one key. It has no grants until an admission arrives.
type device struct {
	id     claim.DeviceID
	grants []*grant
	// keepAll is the latest keep-all operation; its mode is ModeNone if there is none.
	keepAll subscription
	hosting hostingRegister
	// isReportedRevoked is the state that the change handlers were last given.
	isReportedRevoked bool
}

// isMember reports whether any admission of the device is in force. The receiver may be nil.
func (d *device) isMember() bool {
	return d != nil && slices.ContainsFunc(d.grants, (*grant).isInForce)
}

// New returns the catalog of the device self, holding the claims of credentials, which must admit it.
func New(self claim.DeviceID, credentials Credentials) (*Catalog, error) {
	claims, err := credentials.VerifyClaims()
	if err != nil {
		return nil, err
	}
	meshID := credentials.Mesh.ID()
	c := &Catalog{
		mesh: credentials.Mesh, meshID: meshID, projectID: claim.ComputeProjectID(meshID, ""),
		devices: map[claim.DeviceID]*device{}, membership: newMembership(), subscriptions: newSubscriptions(),
		poolSettings: poolSettings{copySettings: map[claim.ProjectID][]copySetting{}}, purgeTable: newPurgeTable(), canceledInvites: map[InviteID]bool{},
	}
	c.restrictedProjects = map[claim.ProjectID]*project{}
	c.agreement = agreement{remoteDigests: map[claim.DeviceID]AccessDigests{}, accessChanged: make(chan struct{})}
	c.self = c.ensureDevice(self)
	c.addRootGrants()
	c.Apply(claims)
	for _, signed := range claims {
		if admitted := c.grants[signed.Ref]; admitted != nil {
			admitted.data = signed.Data
		}
	}
	if c.selectOwnGrant() == nil {
		return nil, errcode.Invalid.Errorf("credentials of mesh %s do not admit device %s", meshID, self)
	}
	return c, nil
}

// Mesh returns the mesh's fixed parameters.
func (c *Catalog) Mesh() Mesh { return c.mesh }

// MeshID returns the mesh id.
func (c *Catalog) MeshID() blob.Ref { return c.meshID }

// ProjectID returns the id of the catalog project.
func (c *Catalog) ProjectID() claim.ProjectID { return c.projectID }

// Apply adds claims whose signatures the caller has verified. It ignores claims of other projects and
// malformed or unknown operations, and retains no memory of its argument. An admission or subscription
// costs O(1); a call that contains revocations or recovery statements costs O(devices) once.
func (c *Catalog) Apply(claims []*claim.Claim) {
	c.updateState(func() {
		firstAffectedIndex := len(c.orderedGrants)
		for _, signed := range claims {
			if signed.Project == c.projectID {
				c.applyClaim(signed)
			}
		}
		hasNewVerdicts := c.needsEvaluation
		if hasNewVerdicts {
			c.evaluateGrants()
			firstAffectedIndex = 0
		}
		c.evaluateAccess(hasNewVerdicts)
		for _, g := range c.orderedGrants[firstAffectedIndex:] {
			c.recordMembership(c.devices[g.Device])
		}
	})
}

func (c *Catalog) applyClaim(signed *claim.Claim) {
	switch getMembershipKey(signed) {
	case keyAdmit:
		c.applyAdmission(signed)
	case keyRevoke:
		c.applyRevocation(signed)
	case keyRecover:
		c.applyRecovery(signed)
	case keyHost:
		c.applyHosting(signed)
	case keyCopies:
		c.applyCopySetting(signed)
	case keyPurge:
		c.applyPurge(signed)
	case keyCancelPurge:
		c.applyPurgeCancel(signed)
	case keyCancelInvite:
		c.applyInviteCancel(signed)
	default:
		c.applySubscriptions(signed)
	}
}

// CredentialsVersion returns a counter that increases whenever the result of GetCredentials may have changed.
func (c *Catalog) CredentialsVersion() uint64 {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.credentialsVersion
}

// GetCredentials returns what this device must keep outside its store. Equal states give equal results.
func (c *Catalog) GetCredentials() Credentials {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	claims := c.listRecoveryClaims()
	for _, own := range c.self.grants {
		if chain, isComplete := own.listChain(); isComplete {
			claims = append(claims, chain...)
		}
	}
	for _, data := range c.ownClaims {
		claims = append(claims, data)
	}
	if c.ownHostingClaim != nil {
		claims = append(claims, c.ownHostingClaim)
	}
	slices.SortFunc(claims, bytes.Compare)
	return Credentials{Mesh: c.mesh, Claims: slices.CompactFunc(claims, bytes.Equal)}
}

func (c *Catalog) ensureDevice(id claim.DeviceID) *device {
	entry := c.devices[id]
	if entry == nil {
		entry = &device{id: id}
		c.devices[id] = entry
	}
	return entry
}

func (c *Catalog) buildBody(timestamp int64, operations ...claim.Operation) claim.Body {
	return claim.Body{Project: c.projectID, Timestamp: timestamp, Operations: operations}
}
