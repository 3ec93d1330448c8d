package peer_test

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/peer"
	"github.com/permanode-mesh/pmesh/internal/peer/peertest"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

const accessProject = "sources"

// accessWorkload changes the grants of one private project while its devices save, pause, restart and lose their stores.
type accessWorkload struct {
	t       *testing.T
	random  *rand.Rand
	project claim.ProjectID
	// nodes starts with two administrators. server only keeps and hosts, and outsider, which is not in nodes, never gets a grant.
	nodes            []*peertest.Node
	server, outsider *peertest.Node
	// grants holds, by member, the claims that give it a role.
	grants map[string][]blob.Ref
	saves  []accessSave
}

type accessSave struct {
	path  string
	data  []byte
	claim blob.Ref
	// knownGrantCounts has an entry for each member that the author knew to be excluded, if it knew all grants to that member.
	knownGrantCounts map[string]int
}

func acceptExclusion(catalog.Project, []catalog.Device) error { return nil }

func startAccessWorkload(t *testing.T, seed uint64) *accessWorkload {
	mesh := peertest.NewMesh(t, 1)
	founder := mesh.Nodes[0]
	for _, invite := range []peer.InviteOptions{
		{MemberName: "bob", IsAdministrator: true}, {MemberName: "mia"}, {MemberName: "mia"}, {MemberName: "gil", IsGuest: true}, {MemberName: "sam"}, {MemberName: "oda"},
	} {
		_, err := mesh.AddNode(founder, invite).KeepAllProjects(t.Context())
		testutil.RequireNoError(t, err)
	}
	w := &accessWorkload{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), nodes: mesh.Nodes[:6], server: mesh.Nodes[5], outsider: mesh.Nodes[6],
		project: claim.ComputeProjectID(founder.Catalog().MeshID(), accessProject), grants: map[string][]blob.Ref{},
	}
	for _, host := range []*peertest.Node{w.server, w.outsider} {
		_, err := host.Pool().Join(t.Context(), 1<<30, catalog.ProjectSet{IsAll: true})
		testutil.RequireNoError(t, err)
	}
	_, err := founder.CreatePrivateProjects(t.Context(), []string{accessProject})
	testutil.RequireNoError(t, err)
	w.grantAll()
	return w
}

func (w *accessWorkload) setRole(administrator *peertest.Node, member string, role catalog.Role) {
	ref, err := administrator.SetGrant(w.t.Context(), catalog.Grant{ProjectName: accessProject, MemberName: member, Role: role}, acceptExclusion)
	testutil.RequireNoError(w.t, err)
	if role != catalog.RoleNone {
		w.grants[member] = append(w.grants[member], ref)
	}
}

func (w *accessWorkload) saveFile(author *peertest.Node) {
	save := accessSave{path: fmt.Sprint("file-", len(w.saves)), knownGrantCounts: map[string]int{}}
	save.data = testutil.GenerateBytes(w.random.IntN(1<<30), []int{100, 20 << 10, 300 << 10}[w.random.IntN(3)])
	for _, node := range w.nodes {
		member := node.Device().MemberName
		if w.isExcludedInView(author, node) {
			save.knownGrantCounts[member] = len(w.grants[member])
		}
	}
	entry, err := author.Namespace().PutFile(w.t.Context(), w.project, save.path, bytes.NewReader(save.data), namespace.PutOptions{})
	if errors.Is(err, errcode.Forbidden) || errors.Is(err, errcode.NotSubscribed) {
		return
	}
	testutil.RequireNoError(w.t, err)
	save.claim = entry.Claim
	w.saves = append(w.saves, save)
}

// isExcludedInView reports whether author knows all grants to the member of node, and that it has no role.
func (w *accessWorkload) isExcludedInView(author, node *peertest.Node) bool {
	applied := author.Catalog().ListRevocationClaims()
	hasAppliedAll := !slices.ContainsFunc(w.grants[node.Device().MemberName], func(ref blob.Ref) bool { return !slices.Contains(applied, ref) })
	return hasAppliedAll && author.Catalog().GetRole(node.DeviceID(), w.project) == catalog.RoleNone
}

func (w *accessWorkload) runStep() {
	node := w.nodes[w.random.IntN(len(w.nodes))]
	switch choice := w.random.IntN(20); {
	case choice < 9 && node != w.server:
		w.saveFile(node)
	case choice < 14:
		w.setRole(w.nodes[w.random.IntN(2)], []string{"mia", "gil", "sam"}[w.random.IntN(3)], catalog.Role(w.random.IntN(3)))
	case choice < 18:
		node.Transport().SetPaused(!node.Transport().IsPaused() && w.random.IntN(2) == 0)
	case choice < 19:
		node.Stop()
		node.Start()
	default:
		w.server.WipeStore()
		w.server.Start()
	}
	time.Sleep(time.Duration(w.random.IntN(30)) * time.Millisecond)
}

func (w *accessWorkload) requireAbsent(node *peertest.Node, save accessSave) {
	stored := node.Store().InAllScopes()
	refs := []blob.Ref{save.claim}
	if len(save.data) < peertest.ChunkSize/4 {
		refs = append(refs, tree.ComputeChunkRoot(save.data).Ref)
	}
	for _, ref := range refs {
		if _, isPresent, err := stored.Stat(ref); isPresent || err != nil {
			w.t.Fatalf("%s has a blob of %s without access (error %v)", node.DeviceName(), save.path, err)
		}
	}
}

// checkExclusions returns the number of pairs of a device and a save that it may not have.
func (w *accessWorkload) checkExclusions() (pairCount int) {
	for _, save := range w.saves {
		w.requireAbsent(w.outsider, save)
		for _, node := range w.nodes {
			member := node.Device().MemberName
			if count, wasExcluded := save.knownGrantCounts[member]; wasExcluded && count == len(w.grants[member]) {
				w.requireAbsent(node, save)
				pairCount++
			}
		}
	}
	return pairCount
}

func (w *accessWorkload) waitForEqualAccess() {
	for _, node := range w.nodes {
		node.Transport().SetPaused(false)
	}
	describeAccess := func(node *peertest.Node) string {
		return fmt.Sprint(node.Catalog().GetAccessDigests(), node.Catalog().ListMemberRoles(w.project))
	}
	testutil.WaitUntil(w.t, func() error {
		for _, node := range append([]*peertest.Node{w.outsider}, w.nodes...) {
			if expected, actual := describeAccess(w.nodes[0]), describeAccess(node); expected != actual {
				return fmt.Errorf("access on %s: expected %s, actual %s", node.DeviceName(), expected, actual)
			}
		}
		return nil
	})
}

// grantAll lets all members but the outsider write, and waits until each of their devices has every save.
func (w *accessWorkload) grantAll() {
	w.waitForEqualAccess()
	for _, member := range []string{"bob", "mia", "gil", "sam"} {
		w.setRole(w.nodes[0], member, catalog.RoleWrite)
	}
	w.waitForEqualAccess()
	for _, node := range w.nodes {
		for _, save := range w.saves {
			node.WaitForFile(w.project, save.path, save.data)
		}
		testutil.WaitUntil(w.t, func() error {
			if state := node.Replication().GetState(w.project); state != apitype.StateSynced {
				return fmt.Errorf("%s: expected the state synced, actual %s", node.DeviceName(), state)
			}
			return nil
		})
	}
}

func TestChangingGrantsLeakAndLoseNothingUnderFaults(t *testing.T) {
	t.Parallel()
	var firstSeed, lastSeed uint64
	_, err := fmt.Sscanf(cmp.Or(os.Getenv("PMESH_ACCESS_SEEDS"), "1-2"), "%d-%d", &firstSeed, &lastSeed)
	testutil.RequireNoError(t, err)
	for seed := firstSeed; seed <= lastSeed; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w, pairCount := startAccessWorkload(t, seed), 0
			for range 80 {
				w.runStep()
				pairCount += w.checkExclusions()
			}
			w.waitForEqualAccess()
			w.checkExclusions()
			w.grantAll()
			w.checkExclusions()
			t.Logf("%d saves, %d checks of an excluded device", len(w.saves), pairCount)
		})
	}
}
