package feature

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

// The roles in a project of the feature mixed, by their index in the group. The peers from firstMixedHostIndex on are
// hosts, and the first of them leaves the pool.
const (
	folderKeeperIndex = iota
	evictingKeeperIndex
	folderFollowerIndex
	apiFollowerIndex
	administratorIndex
	firstMixedHostIndex

	mixedGroupSize, maxMixedGroupCount = firstMixedHostIndex + 4, 4
	mixedActionsPerTick                = 2
)

// mixedMember takes the actions of the features folders, documents, purges and pool on the files of one project.
type mixedMember struct {
	*actor
	roleIndex int
	purger    *purger
	// folder has an empty root if the peer has no synced folder.
	folder editor
	// drive is nil unless the peer saves documents through a writable mount.
	drive *driveEditor
	// editCounts maps the path of each document to the number of rows that this member has used.
	editCounts map[string]int
}

// setUpMixed leaves out the founder, which may be gone for good. The peers of a project are all on this machine.
func (d *Driver) setUpMixed(ctx context.Context) error {
	key, err := d.readRecoveryKey()
	if err != nil {
		return fmt.Errorf("read the founder's recovery key: %w", err)
	}
	groups := slices.DeleteFunc(d.drawGroups(1, mixedGroupSize, maxMixedGroupCount), func(group []*launcher.Peer) bool { return len(group) < mixedGroupSize })
	if len(groups) == 0 {
		return fmt.Errorf("this machine has %d peers, expected at least %d", len(d.cluster.Peers()), 1+mixedGroupSize)
	}
	return d.addProjects(ctx, schedule.FeatureMixed, groups, func(ctx context.Context, a *actor) error {
		m := &mixedMember{actor: a, roleIndex: slices.Index(groups[a.groupIndex], a.peer), editCounts: map[string]int{}}
		return m.setUpRole(ctx, string(key))
	})
}

func (m *mixedMember) setUpRole(ctx context.Context, recoveryKey string) (err error) {
	isAdministrator := m.roleIndex == administratorIndex
	m.purger = &purger{actor: m.actor, isAdministrator: isAdministrator, isFollower: m.roleIndex > evictingKeeperIndex && !isAdministrator}
	m.runTick, m.runAudit = m.runRandomActions, func(ctx context.Context) { m.recordAction(ctx, history.ActionListVersions, "", m.auditProject) }
	if m.purger.isFollower {
		if err := m.runAction(ctx, history.ActionFollow, "", m.followProject); err != nil {
			return err
		}
	}
	if (m.roleIndex == evictingKeeperIndex || m.roleIndex == apiFollowerIndex) && canMount() {
		m.drive = &driveEditor{actor: m.actor}
		m.endLoad, m.runFinalRound = func() { m.drive.stopMount(os.Interrupt) }, m.drive.runFinalRound
		if err := m.drive.startMount(ctx); err != nil {
			return err
		}
		m.endLoad() // Its context ends with the setup.
	}
	switch {
	case m.roleIndex <= folderFollowerIndex:
		err = m.addFolder(ctx)
	case isAdministrator:
		_, err = m.peer.Client().RecoverMesh(ctx, apitype.RecoverRequest{Key: recoveryKey})
	case m.roleIndex >= firstMixedHostIndex:
		if m.runTick = nil; m.roleIndex == firstMixedHostIndex {
			m.runTick = (&poolMember{actor: m.actor, savedPaths: &sync.Map{}}).leavePool
		}
		err = m.joinPool(ctx, largeHostCapacity)
	}
	return err
}

func (m *mixedMember) addFolder(ctx context.Context) error {
	root, err := filepath.Abs(m.peer.Directory + ".folder")
	if err != nil {
		return err
	}
	m.folder = editor{m.actor, root}
	if m.roleIndex == folderKeeperIndex {
		m.editDocument(ctx, history.DisjointDocument, true)
		m.editDocument(ctx, history.BundleDocument, true)
	}
	if _, err := m.peer.Client().AddFolder(ctx, m.project, root); err != nil || m.roleIndex != folderKeeperIndex {
		return err
	}
	return launcher.WaitUntil(ctx, func() error { return m.folder.confirmFolder(ctx, &history.Action{}) })
}

// drawDocument returns a document in the root, which is only pruned, or in a directory that is also purged.
func drawDocument(random *rand.Rand) string {
	name := []string{history.DisjointDocument, history.BundleDocument}[random.IntN(2)]
	if random.IntN(2) == 0 {
		return name
	}
	return path.Join(path.Dir(drawPurgedPath(random)), name)
}

func (m *mixedMember) runRandomActions(ctx context.Context, tick int) {
	for index := range mixedActionsPerTick {
		m.runRandomAction(ctx, tick*mixedActionsPerTick+index)
	}
}

func (m *mixedMember) runRandomAction(ctx context.Context, actionIndex int) {
	// The purger draws from the generator of actionIndex itself.
	random := m.newRandom(m.countTicks()*mixedActionsPerTick + actionIndex)
	name, hasFolder := drawDocument(random), m.folder.root != ""
	switch percentile := random.IntN(100); {
	case percentile < 15:
		for _, entry := range (documentEditor{m.actor}).listDocument(ctx, name) {
			_, _ = documentEditor{m.actor}.readDocument(ctx, name, entry) // The checker judges a failure.
		}
	case m.roleIndex == administratorIndex:
		m.purger.runRandomAction(ctx, actionIndex)
	case percentile < 40:
		m.editDocument(ctx, name, path.Dir(name) != ".")
	case percentile < 55 && m.roleIndex != folderKeeperIndex:
		m.evictFile(ctx, []string{name, drawPurgedPath(random)}[random.IntN(2)])
	case !hasFolder || percentile < 70:
		m.purger.runRandomAction(ctx, actionIndex)
	case percentile < 75:
		m.recordAction(ctx, history.ActionCreateLocal, path.Join(clipDirectory, m.allocateName()), m.folder.createFile)
	case percentile < 82:
		target := drawPurgedPath(random)
		m.recordAction(ctx, history.ActionRemoveLocal, target, m.folder.removeFile)
		m.recordAction(ctx, history.ActionCreateLocal, target, m.folder.createFile)
	default:
		m.folder.recordDocument(ctx, name, name)
	}
}

// editDocument gives a new value to a row that no other edit of the document changes.
func (m *mixedMember) editDocument(ctx context.Context, name string, mayCreate bool) {
	rowIndex := m.roleIndex*maxRoundCount + m.editCounts[name]
	switch m.editCounts[name]++; {
	case m.editCounts[name] > maxRoundCount:
	case m.drive != nil && m.editCounts[name]%3 != 0:
		m.drive.editRow(ctx, name, rowIndex, m.newRandom(-1-m.nameCount))
	case m.folder.root != "":
		m.folder.editRow(ctx, name, rowIndex, mayCreate)
	case !isBundle(name): // A write to a member through the API applies to a version that the client has not read.
		documentEditor{m.actor}.editRow(ctx, name, rowIndex)
	}
}

// evictFile records the ref and the possible holders only for a version that was listed before the eviction and after the probes.
func (m *mixedMember) evictFile(ctx context.Context, name string) {
	m.recordAction(ctx, history.ActionEvict, name, func(ctx context.Context, action *history.Action) error {
		before, beforeErr := m.peer.Client().GetEntry(ctx, m.getRemotePath(name), client.ListOptions{})
		result, err := m.peer.Client().EvictPath(ctx, m.getRemotePath(name))
		if action.VersionCount = result.VersionCount; err != nil || beforeErr != nil {
			return err
		}
		action.Devices = m.listPossibleHolders(ctx, func(ctx context.Context, peer *client.Client) error {
			return launcher.ProbeTree(ctx, peer, before.Ref)
		})
		after, afterErr := m.peer.Client().GetEntry(ctx, m.getRemotePath(name), client.ListOptions{})
		if afterErr == nil && after.Claim == before.Claim {
			action.Ref, action.IsFreed = before.Ref, before.Complete && !after.Complete
		}
		return nil
	})
}

func (m *mixedMember) auditProject(ctx context.Context, action *history.Action) error {
	if err := m.purger.auditVersions(ctx, action); err != nil {
		return err
	}
	for _, key := range slices.Collect(maps.Keys(action.Files)) {
		if ref, isRef := strings.CutPrefix(key, history.AuditedRef); isRef && launcher.ProbeTree(ctx, m.peer.Client(), ref) == nil {
			action.Files[history.AuditedRoot+ref] = ""
		}
	}
	err := m.walkFiles(ctx, "", func(name string, entry apitype.Entry) error {
		if action.Files[history.AuditedEntry+name] = entry.Ref; !entry.Complete {
			return nil
		}
		content, err := m.readContent(ctx, name, client.ReadOptions{Wait: documentReadTimeout})
		action.Files[history.AuditedContent+name] = hashBytes(content)
		return err
	})
	if m.roleIndex == administratorIndex {
		err = errors.Join(err, documentEditor{m.actor}.addVersions(ctx, action, history.DisjointDocument, history.BundleDocument))
		for index := range purgedNameCount {
			directory := path.Dir(formatPurgedPath(index * purgedNameCount))
			err = errors.Join(err, documentEditor{m.actor}.addVersions(ctx, action, path.Join(directory, history.DisjointDocument)))
		}
	}
	if m.folder.root != "" {
		err = errors.Join(err, m.folder.addProblems(ctx, action), m.folder.addLocalFiles(ctx, action))
	}
	return err
}
