package catalog

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

// The model has one project, two administrators who see each other's claims only at a sync, and one member.
const (
	modelProject = "film"
	modelMember  = "mia"
	modelDepth   = 4
)

type modelAction string

const (
	actionWrite   modelAction = "write"
	actionRead    modelAction = "read"
	actionRevoke  modelAction = "revoke"
	actionPrivate modelAction = "private"
	actionOpen    modelAction = "open"
	// actionRemove removes the member and admits a new device under its name.
	actionRemove modelAction = "remove"
	// actionVoid is a recovery against the second administrator that keeps none of its claims.
	actionVoid modelAction = "void"
	actionSync modelAction = "sync"
)

type modelStep struct {
	author int
	action modelAction
}

// modelEvent is a step that took effect. seenCounts has the number of each administrator's events that its author knew.
type modelEvent struct {
	modelStep
	index      int
	seenCounts [2]int
}

func (e modelEvent) follows(other modelEvent) bool { return other.index < e.seenCounts[other.author] }

type accessModel struct {
	*testMesh
	administrators [2]actor
	views          [2]*Catalog
	seenCounts     [2][2]int
	member         actor
	events         []modelEvent
	isVoid         bool
	id             claim.ProjectID
}

func listModelSteps() []modelStep {
	steps := []modelStep{{0, actionSync}, {0, actionVoid}, {1, actionRemove}}
	for author := range 2 {
		for _, action := range []modelAction{actionWrite, actionRead, actionRevoke, actionPrivate, actionOpen} {
			steps = append(steps, modelStep{author, action})
		}
	}
	return steps
}

func (m *accessModel) commitBody(author int, body claim.Body) {
	m.views[author].Apply([]*claim.Claim{m.signBody(m.administrators[author], body)})
}

func (m *accessModel) syncViews() {
	for author, view := range m.views {
		view.Apply(m.claims)
		m.seenCounts[author] = [2]int{m.seenCounts[0][0], m.seenCounts[1][1]}
	}
}

// runStep reports false if the product refuses the step.
func (m *accessModel) runStep(step modelStep) bool {
	view, now := m.views[step.author], m.getTime()
	var change AccessChange
	var err error
	switch step.action {
	case actionSync:
		m.syncViews()
		return true
	case actionVoid:
		view.Apply([]*claim.Claim{m.signOperation(m.recovery, encodeRecovery(m.administrators[1].Device, nil))})
		m.isVoid = true
		return true
	case actionRemove:
		var removal MemberRemoval
		if removal, err = view.BuildMemberRemoval(modelMember, now); err == nil {
			change.Body = removal.Bodies[0]
		}
	case actionPrivate, actionOpen:
		change, err = view.BuildPrivacy(modelProject, step.action == actionPrivate, now)
	default:
		role := map[modelAction]Role{actionWrite: RoleWrite, actionRead: RoleRead}[step.action]
		change, err = view.BuildGrant(Grant{ProjectName: modelProject, MemberName: modelMember, Role: role}, now)
	}
	if err != nil {
		return false
	}
	m.commitBody(step.author, change.Body)
	if step.action == actionRemove {
		m.member = m.admitDevice(m.founder, fmt.Sprint("laptop-", len(m.claims)), modelMember, false)
		for _, view := range m.views {
			view.Apply(m.claims[len(m.claims)-1:])
		}
	}
	seenCounts := &m.seenCounts[step.author]
	m.events = append(m.events, modelEvent{modelStep: step, index: seenCounts[step.author], seenCounts: *seenCounts})
	seenCounts[step.author]++
	return true
}

// hasEvent reports whether accept is true for an event with one of the actions.
func (m *accessModel) hasEvent(accept func(modelEvent) bool, actions ...modelAction) bool {
	return slices.ContainsFunc(m.events, func(e modelEvent) bool { return slices.Contains(actions, e.action) && accept(e) })
}

func (m *accessModel) isInForce(e modelEvent) bool { return e.author == 0 || !m.isVoid }

// isStanding reports whether an event with the action exists that no event in force with one of laterActions follows.
func (m *accessModel) isStanding(action modelAction, laterActions ...modelAction) bool {
	return m.hasEvent(func(e modelEvent) bool {
		return !m.hasEvent(func(later modelEvent) bool { return m.isInForce(later) && later.follows(e) }, laterActions...)
	}, action)
}

// findViolation states the rules by the causal order of the commands, which the catalog does not know.
func (m *accessModel) findViolation(final *Catalog) string {
	role, isPrivate := final.GetRole(m.member.Device, m.id), final.IsPrivate(m.id)
	isGranted := m.hasEvent(func(e modelEvent) bool {
		return m.isInForce(e) && !m.hasEvent(func(removal modelEvent) bool { return !e.follows(removal) }, actionRemove)
	}, actionWrite, actionRead)
	isUnrestricted := !m.hasEvent(func(modelEvent) bool { return true }, actionRevoke, actionRead, actionRemove, actionOpen)
	switch {
	case isPrivate != m.isStanding(actionPrivate, actionOpen):
		return "privacy does not win exactly until an administrator who knew of it opens the project"
	case role != RoleNone && m.isStanding(actionRevoke, actionWrite, actionRead, actionOpen):
		return "a removal from the project lost against a concurrent or void claim"
	case role == RoleWrite && m.isStanding(actionRead, actionWrite, actionOpen):
		return "a demotion lost against a concurrent or void claim"
	case role != RoleNone && isPrivate && !isGranted:
		return "the member has access to a private project without a grant in force"
	case role != RoleWrite && isUnrestricted && (isGranted || !isPrivate):
		return "the member lacks access although nothing restricts it"
	}
	return ""
}

func formatAccess(c *Catalog, id claim.ProjectID) string {
	return fmt.Sprint(c.IsPrivate(id), c.WasEverPrivate(id), c.ListMemberRoles(id), c.GetAccessDigests())
}

// checkLateLearner applies the claims in reverse, so that every setting precedes what it supersedes and its authority.
func (m *accessModel) checkLateLearner(final *Catalog) string {
	learner := m.newEmptyCatalog(m.founder)
	wasPrivate := false
	for _, signed := range slices.Backward(m.claims) {
		learner.Apply([]*claim.Claim{signed})
		if wasPrivate && !learner.WasEverPrivate(m.id) {
			return "WasEverPrivate became false"
		}
		wasPrivate = learner.WasEverPrivate(m.id)
		hasEqualDigest := learner.GetAccessDigests()[m.id] == final.GetAccessDigests()[m.id]
		if hasEqualDigest && learner.IsPrivate(m.id) != final.IsPrivate(m.id) {
			return "equal digests have different privacy"
		}
	}
	if formatAccess(learner, m.id) != formatAccess(final, m.id) {
		return "access depends on the order of arrival"
	}
	return ""
}

// checkLastWord has the first administrator grant access after it has learned everything.
func (m *accessModel) checkLastWord() string {
	m.syncViews()
	if !m.runStep(modelStep{0, actionWrite}) || m.views[0].GetRole(m.member.Device, m.id) != RoleWrite {
		return "an administrator who knows all claims cannot give access"
	}
	return ""
}

func TestAccessFailsClosedInEveryShortHistory(t *testing.T) {
	t.Parallel()
	setup := newTestMesh(t, testChunkSize)
	second, member := setup.admitDevice(setup.founder, "second", "bob", true), setup.admitDevice(setup.founder, "laptop", modelMember, false)
	setup.signOperation(member, encodeSubscription(modelProject, ModeKeep))
	roleCounts := map[Role]int{}
	var explore func(steps []modelStep)
	explore = func(steps []modelStep) {
		mesh := *setup
		mesh.claims = slices.Clone(setup.claims)
		m := &accessModel{testMesh: &mesh, administrators: [2]actor{mesh.founder, second}, member: member}
		m.views = [2]*Catalog{m.newSyncedCatalog(m.founder), m.newSyncedCatalog(second)}
		m.id = claim.ComputeProjectID(m.mesh.ID(), modelProject)
		for _, step := range steps {
			if !m.runStep(step) {
				return
			}
		}
		final := m.newSyncedCatalog(m.founder)
		roleCounts[final.GetRole(m.member.Device, m.id)]++
		if violation := strings.Join([]string{m.findViolation(final), m.checkLateLearner(final), m.checkLastWord()}, ""); violation != "" {
			t.Fatalf("after %v: %s", steps, violation)
		}
		for _, step := range listModelSteps() {
			if len(steps) < modelDepth {
				explore(append(slices.Clip(steps), step))
			}
		}
	}
	explore(nil)
	t.Logf("histories by final role: %v", roleCounts)
	if len(roleCounts) != 3 {
		t.Fatalf("expected histories that end with each role, actual %v", roleCounts)
	}
}

func TestGrantExpiresByTheLocalTimeAlone(t *testing.T) {
	m := newTestMesh(t, testChunkSize)
	guest := m.admitGuest("gil")
	view, id := m.createPrivateProject()
	until := time.Unix(1000, 0)
	m.commitGrant(view, Grant{ProjectName: modelProject, MemberName: "gil", Role: RoleWrite, Until: until})
	digests := view.GetAccessDigests()
	for now, expected := range map[time.Time]Role{until.Add(-time.Second): RoleWrite, until: RoleNone} {
		if hasExpiry := view.SetTime(now); !hasExpiry || view.GetRole(guest.Device, id) != expected {
			t.Errorf("role at %v: expected %v, actual %v", now, expected, view.GetRole(guest.Device, id))
		}
		if !view.IsValidAuthor(guest.Device, id) || view.GetAccessDigests()[id] != digests[id] {
			t.Errorf("at %v: expected the same validity and digest", now)
		}
	}
}
