package feature

import (
	"archive/tar"
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

const (
	subscriptionGroupSize     = 3
	maxSubscriptionGroupCount = 4
	// importedFileCount makes a catch-up last for several lookups.
	importedFileCount = 10_000
	// A new subscriber makes lookupCount lookups in each of its first busyTickCount ticks, and then one.
	lookupCount   = 8
	busyTickCount = 10
	// liveDirectory has all files that change during the load. The size of each is the number of its put.
	liveDirectory = "live"
)

// subscriber is an actor of a project that three peers change, and that each other peer starts to follow during the load.
type subscriber struct {
	*actor
	putCount int
	// lastNote is the file that the next change deletes or moves away, or "".
	lastNote string
	// firstTick is when a new subscriber subscribes.
	firstTick    int
	isSubscribed bool
}

// setUpSubscriptions leaves out the founder, which may be gone for good, so that every project can catch up.
func (d *Driver) setUpSubscriptions(ctx context.Context) error {
	groups := d.drawGroups(1, subscriptionGroupSize, maxSubscriptionGroupCount)
	firstActorIndex := len(d.actors)
	err := d.addProjects(ctx, schedule.FeatureSubscriptions, groups, func(ctx context.Context, a *actor) error {
		s := &subscriber{actor: a, isSubscribed: true}
		if a.runTick, a.runAudit = s.changeFiles, s.auditFiles; a.peer == groups[a.groupIndex][0] {
			return s.importFiles(ctx)
		}
		return nil
	})
	for _, keeper := range slices.Clone(d.actors[firstActorIndex:]) {
		keepers := groups[keeper.groupIndex]
		for _, peer := range d.drawPeers(1) {
			if keeper.peer == keepers[0] && !slices.Contains(keepers, peer) {
				follower := *keeper
				s := &subscriber{actor: &follower, firstTick: d.random.IntN(max(1, d.countTicks()))}
				follower.peer, follower.runTick, follower.runAudit = peer, s.subscribeAndRead, s.auditFiles
				d.actors = append(d.actors, &follower)
			}
		}
	}
	return err
}

func (s *subscriber) auditFiles(ctx context.Context) {
	if s.isSubscribed {
		s.recordAction(ctx, history.ActionList, liveDirectory, s.listSizes)
	}
}

func (s *subscriber) importFiles(ctx context.Context) error {
	var archive bytes.Buffer
	writer := tar.NewWriter(&archive)
	err := writer.WriteHeader(&tar.Header{Name: liveDirectory + "/", Typeflag: tar.TypeDir})
	for index := range importedFileCount {
		err = errors.Join(err, writer.WriteHeader(&tar.Header{Name: fmt.Sprintf("import/%d/%d", index/100, index)}))
	}
	if err = errors.Join(err, writer.Close()); err == nil {
		_, err = s.peer.Client().PutTree(ctx, s.project, &archive)
	}
	return err
}

func (s *subscriber) formatCounterPath(peerIndex int) string {
	return fmt.Sprintf("%s/counter-%d", liveDirectory, peerIndex)
}

func (s *subscriber) putNumbered(ctx context.Context, path string) error {
	s.putCount++
	return s.runAction(ctx, history.ActionPut, path, func(ctx context.Context, action *history.Action) error {
		action.ByteCount = int64(s.putCount)
		return s.putContent(ctx, action, bytes.Repeat([]byte{byte(s.peer.Index)}, s.putCount))
	})
}

func (s *subscriber) changeFiles(ctx context.Context, tick int) {
	_ = s.putNumbered(ctx, s.formatCounterPath(s.peer.Index)) // The checker judges a failure.
	if s.lastNote != "" {
		s.recordAction(ctx, history.ActionDelete, s.lastNote, func(ctx context.Context, action *history.Action) (err error) {
			if tick%2 == 0 {
				_, err = s.peer.Client().Delete(ctx, s.getRemotePath(action.Path), client.DeleteOptions{})
			} else {
				_, err = s.peer.Client().Move(ctx, s.getRemotePath(action.Path), s.getRemotePath("archive/"+s.allocateName()))
			}
			return err
		})
	}
	if s.lastNote = liveDirectory + "/note-" + s.allocateName(); s.putNumbered(ctx, s.lastNote) != nil {
		s.lastNote = ""
	}
}

func (s *subscriber) subscribeAndRead(ctx context.Context, tick int) {
	if !s.isSubscribed && tick >= s.firstTick {
		s.isSubscribed, s.firstTick = s.runAction(ctx, history.ActionFollow, "", s.followProject) == nil, tick
	}
	random, group := s.newRandom(tick), s.listGroup()
	for index := 0; s.isSubscribed && (index == 0 || (index < lookupCount && tick < s.firstTick+busyTickCount)); index++ {
		switch percentile := random.IntN(100); {
		case percentile < 60:
			s.recordAction(ctx, history.ActionList, liveDirectory, s.listSizes)
		case percentile < 97:
			s.recordAction(ctx, history.ActionRead, s.formatCounterPath(group[random.IntN(min(len(group), subscriptionGroupSize))].peer.Index), s.readSize)
		default:
			_ = s.putNumbered(ctx, s.formatCounterPath(s.peer.Index))
		}
	}
}

// listSizes omits the conflict copies, which a file has until the claims between two of its versions arrive.
func (s *subscriber) listSizes(ctx context.Context, action *history.Action) error {
	action.Files = map[string]string{}
	return s.walkFiles(ctx, action.Path, func(filePath string, entry apitype.Entry) error {
		if !entry.Conflict {
			action.Files[filePath] = strconv.FormatInt(entry.Size, 10)
		}
		return nil
	})
}

func (s *subscriber) readSize(ctx context.Context, action *history.Action) error {
	content, err := s.peer.Client().ReadFile(ctx, s.getRemotePath(action.Path), client.ReadOptions{Wait: tickInterval})
	if err == nil {
		action.SHA256, action.Files = hashBytes(content), map[string]string{action.Path: strconv.Itoa(len(content))}
	}
	return err
}
