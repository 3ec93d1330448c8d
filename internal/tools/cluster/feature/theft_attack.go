package feature

import (
	"context"
	"fmt"
	"path"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
)

const (
	damageInterval = 40 * time.Millisecond
	// minDamageCount is the number of changes in a step that starts late.
	minDamageCount = 10
)

// drawClockOffset returns a correct, a late or a backdated clock.
func (t *theft) drawClockOffset(isBounded bool) time.Duration {
	offsets := []time.Duration{0, 365 * day, -time.Duration(t.random.Int64N(int64(maxBoundedBackdating)))}
	if !isBounded {
		offsets[0] = -unboundedBackdating
	}
	return offsets[t.random.IntN(len(offsets))]
}

func (t *theft) stealDevice(ctx context.Context) error {
	t.theftTime, t.stolen.ClockOffset = time.Now(), t.drawClockOffset(t.isBackdatingBounded)
	return t.stolen.Start(ctx)
}

// admitAccomplice adds an administrator that any earlier attacker admits.
func (t *theft) admitAccomplice(ctx context.Context) error {
	// An accomplice can claim to be a device of an honest member.
	request := apitype.InviteRequest{Member: []string{"thief", "owner", "relay"}[t.random.IntN(3)], Admin: true}
	issuer, clockOffset := t.drawAttacker(), t.drawClockOffset(t.random.IntN(2) == 0)
	var accomplice *launcher.Peer
	// "pmesh join" reaches no peer during a partition.
	err := launcher.WaitUntil(ctx, func() (err error) {
		accomplice, err = t.admitDevice(ctx, issuer, request, clockOffset)
		return err
	})
	if err != nil {
		return err
	}
	t.attackers = append(t.attackers, accomplice)
	return accomplice.Subscribe(ctx, apitype.SubscriptionRequest{Projects: t.projects, Mode: apitype.ModeKeep})
}

func (t *theft) drawAttacker() *launcher.Peer { return t.attackers[t.random.IntN(len(t.attackers))] }

// revokeMembers revokes all of the schedule's peers, so that later damage reaches only the relay, or else about half of them.
func (t *theft) revokeMembers(ctx context.Context) error {
	revokesAll := t.random.IntN(3) > 0
	for _, member := range t.cluster.Peers()[:len(t.header.Peers)] {
		if attacker := t.drawAttacker(); revokesAll || t.random.IntN(2) == 0 {
			// A revocation by an attacker that lacks an earlier admission would also revoke that accomplice.
			if err := launcher.WaitForCatalog(ctx, append(slices.Clone(t.attackers), t.relay)...); err != nil {
				return err
			}
			if _, err := attacker.Client().RevokeDevice(ctx, apitype.RevokeRequest{Device: member.Name}); err != nil {
				return fmt.Errorf("revoke %s on %s: %w", member.Name, attacker.Name, err)
			}
		}
	}
	return nil
}

func (t *theft) damageUntil(ctx context.Context, end time.Time) error {
	for count := 0; count < minDamageCount || time.Now().Before(end); count++ {
		a := t.newActor(t.drawAttacker(), t.projects[t.random.IntN(len(t.projects))])
		a.recordAction(ctx, history.ActionDamage, "", func(ctx context.Context, action *history.Action) error { return t.damageEntry(ctx, a, action) })
		if err := timing.Sleep(ctx, damageInterval); err != nil {
			return err
		}
	}
	return nil
}

// damageEntry changes a random entry. A moved file keeps its base name, by which the checker identifies it.
func (t *theft) damageEntry(ctx context.Context, a *actor, action *history.Action) error {
	var files []string
	err := a.walkFiles(ctx, "", func(filePath string, entry apitype.Entry) error {
		if !entry.Conflict {
			files = append(files, filePath)
		}
		return nil
	})
	if err != nil || len(files) == 0 {
		return err
	}
	t.damageCount++
	api, file, otherFile := a.peer.Client(), files[t.random.IntN(len(files))], files[t.random.IntN(len(files))]
	newName := fmt.Sprintf("damage-%d", t.damageCount)
	content, source := a.generateContent(newName), a.getRemotePath(file)
	action.Path = file
	switch choice := t.random.IntN(40); {
	case choice < 16:
		err = a.putContent(ctx, action, content)
	case choice < 19:
		action.Path = path.Join(path.Dir(file), newName)
		err = a.putContent(ctx, action, content)
	case choice < 21: // The path may have been deleted or moved.
		writers := t.writers[a.project]
		action.Path = writers[t.random.IntN(len(writers))].getOwnPath(t.random.IntN(originalFileCount + 1))
		err = a.putContent(ctx, action, content)
	case choice < 25:
		_, err = api.Delete(ctx, source, client.DeleteOptions{})
	case choice < 29:
		_, err = api.UpdateMetadata(ctx, source, apitype.MetadataUpdate{AddTags: []string{newName}, RemoveTags: []string{"original"}})
	case choice < 33:
		_, err = api.Move(ctx, source, a.getRemotePath(path.Join(newName, path.Base(file))))
	case choice < 35:
		_, err = api.Move(ctx, source, a.getRemotePath(otherFile))
	case choice < 37:
		otherProject := t.projects[1-slices.Index(t.projects, a.project)]
		_, err = api.Move(ctx, source, path.Join(otherProject, newName, path.Base(file)))
	case choice < 39:
		action.Path = path.Dir(file)
		_, err = api.Move(ctx, a.getRemotePath(action.Path), a.getRemotePath(newName))
	default:
		action.Path = path.Dir(file)
		_, err = api.Delete(ctx, a.getRemotePath(action.Path), client.DeleteOptions{Recursive: true})
	}
	return err
}
