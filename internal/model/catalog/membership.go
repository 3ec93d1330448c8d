package catalog

import (
	"slices"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// maxChainLength is the maximum number of admissions between a root and a device.
const maxChainLength = 64

// membership holds the admissions, revocations and recovery statements.
//
// Every admission and revocation names, by ref, the admission under which its author acts. Admissions
// therefore form a tree whose shape no later claim can alter, with two roots: the founder and the
// recovery key. The verdict is computed in three strata, each of which reads only earlier ones:
//
//  1. A grant is linked if its parent is linked, belongs to its author and entitles it.
//  2. A recovery statement voids its target's grants and, recursively, their unlisted children.
//  3. A revocation counts if its authority is linked, entitles it, and is not voided by a statement
//     that omits the revocation. It revokes its target and, recursively, the unlisted children that
//     its authority may revoke. Any other child stays in force, and so do that child's descendants.
//
// Whether a revocation counts never depends on another revocation. Otherwise two administrators who
// revoke each other would have two consistent outcomes, and arrival order would select one.
type membership struct {
	// grants holds the linked grants by claim ref. orderedGrants holds them with parents first.
	grants        map[blob.Ref]*grant
	orderedGrants []*grant
	// orphans holds the grants whose parent is not linked, by parent ref and own ref.
	orphans map[blob.Ref]map[blob.Ref]*grant

	revocationsByTarget map[claim.DeviceID][]*revocation
	// awaitedAuthorities holds the refs of the grants that revocations and access settings name as their authority.
	awaitedAuthorities map[blob.Ref]bool
	recoveries         map[blob.Ref]*recovery
	recoveriesByTarget map[claim.DeviceID][]*recovery

	needsEvaluation bool
}

// origin identifies an admission or revocation claim and the grant under which its author acts.
type origin struct {
	ref       blob.Ref
	author    claim.DeviceID
	authority blob.Ref
	timestamp int64
}

// grant is one admission of a device. A device that was admitted more than once has several.
type grant struct {
	origin
	Admission
	inviteID InviteID
	// isRevoked means that a revocation names the device. excludedBy is the widest scope among the
	// revocations of ancestors that reach this grant.
	isRevoked  bool
	excludedBy scope
	depth      uint8
	parent     *grant
	voidedBy   []*recovery
	// data is the encoded claim. It is retained only for the chains of this device.
	data []byte
}

// scope is the set of grants that a revocation can reach.
type scope uint8

const (
	scopeNone scope = iota
	// scopeMember is an ordinary device's scope: the grants of its own member.
	scopeMember
	// scopeMesh is an administrator's scope: all grants.
	scopeMesh
)

type revocation struct {
	origin
	// retained lists the admissions by the target that stay in force.
	retained refSet
	// removedMember is the member whose removal the revocation is a part of, or "".
	removedMember string
}

type recovery struct {
	data []byte
	// retained lists the admissions and revocations that the statement does not void.
	retained refSet
}

func newMembership() membership {
	return membership{
		grants:              map[blob.Ref]*grant{},
		orphans:             map[blob.Ref]map[blob.Ref]*grant{},
		revocationsByTarget: map[claim.DeviceID][]*revocation{},
		awaitedAuthorities:  map[blob.Ref]bool{},
		recoveries:          map[blob.Ref]*recovery{},
		recoveriesByTarget:  map[claim.DeviceID][]*recovery{},
	}
}

func (g *grant) isInForce() bool {
	return !g.isRevoked && g.excludedBy == scopeNone && len(g.voidedBy) == 0
}

// isVoidFor reports whether a recovery statement voids g and does not list the claim claimRef.
func (g *grant) isVoidFor(claimRef blob.Ref) bool {
	return slices.ContainsFunc(g.voidedBy, func(statement *recovery) bool { return !statement.retained.contains(claimRef) })
}

func (g *grant) canAdmit(memberName string, isAdministrator bool) bool {
	return g.IsAdministrator || (memberName == g.MemberName && !isAdministrator && !g.IsGuest)
}

func (g *grant) canRevoke(target *grant) bool {
	return g.IsAdministrator || target.MemberName == g.MemberName
}

// listChain returns the encoded admissions from a root to g, if all of them are retained.
func (g *grant) listChain() (chain [][]byte, isComplete bool) {
	for ; g.parent != nil; g = g.parent {
		if g.data == nil {
			return nil, false
		}
		chain = append(chain, g.data)
	}
	slices.Reverse(chain)
	return chain, true
}

// addRootGrants links the founder's grant, whose ref is the mesh id, and the recovery key's, whose ref
// is zero. The recovery key can admit devices but is not one.
func (c *Catalog) addRootGrants() {
	c.grants[blob.Ref{}] = &grant{Admission: Admission{Device: c.mesh.RecoveryKey, IsAdministrator: true}}
	c.insertGrant(&grant{origin: origin{ref: c.meshID}, Admission: Admission{
		Device: c.mesh.Founder, DeviceName: c.mesh.FounderName, MemberName: c.mesh.FounderMemberName, IsAdministrator: true,
	}})
}

func (c *Catalog) applyAdmission(signed *claim.Claim) {
	if c.grants[signed.Ref] != nil {
		return
	}
	admitted, isValid := decodeAdmission(signed)
	if !isValid {
		return
	}
	parent := c.grants[admitted.authority]
	if parent == nil {
		if c.orphans[admitted.authority] == nil {
			c.orphans[admitted.authority] = map[blob.Ref]*grant{}
		}
		c.orphans[admitted.authority][admitted.ref] = admitted
		return
	}
	if !c.linkGrant(admitted, parent) {
		return
	}
	if admitted.Device == c.self.id && admitted.author == c.mesh.RecoveryKey {
		admitted.data = slices.Clone(signed.Data)
		c.credentialsVersion++
	}
	c.insertGrant(admitted)
}

// linkGrant sets the parent and the verdict of child if parent entitles it. It does not modify the catalog.
func (c *Catalog) linkGrant(child, parent *grant) (isEntitled bool) {
	if child.author != parent.Device || parent.depth == maxChainLength || !parent.canAdmit(child.MemberName, child.IsAdministrator) {
		return false
	}
	child.parent, child.depth = parent, parent.depth+1
	c.evaluateRecoveries(child)
	c.evaluateRevocations(child)
	return true
}

// insertGrant adds a linked grant and the orphans that descend from it.
func (c *Catalog) insertGrant(linked *grant) {
	c.grants[linked.ref] = linked
	c.orderedGrants = append(c.orderedGrants, linked)
	entry := c.ensureDevice(linked.Device)
	entry.grants = append(entry.grants, linked)
	c.recordChange(Change{Kind: AdmissionAdded, Device: linked.Device, Claim: linked.ref, Author: linked.author})
	c.needsEvaluation = c.needsEvaluation || c.awaitedAuthorities[linked.ref]
	for _, orphan := range c.orphans[linked.ref] {
		if c.linkGrant(orphan, linked) {
			c.insertGrant(orphan)
		}
	}
	delete(c.orphans, linked.ref)
}

func (c *Catalog) applyRevocation(signed *claim.Claim) {
	target := claim.DeviceID(signed.Operations[0].Permanode)
	decoded, isValid := decodeRevocation(signed)
	if !isValid || slices.ContainsFunc(c.revocationsByTarget[target], func(r *revocation) bool { return r.ref == signed.Ref }) {
		return
	}
	c.revocationsByTarget[target] = append(c.revocationsByTarget[target], decoded)
	c.awaitedAuthorities[decoded.authority] = true
	c.recordChange(Change{Kind: RevocationAdded, Device: target, Claim: signed.Ref, Author: signed.Author})
	c.needsEvaluation = true
}

func (c *Catalog) applyRecovery(signed *claim.Claim) {
	if signed.Author != c.mesh.RecoveryKey || c.recoveries[signed.Ref] != nil {
		return
	}
	decoded, isValid := decodeRecovery(signed)
	if !isValid {
		return
	}
	target := claim.DeviceID(signed.Operations[0].Permanode)
	c.recoveries[signed.Ref] = decoded
	c.recordChange(Change{Kind: RecoveryAdded, Device: target, Claim: signed.Ref, Author: signed.Author})
	c.recoveriesByTarget[target] = append(c.recoveriesByTarget[target], decoded)
	c.needsEvaluation = true
	c.credentialsVersion++
}

func (m *membership) evaluateGrants() {
	for _, linked := range m.orderedGrants {
		m.evaluateRecoveries(linked)
	}
	for _, linked := range m.orderedGrants {
		m.evaluateRevocations(linked)
	}
	m.needsEvaluation = false
}

func (m *membership) evaluateRecoveries(g *grant) {
	g.voidedBy = slices.Clone(m.recoveriesByTarget[g.Device])
	if g.parent == nil {
		return
	}
	for _, statement := range g.parent.voidedBy {
		if !statement.retained.contains(g.ref) {
			g.voidedBy = append(g.voidedBy, statement)
		}
	}
}

func (m *membership) evaluateRevocations(g *grant) {
	g.isRevoked = slices.ContainsFunc(m.revocationsByTarget[g.Device], func(r *revocation) bool { return m.getScope(r, g) != scopeNone })
	if g.parent == nil {
		return
	}
	g.excludedBy = max(g.parent.excludedBy, m.getOmittingScope(g))
	// A revocation with scopeMember reaches the parent only if its author is of the parent's member.
	if g.excludedBy == scopeMember && g.MemberName != g.parent.MemberName {
		g.excludedBy = scopeNone
	}
}

// getOmittingScope returns the widest scope among the revocations of the parent of g that do not list g.
func (m *membership) getOmittingScope(g *grant) (widest scope) {
	for _, r := range m.revocationsByTarget[g.author] {
		if current := m.getScope(r, g.parent); current > widest && !r.retained.contains(g.ref) {
			widest = current
		}
	}
	return widest
}

// getScope returns scopeNone unless r revokes target, a grant of the device that r names. The recovery
// key's root grant cannot be revoked, or a stolen administrator could disable recovery.
func (m *membership) getScope(r *revocation, target *grant) scope {
	switch authority := m.grants[r.authority]; {
	case authority == nil || authority.Device != r.author || !authority.canRevoke(target) || target.ref.IsZero() || authority.isVoidFor(r.ref):
		return scopeNone
	case authority.IsAdministrator:
		return scopeMesh
	default:
		return scopeMember
	}
}

func (m *membership) isByAdministrator(o origin) bool {
	authority := m.grants[o.authority]
	return authority != nil && authority.Device == o.author && authority.IsAdministrator
}
