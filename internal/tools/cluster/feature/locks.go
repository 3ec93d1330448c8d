package feature

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

const (
	// lockGroupSize is the greatest size at which two devices that reach each other always share an arbiter.
	lockGroupSize = 4
	// Every keptLockInterval ticks, all actors request one file, save it if they get the lock, and never unlock it.
	keptLockInterval = 10
	sharedFileCount  = 2
	finalFileName    = "final"
	// projectFileName is the binary file that each actor's editor keeps in memory, and saves without a lock.
	projectFileName = "cut.bin"
	editsPrefix     = "\x00edits"
	// replacedVersionTimeout bounds the wait for a version that a notice names.
	replacedVersionTimeout = 5 * time.Second
)

// locker takes locks through the API, and runs an editor on a synced folder of the same project.
type locker struct {
	editor
	// claimedPath is the shared file whose lock this peer may hold.
	claimedPath string
	// buffer has the edits that the editor has in memory. It is nil until the first load.
	buffer []string
}

func formatSharedName(index int) string { return fmt.Sprint("shared-", index) }

func formatKeptName(tick int) string { return fmt.Sprint("kept-", tick/keptLockInterval) }

func (d *Driver) setUpLocks(ctx context.Context) error {
	return d.addProjects(ctx, schedule.FeatureLocks, slices.Collect(slices.Chunk(d.drawPeers(0), lockGroupSize)), func(ctx context.Context, a *actor) error {
		root, err := filepath.Abs(a.peer.Directory + ".locks")
		if err == nil && a == a.listGroup()[0] {
			err = a.createLockedFiles(ctx)
		}
		if err != nil {
			return err
		}
		l := &locker{editor: editor{a, root}}
		a.runTick, a.runAudit = l.runLockTick, l.auditLocks
		a.runFinalRound = func(ctx context.Context, round int) {
			if round == 0 {
				l.lockAndSave(ctx, finalFileName)
			}
		}
		_, err = a.peer.Client().AddFolder(ctx, a.project, root)
		return err
	})
}

func (a *actor) createLockedFiles(ctx context.Context) (err error) {
	names := []string{projectFileName, finalFileName}
	for index := range sharedFileCount {
		names = append(names, formatSharedName(index))
	}
	for tick := 0; tick < a.countTicks(); tick += keptLockInterval {
		names = append(names, formatKeptName(tick))
	}
	for ; len(names) > 0 && err == nil; names = names[1:] {
		_, err = a.peer.Client().PutFile(ctx, a.getRemotePath(names[0]), bytes.NewReader(encodeEdits(nil)), client.PutOptions{})
	}
	return err
}

func (l *locker) runLockTick(ctx context.Context, tick int) {
	random := l.newRandom(tick)
	switch percentile := random.IntN(100); {
	case percentile < 12 || l.buffer == nil:
		l.recordAction(ctx, history.ActionLoadLocal, projectFileName, l.loadBuffer)
	case percentile < 20:
		l.recordAction(ctx, history.ActionSaveByRename, projectFileName, l.saveBuffer)
	case percentile < 28:
		l.recordAction(ctx, history.ActionSaveInPlace, projectFileName, l.saveBuffer)
	}
	switch {
	case tick%keptLockInterval == 0:
		l.lockAndSave(ctx, formatKeptName(tick))
	case l.claimedPath == "":
		name := formatSharedName(l.newSharedRandom(tick).IntN(sharedFileCount))
		if outcome, _ := history.ClassifyError(l.runAction(ctx, history.ActionLock, name, l.lockFile)); outcome != history.OutcomeRefused {
			l.claimedPath = name
		}
	case random.IntN(2) == 0:
		if outcome, _ := history.ClassifyError(l.runAction(ctx, history.ActionUnlock, l.claimedPath, l.unlockFile)); outcome != history.OutcomeIndeterminate {
			l.claimedPath = ""
		}
	}
}

func (l *locker) lockFile(ctx context.Context, action *history.Action) error {
	lock, err := l.peer.Client().LockFile(ctx, l.getRemotePath(action.Path))
	action.IsConfirmed = lock.Confirmed
	return err
}

func (l *locker) unlockFile(ctx context.Context, action *history.Action) error {
	_, err := l.peer.Client().UnlockFile(ctx, l.getRemotePath(action.Path), false)
	return err
}

func (l *locker) lockAndSave(ctx context.Context, name string) {
	if l.runAction(ctx, history.ActionLock, name, l.lockFile) == nil {
		l.recordAction(ctx, history.ActionSaveLocked, name, l.replaceListedVersion)
	}
}

// replaceListedVersion saves over the version that is listed now, which can be that of a concurrent holder.
func (l *locker) replaceListedVersion(ctx context.Context, action *history.Action) error {
	remotePath, content := l.getRemotePath(action.Path), encodeEdits([]string{l.allocateName()})
	listed, err := l.peer.Client().GetEntry(ctx, remotePath, client.ListOptions{})
	if err != nil {
		return err
	}
	action.SHA256, action.ReplacedRef = hashBytes(content), listed.Ref
	saved, err := l.peer.Client().PutFile(ctx, remotePath, bytes.NewReader(content), client.PutOptions{Base: listed.Claim})
	action.Ref = saved.Ref
	return err
}

// encodeEdits starts with a checksum, so that no version is an earlier one with an append.
func encodeEdits(edits []string) []byte {
	text := strings.Join(edits, " ")
	return fmt.Appendf(nil, "%s %s %s", editsPrefix, hashBytes([]byte(text)), text)
}

func decodeEdits(content []byte) ([]string, error) {
	fields := strings.Fields(string(content))
	if len(fields) < 2 || !bytes.Equal(content, encodeEdits(fields[2:])) {
		return nil, fmt.Errorf("content %.80q is not one that an editor has saved", content)
	}
	return fields[2:], nil
}

func (l *locker) loadBuffer(_ context.Context, action *history.Action) error {
	action.IsLocal = true
	content, err := os.ReadFile(filepath.Join(l.root, action.Path))
	if err == nil {
		action.Edits, err = decodeEdits(content)
	}
	if err == nil {
		l.buffer = action.Edits
	}
	return err
}

func (l *locker) saveBuffer(_ context.Context, action *history.Action) error {
	action.IsLocal, action.Ref = true, l.allocateName()
	l.buffer = append(slices.Clip(l.buffer), action.Ref)
	target, content := filepath.Join(l.root, action.Path), encodeEdits(l.buffer)
	if action.Edits = l.buffer; action.Kind == history.ActionSaveInPlace {
		return os.WriteFile(target, content, 0o644)
	}
	return errors.Join(os.WriteFile(target+".tmp", content, 0o644), os.Rename(target+".tmp", target))
}

func (l *locker) listNotices(ctx context.Context, action *history.Action) error {
	for query := (client.LogQuery{}); ; {
		page, err := l.peer.Client().GetLog(ctx, l.project, query)
		for _, change := range page.Changes {
			if change.StaleSave == nil {
				continue
			}
			edits, err := l.readEdits(ctx, change.StaleSave.Path, change.StaleSave.Replaced)
			if err != nil {
				return err
			}
			action.Notices = append(action.Notices, history.Notice{Author: l.peerIndexes[change.AuthorName], ReplacedEdits: edits})
		}
		if query.Cursor = page.NextCursor; query.Cursor == "" || err != nil {
			return err
		}
	}
}

func (l *locker) readEdits(ctx context.Context, remotePath, version string) ([]string, error) {
	file, err := l.peer.Client().OpenFile(ctx, remotePath, client.ReadOptions{Version: version, Wait: replacedVersionTimeout})
	if err != nil {
		return nil, err
	}
	defer file.Close()
	content, err := io.ReadAll(file)
	if err != nil {
		return nil, err
	}
	return decodeEdits(content)
}

// auditLocks reads the folder's files only now, because any read counts as an editor's.
func (l *locker) auditLocks(ctx context.Context) {
	l.recordAction(ctx, history.ActionListLocks, "", func(ctx context.Context, action *history.Action) error {
		action.Locks = map[string]history.Lock{}
		for lock, err := range l.peer.Client().ListLocks(ctx, l.project) {
			if err != nil {
				return err
			}
			listed := history.Lock{Holder: l.peerIndexes[lock.Device]}
			for _, loser := range lock.Losers {
				listed.Losers = append(listed.Losers, l.peerIndexes[loser.Device])
			}
			action.Locks[path.Base(lock.Path)] = listed
		}
		return nil
	})
	l.recordAction(ctx, history.ActionListNotices, "", l.listNotices)
	l.recordAction(ctx, history.ActionList, "", l.listFiles)
	l.recordAction(ctx, history.ActionScanLocal, "", func(_ context.Context, action *history.Action) error {
		action.IsLocal = true
		err := l.scanPath(".", action)
		for filePath := range action.Files {
			content, readErr := os.ReadFile(filepath.Join(l.root, filePath))
			edits, decodeErr := decodeEdits(content)
			action.Edits, err = append(action.Edits, edits...), cmp.Or(err, readErr, decodeErr)
		}
		slices.Sort(action.Edits)
		action.Edits = slices.Compact(action.Edits)
		return err
	})
}
