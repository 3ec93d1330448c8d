package feature

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

const (
	purgeGroupSize     = 4
	maxPurgeGroupCount = 10
	// The purged directory has purgedNameCount subdirectories, each with that many file names.
	purgedNameCount = 3
	// The unique part of a content has markerMagic and the content's number at each markerInterval.
	markerMagic       = "\x89purged\n"
	markerInterval    = 1024
	markedContentSize = 16 * markerInterval
)

// purger saves versions that its project's administrator purges and prunes.
type purger struct {
	*actor
	isAdministrator, isFollower bool
	// lastContent is the number of the last content that was saved.
	lastContent uint64
}

// setUpPurges leaves out the founder and has its own random stream, like setUpDocuments.
func (d *Driver) setUpPurges(ctx context.Context) error {
	defer func(shared *rand.Rand) { d.random = shared }(d.random)
	d.random = rand.New(rand.NewPCG(d.header.FeatureSeed, 2))
	key, err := d.readRecoveryKey()
	if err != nil {
		return err
	}
	groups := d.drawGroups(1, purgeGroupSize, maxPurgeGroupCount)
	return d.addProjects(ctx, schedule.FeaturePurges, groups, func(ctx context.Context, a *actor) (err error) {
		index := slices.Index(groups[a.groupIndex], a.peer)
		p := &purger{actor: a, isAdministrator: index == 0, isFollower: index == 1}
		a.runTick, a.runAudit = p.runRandomAction, func(ctx context.Context) { a.recordAction(ctx, history.ActionListVersions, "", p.auditVersions) }
		if p.isAdministrator {
			_, err = a.peer.Client().RecoverMesh(ctx, apitype.RecoverRequest{Key: string(key)})
		} else if p.isFollower {
			err = a.runAction(ctx, history.ActionFollow, "", a.followProject)
		}
		return err
	})
}

func (d *Driver) readRecoveryKey() ([]byte, error) {
	return os.ReadFile(d.cluster.GetRecoveryKeyPath())
}

func formatPurgedPath(index int) string {
	return fmt.Sprintf("%s/%d/%d", history.PurgedDirectory, index/purgedNameCount, index%purgedNameCount)
}

func drawPurgedPath(random *rand.Rand) string {
	return formatPurgedPath(random.IntN(purgedNameCount * purgedNameCount))
}

func (p *purger) runRandomAction(ctx context.Context, tick int) {
	random, api := p.newRandom(tick), p.peer.Client()
	name, otherName := drawPurgedPath(random), drawPurgedPath(random)
	request := apitype.PurgeRequest{Path: p.project, Confirm: true}
	switch choice := random.IntN(100); {
	case choice < 10 && p.isAdministrator:
		name = []string{name, path.Dir(name)}[choice%2]
		request.Path = p.getRemotePath(name)
		p.recordPlan(ctx, history.ActionPurge, name, func(ctx context.Context) (apitype.PurgePlan, error) { return api.Purge(ctx, request) })
	case choice < 16 && p.isAdministrator:
		p.recordPlan(ctx, history.ActionPrune, "", func(ctx context.Context) (apitype.PurgePlan, error) {
			return api.Prune(ctx, apitype.PruneRequest{PurgeRequest: request, KeepWithin: "1s", KeepLast: choice % 3})
		})
	case choice < 2:
		p.cancelPendingPurge(ctx)
	case choice < 45:
		p.saveContent(ctx, name, false)
	case choice < 55:
		p.saveContent(ctx, fmt.Sprint("own/autosave-", p.peer.Index), false)
	case choice < 60:
		p.saveContent(ctx, []string{name, "own/" + p.allocateName()}[choice%2], true)
	case choice < 65:
		p.recordAction(ctx, history.ActionDelete, name, func(ctx context.Context, _ *history.Action) error {
			_, err := api.Delete(ctx, p.getRemotePath(name), client.DeleteOptions{})
			return err
		})
	// No rule depends on the outcomes of the remaining requests.
	case choice < 72:
		_, _ = api.Move(ctx, p.getRemotePath(name), p.getRemotePath(otherName))
	case choice < 76:
		_, _ = api.Restore(ctx, apitype.RestoreRequest{Path: p.getRemotePath(name), Wait: tickInterval.String()})
	case choice < 90 && p.isFollower:
		_, _ = api.ReadFile(ctx, p.getRemotePath(name), client.ReadOptions{Wait: tickInterval})
	}
}

// generateMarkedContent returns bytes that start with the project's shared chunks, and whose other chunks each name number.
func (p *purger) generateMarkedContent(number uint64) []byte {
	content := make([]byte, markedContentSize)
	_, _ = schedule.Content{Size: markedContentSize, Seed: schedule.NewSeed(int64(number))}.ReadAt(content, 0) // The buffer ends with the content.
	for part := range slices.Chunk(content, markerInterval) {
		binary.BigEndian.PutUint64(part[copy(part, markerMagic):], number)
	}
	return append(p.generateContent("")[:sharedPrefixSize], content...)
}

func (p *purger) saveContent(ctx context.Context, name string, repeatsLast bool) {
	if !repeatsLast || p.lastContent == 0 {
		p.lastContent = max(p.lastContent, uint64(p.peer.Index)<<32) + 1
	}
	p.recordAction(ctx, history.ActionEdit, name, func(ctx context.Context, action *history.Action) error {
		content := p.generateMarkedContent(p.lastContent)
		action.SHA256 = hashBytes(content)
		entry, err := p.peer.Client().PutFile(ctx, p.getRemotePath(name), bytes.NewReader(content), client.PutOptions{})
		action.Files = map[string]string{entry.Claim: entry.Ref}
		return err
	})
}

func (p *purger) recordPlan(ctx context.Context, kind history.ActionKind, name string, send func(context.Context) (apitype.PurgePlan, error)) {
	p.recordAction(ctx, kind, name, func(ctx context.Context, action *history.Action) error {
		plan, err := send(ctx)
		action.Ref, action.VersionCount, action.Files = plan.ID, int(plan.VersionCount), map[string]string{}
		for _, version := range plan.Versions {
			action.Files[version.Claim], action.Files[version.Path] = "", ""
		}
		return err
	})
}

func (p *purger) cancelPendingPurge(ctx context.Context) {
	status, err := p.peer.Client().GetStatus(ctx)
	if err != nil || len(status.Purges) == 0 {
		return
	}
	p.recordAction(ctx, history.ActionCancelPurge, "", func(ctx context.Context, action *history.Action) error {
		action.Ref = status.Purges[0].ID
		canceled, err := p.peer.Client().CancelPurge(ctx, action.Ref)
		for _, device := range canceled.Devices {
			if device.State == apitype.PurgeCanceled && device.HeldCount == canceled.VersionCount {
				action.Devices = append(action.Devices, p.peerIndexes[device.Name])
			}
		}
		return err
	})
}

// auditVersions reads the states first, so that a deletion which they report precedes the search of the packs.
func (p *purger) auditVersions(ctx context.Context, action *history.Action) error {
	action.Files = map[string]string{}
	list, err := p.peer.Client().ListPurges(ctx)
	for _, purge := range list.Purges {
		if project, _, _ := strings.Cut(purge.Path, "/"); project == p.project {
			action.Files[history.AuditedPurge+purge.ID] = string(purge.State)
		}
	}
	status, statusErr := p.peer.Client().GetStatus(ctx)
	projects, projectsErr := p.peer.Client().ListProjects(ctx)
	if err = cmp.Or(err, statusErr, projectsErr); slices.ContainsFunc(append(projects, status.Catalog), func(project apitype.Project) bool {
		return project.MissingClaimCount > 0 || project.State == apitype.StateCatchingUp
	}) {
		action.Files[history.AuditedGap] = ""
	}
	for index := 0; index < purgedNameCount*purgedNameCount && err == nil; index++ {
		err = p.auditHistory(ctx, action, formatPurgedPath(index))
	}
	if err == nil {
		err = p.walkFiles(ctx, "", func(name string, _ apitype.Entry) error { return p.auditHistory(ctx, action, name) })
	}
	return cmp.Or(err, p.searchPacks(action))
}

func (p *purger) auditHistory(ctx context.Context, action *history.Action, name string) error {
	versions, err := p.peer.Client().ListHistory(ctx, p.getRemotePath(name))
	if errors.Is(err, apitype.CodeNotFound) {
		return nil
	}
	for _, version := range slices.DeleteFunc(versions, func(version apitype.Version) bool { return version.Deleted }) {
		key, refKey := history.AuditedVersion+version.Claim, history.AuditedRef+version.Ref
		if action.Files[key] != "" && action.Files[refKey] != "" {
			continue
		}
		// One claim of a folder can save several files.
		if action.Files[key], action.Files[refKey] = "", ""; p.isFollower {
			continue
		}
		if content, err := p.readContent(ctx, name, client.ReadOptions{Version: version.Claim, Wait: time.Millisecond}); err == nil {
			action.Files[key], action.Files[refKey] = hashBytes(content), hashBytes(content)
		}
	}
	return err
}

func (p *purger) searchPacks(action *history.Action) error {
	paths, err := filepath.Glob(filepath.Join(p.peer.Directory, "store", "*.pack"))
	numbers := map[uint64]bool{}
	for _, packPath := range paths {
		pack, err := os.ReadFile(packPath)
		if errors.Is(err, fs.ErrNotExist) {
			return p.searchPacks(action) // A compaction has replaced the pack.
		} else if err != nil {
			return err
		}
		for _, rest := range bytes.Split(pack, []byte(markerMagic))[1:] {
			if len(rest) >= 8 {
				numbers[binary.BigEndian.Uint64(rest)] = true
			}
		}
	}
	for number := range numbers {
		action.Files[history.AuditedBytes+hashBytes(p.generateMarkedContent(number))] = ""
	}
	return err
}
