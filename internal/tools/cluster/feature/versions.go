package feature

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

const (
	versionGroupSize     = 4
	maxVersionGroupCount = 50
	// Every addInterval ticks, two actors add a file of one name at once.
	addInterval = 3
)

// resolver edits, resolves and restores the same files as the project's other subscribers.
type resolver struct{ *actor }

// setUpVersions leaves out the founder, which may be gone for good, so that every project can catch up.
func (d *Driver) setUpVersions(ctx context.Context) error {
	groups := d.drawGroups(1, versionGroupSize, maxVersionGroupCount)
	return d.addProjects(ctx, schedule.FeatureVersions, groups, func(ctx context.Context, a *actor) error {
		r := resolver{a}
		a.runTick = r.runRandomAction
		a.runAudit = func(ctx context.Context) { a.recordAction(ctx, history.ActionListVersions, "", r.listVersions) }
		if slices.Index(groups[a.groupIndex], a.peer) == 1 {
			return a.runAction(ctx, history.ActionFollow, "", a.followProject)
		}
		return nil
	})
}

func formatVersionedName(index int) string { return fmt.Sprintf("file-%05d", index) }

// runRandomAction has all actors apply one kind of change to one file.
func (r resolver) runRandomAction(ctx context.Context, tick int) {
	shared, random, group := r.newSharedRandom(tick), r.newRandom(tick), r.listGroup()
	if tick%addInterval == 0 {
		if slices.Contains(shared.Perm(len(group))[:min(2, len(group))], slices.Index(group, r.actor)) {
			r.editFile(ctx, formatVersionedName(tick/addInterval))
		}
		return
	}
	// The actors take turns within the tick, so each knows its exact state, and only the faults keep them apart.
	if timing.Sleep(ctx, tickInterval*time.Duration(slices.Index(group, r.actor))/time.Duration(len(group))) != nil {
		return
	}
	name := formatVersionedName(shared.IntN(1 + tick/addInterval))
	switch percentile := shared.IntN(100); {
	case percentile < 55:
		r.resolveConflict(ctx, name, random)
	case percentile < 70:
		r.editFile(ctx, name)
	case percentile < 80:
		r.setAttribute(ctx, name+"-status")
	default:
		r.restoreVersion(ctx, name, random)
	}
}

// listing is the versions of one name, primary first, and the project's claim count before they were listed.
type listing struct {
	entries    []apitype.Entry
	root       apitype.Entry
	claimCount int64
	isValid    bool
}

func (r resolver) listName(ctx context.Context, name string) listing {
	project, projectErr := r.peer.Client().GetProject(ctx, r.project)
	directory, err := r.peer.Client().GetEntry(ctx, r.project, client.ListOptions{Prefix: name})
	return listing{directory.Entries, directory, project.ClaimCount, projectErr == nil && err == nil}
}

// recordChange records change, which writes one claim and is to supersede the entry with replacedIndex, if there is one.
func (r resolver) recordChange(ctx context.Context, kind history.ActionKind, name string, before listing, replacedIndex int, change func(context.Context, *history.Action) (claim string, err error)) (claim string, err error) {
	err = r.runAction(ctx, kind, name, func(ctx context.Context, action *history.Action) (err error) {
		if replacedIndex < len(before.entries) {
			action.ReplacedRef = before.entries[replacedIndex].Ref
		}
		claim, err = change(ctx, action)
		after, afterErr := r.peer.Client().GetProject(ctx, r.project)
		action.IsExact = before.isValid && claim != "" && afterErr == nil && after.ClaimCount == before.claimCount+1
		return err
	})
	return claim, err
}

func (r resolver) editFile(ctx context.Context, name string) {
	_, _ = r.recordChange(ctx, history.ActionEdit, name, r.listName(ctx, name), 0, func(ctx context.Context, action *history.Action) (string, error) {
		entry, err := r.peer.Client().PutFile(ctx, r.getRemotePath(name), bytes.NewReader(r.generateContent(r.allocateName())), client.PutOptions{})
		action.Ref = entry.Ref
		return entry.Claim, err
	})
}

func (r resolver) resolveConflict(ctx context.Context, name string, random *rand.Rand) {
	before := r.listName(ctx, name)
	if len(before.entries) < 2 {
		return
	}
	copyIndex := 1 + random.IntN(len(before.entries)-1)
	resolve := func(ctx context.Context, resolution apitype.Resolution) (string, error) {
		result, err := r.peer.Client().ResolveConflict(ctx, apitype.ResolveRequest{Path: r.getRemotePath(before.entries[copyIndex].Name), Resolution: resolution})
		return result.Claim, err
	}
	switch percentile := random.IntN(100); {
	case percentile < 40:
		_, _ = r.recordChange(ctx, history.ActionDiscard, name, before, copyIndex, func(ctx context.Context, _ *history.Action) (string, error) {
			return resolve(ctx, apitype.ResolutionDiscard)
		})
	case percentile < 80:
		_, _ = r.recordChange(ctx, history.ActionRemoveVersion, name, before, 0, func(ctx context.Context, _ *history.Action) (string, error) {
			result, err := r.peer.Client().Delete(ctx, r.getRemotePath(name), client.DeleteOptions{})
			return result.Claim, err
		})
	default:
		_, _ = r.recordChange(ctx, history.ActionKeepCopy, name, before, 0, func(ctx context.Context, action *history.Action) (string, error) {
			action.Ref = before.entries[copyIndex].Ref
			return resolve(ctx, apitype.ResolutionKeep)
		})
	}
}

func (r resolver) restoreVersion(ctx context.Context, name string, random *rand.Rand) {
	versions, _ := r.peer.Client().ListHistory(ctx, r.getRemotePath(name)) // A failure leaves nothing to restore.
	if versions = slices.DeleteFunc(versions, func(version apitype.Version) bool { return version.Deleted }); len(versions) == 0 {
		return
	}
	version := versions[random.IntN(len(versions))]
	claim, err := r.recordChange(ctx, history.ActionRestore, name, r.listName(ctx, name), 0, func(ctx context.Context, action *history.Action) (string, error) {
		action.Ref = version.Ref
		result, err := r.peer.Client().Restore(ctx, apitype.RestoreRequest{Path: r.getRemotePath(name), Version: version.Claim})
		return result.Claim, err
	})
	if err == nil && claim != "" {
		r.recordAction(ctx, history.ActionReadRestored, name, func(ctx context.Context, _ *history.Action) error {
			_, err := r.peer.Client().ReadFile(ctx, r.getRemotePath(name), client.ReadOptions{Version: claim, Wait: fetchTimeout})
			return err
		})
	}
}

func (r resolver) setAttribute(ctx context.Context, name string) {
	before := r.listName(ctx, name)
	_, _ = r.recordChange(ctx, history.ActionSetAttribute, name, before, 0, func(ctx context.Context, action *history.Action) (string, error) {
		action.Ref, action.Files = "value-"+r.allocateName(), listAttributeValues(before.root)
		result, err := r.peer.Client().UpdateMetadata(ctx, r.project, apitype.MetadataUpdate{Attributes: map[string]*string{name: &action.Ref}})
		return result.Claim, err
	})
}

// listAttributeValues maps each value that entry reports, also as the loser of a conflict, to itself.
func listAttributeValues(entry apitype.Entry) map[string]string {
	values := map[string]string{}
	for name, value := range entry.Attributes {
		values[value] = value
		for _, loser := range entry.AttributeConflicts[name] {
			if loser.Value != nil {
				values[*loser.Value] = *loser.Value
			}
		}
	}
	return values
}

func (r resolver) listVersions(ctx context.Context, action *history.Action) error {
	root, err := r.peer.Client().GetEntry(ctx, r.project, client.ListOptions{Limit: 1})
	if err != nil {
		return err
	}
	action.Files = listAttributeValues(root)
	return r.walkFiles(ctx, "", func(filePath string, entry apitype.Entry) error {
		action.Files[filePath] = entry.Ref
		return nil
	})
}
