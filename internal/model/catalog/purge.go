package catalog

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// MaxPurgePathSize bounds the path that describes a purge, in bytes.
const MaxPurgePathSize = 4096

// PurgeOrder is what an administrator states in a purge. Only Lists selects versions; Path and the counts describe them.
type PurgeOrder struct {
	Project claim.ProjectID
	// IsPrune restricts the purge to versions that are not listed.
	IsPrune bool
	// Path is set only in a purge of release 0.2.0. BuildPurge omits it, and later ones have it in their lists.
	Path                    string
	VersionCount, ByteCount int64
	// Lists holds the refs of the project's claims that name the versions. It is read-only.
	Lists []blob.Ref
}

// Purge is a purge that was written under an administrator's admission.
type Purge struct {
	PurgeOrder
	// ID is the ref of the catalog claim.
	ID     blob.Ref
	Author claim.DeviceID
	// Time is by the author's clock.
	Time time.Time
	// IsCanceled is set by a cancel, and while the authority is not in force.
	IsCanceled bool
	// CanceledBy is the author of a cancel, or zero.
	CanceledBy claim.DeviceID
}

type purgeClaim struct {
	origin
	PurgeOrder
}

// purgeTable holds the purges and their cancels.
type purgeTable struct {
	purges          map[blob.Ref]*purgeClaim
	purgesByProject map[claim.ProjectID][]*purgeClaim
	// cancels maps the id of a purge, which may not have arrived, to the authors of its cancels, in order of id.
	cancels map[blob.Ref][]claim.DeviceID
}

func newPurgeTable() purgeTable {
	return purgeTable{purges: map[blob.Ref]*purgeClaim{}, purgesByProject: map[claim.ProjectID][]*purgeClaim{}, cancels: map[blob.Ref][]claim.DeviceID{}}
}

// BuildPurge returns the claim body of a purge, if this device is an administrator.
func (c *Catalog) BuildPurge(order PurgeOrder, now time.Time) (claim.Body, error) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	authority := c.selectOwnGrant()
	if !authority.isInForce() || !authority.IsAdministrator {
		return claim.Body{}, errcode.Invalid.Errorf("this device (%q) is not an administrator, so it cannot purge or prune", authority.DeviceName)
	}
	value := codec.AppendBytes(codec.AppendBool(authority.ref[:], order.IsPrune), "")
	value = binary.AppendUvarint(binary.AppendUvarint(value, uint64(order.VersionCount)), uint64(order.ByteCount))
	return c.buildBody(now.UnixNano(), claim.Operation{Permanode: blob.Ref(order.Project), Key: keyPurge, Value: appendRefs(value, order.Lists)}), nil
}

// BuildPurgeCancel returns the claim body that cancels a purge. Every device but a guest's may write one, because it can only keep data.
func (c *Catalog) BuildPurgeCancel(id blob.Ref, now time.Time) claim.Body {
	return c.buildBody(now.UnixNano(), claim.Operation{Permanode: id, Key: keyCancelPurge, Value: []byte{}})
}

func (c *Catalog) applyPurge(signed *claim.Claim) {
	decoder := codec.NewDecoder(signed.Operations[0].Value)
	decoded := &purgeClaim{origin: readOrigin(signed, decoder), PurgeOrder: PurgeOrder{
		Project: claim.ProjectID(signed.Operations[0].Permanode), IsPrune: decoder.ReadBool(), Path: string(decoder.ReadBytes()),
		VersionCount: decoder.ReadBounded(math.MaxInt64), ByteCount: decoder.ReadBounded(math.MaxInt64), Lists: slices.Compact(readRefSet(decoder)),
	}}
	if decoder.Finish() != nil || len(decoded.Path) > MaxPurgePathSize || len(decoded.Lists) == 0 || c.purges[signed.Ref] != nil {
		return
	}
	c.purges[signed.Ref] = decoded
	c.purgesByProject[decoded.Project] = append(c.purgesByProject[decoded.Project], decoded)
	c.recordChange(Change{Kind: PurgesChanged, Claim: signed.Ref, Author: signed.Author})
}

func (c *Catalog) applyPurgeCancel(signed *claim.Claim) {
	id := signed.Operations[0].Permanode
	if index, isKnown := slices.BinarySearchFunc(c.cancels[id], signed.Author, claim.DeviceID.Compare); !isKnown {
		c.cancels[id] = slices.Insert(c.cancels[id], index, signed.Author)
		c.recordChange(Change{Kind: PurgesChanged, Claim: signed.Ref, Author: signed.Author})
	}
}

// findCancelAuthor returns the least author of a purge's cancels that is no guest.
func (c *Catalog) findCancelAuthor(id blob.Ref) (_ claim.DeviceID, hasCancel bool) {
	for _, author := range c.cancels[id] {
		if !c.devices[author].isGuest() {
			return author, true
		}
	}
	return claim.DeviceID{}, false
}

// describePurge reports false for nil, and for a claim that was not written under an administrator's admission.
func (c *Catalog) describePurge(p *purgeClaim) (Purge, bool) {
	if p == nil {
		return Purge{}, false
	}
	authority := c.grants[p.authority]
	if authority == nil || authority.Device != p.author || !authority.IsAdministrator || authority.ref.IsZero() {
		return Purge{}, false
	}
	canceledBy, hasCancel := c.findCancelAuthor(p.ref)
	return Purge{
		PurgeOrder: p.PurgeOrder, ID: p.ref, Author: p.author, Time: time.Unix(0, p.timestamp).UTC(),
		IsCanceled: hasCancel || !c.isAuthorityInForce(authority, p.ref), CanceledBy: canceledBy,
	}, true
}

// GetPurge describes the purge with the given id.
func (c *Catalog) GetPurge(id blob.Ref) (Purge, bool) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.describePurge(c.purges[id])
}

// ListPurges returns the purges of a project, canceled ones included, in an order that depends only on the claims.
func (c *Catalog) ListPurges(project claim.ProjectID) (purges []Purge) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	for _, p := range c.purgesByProject[project] {
		if described, isValid := c.describePurge(p); isValid {
			purges = append(purges, described)
		}
	}
	slices.SortFunc(purges, func(a, b Purge) int { return a.ID.Compare(b.ID) })
	return purges
}

// GetPurgeRevision returns a number that increases with every change of the catalog. It is 0 while there is no purge.
func (c *Catalog) GetPurgeRevision() uint64 {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	if len(c.purges) == 0 {
		return 0
	}
	return c.changeCount
}

// ComputeCancelDigest returns a hash of the ids of the project's canceled purges, or zero if it has none.
func (c *Catalog) ComputeCancelDigest(project claim.ProjectID) (digest blob.Ref) {
	for _, p := range c.ListPurges(project) {
		if p.IsCanceled {
			digest = blob.ComputeRef(append(digest[:], p.ID[:]...))
		}
	}
	return digest
}

// listRetainedPurges returns the purges by author that isRetained accepts.
func (c *Catalog) listRetainedPurges(author claim.DeviceID, isRetained func(id blob.Ref) bool) (refs []blob.Ref) {
	for id, p := range c.purges {
		_, hasCancel := c.findCancelAuthor(id)
		if _, isValid := c.describePurge(p); (isValid || c.grants[p.authority] == nil) && p.author == author && !hasCancel && isRetained(id) {
			refs = append(refs, id)
		}
	}
	// The oldest come first. Without the bound, a device could prevent its revocation by writing purges.
	slices.SortFunc(refs, func(a, b blob.Ref) int {
		return cmp.Or(cmp.Compare(c.purges[a].timestamp, c.purges[b].timestamp), a.Compare(b))
	})
	return refs[:min(len(refs), maxRetainedCount/2)]
}
