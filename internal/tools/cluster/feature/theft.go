package feature

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

const (
	day = 24 * time.Hour
	// ownerClockOffset dates the owner's claims before those that the thief backdates by up to maxBoundedBackdating.
	ownerClockOffset     = -30 * day
	maxBoundedBackdating = 7 * day
	// unboundedBackdating dates claims before 1970.
	unboundedBackdating = 100 * 365 * day

	theftDirectoryCount = 4
	originalFileCount   = 5
)

// theft is the state of one theft. The schedule's peers and the relay are honest.
type theft struct {
	*Driver
	random   *rand.Rand
	projects []string
	// operator has the recovery key. It does not subscribe to the last project until a revert asks for that.
	operator *launcher.Peer
	// relay was admitted by the stolen device's owner. It receives the last damage and is offline during the recovery.
	relay  *launcher.Peer
	stolen *launcher.Peer
	// attackers are the stolen device and its accomplices.
	attackers []*launcher.Peer
	// writers has the honest keepers of each project, the relay last.
	writers map[string][]*actor
	// isBackdatingBounded is false if the revert must select all claims of the stolen device, whose owner then wrote no file.
	isBackdatingBounded bool
	theftTime           time.Time
	damageCount         int
}

func (d *Driver) setUpTheft(ctx context.Context) (err error) {
	members := d.drawPeers(0)
	t := &theft{
		Driver: d, random: rand.New(rand.NewPCG(d.random.Uint64(), 0)), projects: []string{"theft-000", "theft-001"},
		operator: members[0], writers: map[string][]*actor{}, isBackdatingBounded: d.random.IntN(3) > 0,
	}
	if t.stolen, err = t.admitDevice(ctx, d.cluster.Peers()[0], apitype.InviteRequest{Member: "owner", Admin: true}, ownerClockOffset); err != nil {
		return err
	}
	if t.relay, err = t.admitDevice(ctx, t.stolen, apitype.InviteRequest{Member: "relay"}, 0); err != nil {
		return err
	}
	t.attackers = []*launcher.Peer{t.stolen}
	for index, project := range t.projects {
		if err := t.createProject(ctx, project, slices.Concat(members[index:], []*launcher.Peer{t.relay})); err != nil {
			return err
		}
	}
	coordinator := t.newActor(t.operator, t.projects[0])
	coordinator.runTick = func(ctx context.Context, tick int) {
		if tick == 0 {
			t.runSteps(ctx, t.listLoadSteps(time.Now()))
		}
	}
	coordinator.runFinalRound = func(ctx context.Context, round int) {
		if round == 0 {
			t.runSteps(ctx, t.listFinalSteps())
		}
	}
	d.actors = append(d.actors, coordinator)
	return nil
}

func (t *theft) newActor(peer *launcher.Peer, project string) *actor {
	return &actor{Driver: t.Driver, feature: schedule.FeatureTheft, peer: peer, project: project, groupSeed: t.header.FeatureSeed + uint64(slices.Index(t.projects, project))<<32}
}

func (t *theft) admitDevice(ctx context.Context, issuer *launcher.Peer, request apitype.InviteRequest, clockOffset time.Duration) (*launcher.Peer, error) {
	invite, err := issuer.Client().CreateInvite(ctx, request)
	if err != nil {
		return nil, fmt.Errorf("invite member %q on %s: %w", request.Member, issuer.Name, err)
	}
	peers, err := t.cluster.AddInvitedPeers(ctx, invite.Invite, launcher.PeerSpec{Index: len(t.cluster.Peers()), ClockOffset: clockOffset})
	if err != nil {
		return nil, err
	}
	return peers[0], nil
}

// createProject gives each keeper originalFileCount tagged files, which no other honest device writes.
func (t *theft) createProject(ctx context.Context, project string, keepers []*launcher.Peer) error {
	subscribers := append(slices.Clone(keepers), t.stolen)
	if err := launcher.CreateProject(ctx, project, subscribers...); err != nil {
		return err
	}
	var authors []*actor
	for _, peer := range keepers {
		a := t.newActor(peer, project)
		a.recordAction(ctx, history.ActionKeep, "", func(context.Context, *history.Action) error { return nil })
		a.runAudit = func(ctx context.Context) { t.auditKeeper(ctx, a) }
		if peer != t.relay {
			a.runTick = a.editOwnFiles
		}
		authors = append(authors, a)
	}
	t.writers[project], t.actors = slices.Clone(authors), append(t.actors, authors...)
	if t.isBackdatingBounded {
		authors = append(authors, t.newActor(t.stolen, project))
	}
	for _, a := range authors {
		for index := range originalFileCount {
			if err := a.runAction(ctx, history.ActionPut, a.getOwnPath(index), a.putTaggedFile); err != nil {
				return err
			}
		}
		// The next author then adds to the same directories.
		if err := launcher.WaitForProject(ctx, project, subscribers...); err != nil {
			return err
		}
	}
	return nil
}

// getOwnPath returns a path whose base name is unique in the mesh.
func (a *actor) getOwnPath(index int) string {
	return fmt.Sprintf("directory-%d/%s-%d-%d", (a.peer.Index+index)%theftDirectoryCount, a.project, a.peer.Index, index)
}

func (a *actor) putTaggedFile(ctx context.Context, action *history.Action) error {
	action.Tags = map[string][]string{action.Path: {"original"}}
	if err := a.putFile(ctx, action); err != nil {
		return err
	}
	_, err := a.peer.Client().UpdateMetadata(ctx, a.getRemotePath(action.Path), apitype.MetadataUpdate{AddTags: action.Tags[action.Path]})
	return err
}

func (a *actor) editOwnFiles(ctx context.Context, tick int) {
	if random := a.newRandom(tick); random.IntN(6) == 0 {
		a.editOwnFile(ctx, random)
	}
}

// editOwnFile overwrites one of the first two original files, or saves one of three others.
func (a *actor) editOwnFile(ctx context.Context, random *rand.Rand) {
	indexes := []int{0, 1, originalFileCount, originalFileCount + 1, originalFileCount + 2}
	a.recordAction(ctx, history.ActionPut, a.getOwnPath(indexes[random.IntN(len(indexes))]), func(ctx context.Context, action *history.Action) error {
		return a.putContent(ctx, action, a.generateContent(a.allocateName()))
	})
}

// theftStep is recorded as one action. The steps after a failed one do not run.
type theftStep struct {
	name string
	run  func(context.Context) error
}

func (t *theft) runSteps(ctx context.Context, steps []theftStep) {
	recorder := t.newActor(t.operator, t.projects[0])
	for _, step := range steps {
		if recorder.runAction(ctx, history.ActionTheftStep, step.name, func(ctx context.Context, _ *history.Action) error { return step.run(ctx) }) != nil {
			return
		}
	}
}

// listLoadSteps returns the steps that run beside the faults and the honest edits, which begin at start.
func (t *theft) listLoadSteps(start time.Time) []theftStep {
	getTime := func(percent time.Duration) time.Time {
		return start.Add(schedule.ConvertMilliseconds(t.header.DurationMS) * percent / 100)
	}
	damageUntil := func(percent time.Duration) theftStep {
		return theftStep{"damage", func(ctx context.Context) error { return t.damageUntil(ctx, getTime(percent)) }}
	}
	return []theftStep{
		{"steal", func(ctx context.Context) error {
			return errors.Join(timing.SleepUntil(ctx, getTime(5)), t.stealDevice(ctx))
		}},
		{"admit", t.admitAccomplice}, damageUntil(20), {"admit", t.admitAccomplice}, damageUntil(35),
		{"revoke", t.revokeMembers}, {"admit", t.admitAccomplice}, damageUntil(50), {"stop relay", t.stopRelay},
		{"recover", t.recoverMesh}, damageUntil(55), {"revert", t.revertAttackers},
	}
}

// listFinalSteps returns the steps that run after the last fault.
func (t *theft) listFinalSteps() []theftStep {
	repair := theftStep{"revert", t.revertAttackers}
	if t.header.FeatureSeed%2 == 0 {
		repair = theftStep{"discard", t.discardLateChanges}
	}
	return []theftStep{
		{"start relay", t.relay.Start}, {"converge", t.waitForHonestPeers}, {"inspect", t.inspectProjects},
		repair, {"converge", t.waitForHonestPeers},
	}
}

// stopRelay lets the relay edit its files on top of the damage first.
func (t *theft) stopRelay(ctx context.Context) error {
	for _, project := range t.projects {
		t.getRelayActor(project).editOwnFile(ctx, t.random)
	}
	t.relay.Kill()
	return nil
}

func (t *theft) getRelayActor(project string) *actor {
	return t.writers[project][len(t.writers[project])-1]
}

func (t *theft) listHonestPeers() []*launcher.Peer {
	return append(t.cluster.Peers()[:len(t.header.Peers)], t.relay)
}

func (t *theft) waitForHonestPeers(ctx context.Context) error {
	if err := launcher.WaitForCatalog(ctx, t.listHonestPeers()...); err != nil {
		return err
	}
	for _, project := range t.projects {
		subscribers := slices.DeleteFunc(t.listHonestPeers(), func(peer *launcher.Peer) bool {
			_, err := peer.Client().GetProject(ctx, project)
			return errors.Is(err, apitype.CodeNotSubscribed)
		})
		if err := launcher.WaitForProjectClaims(ctx, project, subscribers...); err != nil {
			return err
		}
	}
	return nil
}

func (t *theft) inspectProjects(ctx context.Context) error {
	for _, project := range t.projects {
		a := t.getRelayActor(project)
		a.recordAction(ctx, history.ActionInspect, "", func(ctx context.Context, action *history.Action) error {
			for conflict, err := range a.peer.Client().ListConflicts(ctx, project) {
				if err != nil {
					return err
				}
				// These kinds report a change that had no effect, so they excuse no difference.
				if slices.Contains([]apitype.ConflictKind{apitype.ConflictLostDelete, apitype.ConflictLostUntag, apitype.ConflictLostMetadata}, conflict.Kind) {
					continue
				}
				action.ConflictPaths = append(action.ConflictPaths, conflict.Path[min(len(project)+1, len(conflict.Path)):])
			}
			return a.listTaggedFiles(ctx, action)
		})
	}
	return nil
}

func (t *theft) auditKeeper(ctx context.Context, a *actor) {
	a.recordAction(ctx, history.ActionList, "", a.listTaggedFiles)
	if a.project != t.projects[0] {
		return
	}
	a.recordAction(ctx, history.ActionListMembers, "", func(ctx context.Context, action *history.Action) error {
		devices, err := a.peer.Client().ListDevices(ctx)
		for _, peer := range t.cluster.Peers() {
			if slices.ContainsFunc(devices, func(device apitype.Device) bool { return device.Name == peer.Name && !device.Revoked }) {
				action.Devices = append(action.Devices, peer.Index)
			}
		}
		return err
	})
}

func (a *actor) listTaggedFiles(ctx context.Context, action *history.Action) error {
	action.Tags = map[string][]string{}
	err := a.walkEntries(ctx, "", func(entryPath string, _ apitype.Entry) error {
		entry, err := a.peer.Client().GetEntry(ctx, a.getRemotePath(entryPath), client.ListOptions{Limit: 1})
		action.Tags[entryPath] = entry.Tags
		return err
	})
	return errors.Join(err, a.listFiles(ctx, action))
}
