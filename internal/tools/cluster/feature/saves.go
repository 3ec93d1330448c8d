package feature

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"strconv"
	"sync"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

const (
	saveGroupSize     = 5
	maxSaveGroupCount = 4
	savedCopyCount    = 2
	// clipSize makes a clip's transfer last longer than that of the small file that replaces it.
	clipSize = 4 << 20
	// cardFileSize is below the minimum chunk size, so that a file's SHA-256 is the ref of its only blob.
	cardFileSize, cardFileCount = 2000, 3
	loadSaveTimeout             = time.Second
	finalSaveTimeout            = 80 * time.Second
)

// saver runs the commands that confirm copies, while other keepers overwrite and delete the same paths.
type saver struct {
	*actor
	cardCount int
}

// setUpSaves leaves out the founder, which may be gone for good, so that every project can catch up.
func (d *Driver) setUpSaves(ctx context.Context) error {
	return d.addProjects(ctx, schedule.FeatureSaves, d.drawGroups(1, saveGroupSize, maxSaveGroupCount), func(_ context.Context, a *actor) error {
		s := &saver{actor: a}
		a.runTick = s.runRandomAction
		a.runFinalRound = func(ctx context.Context, round int) {
			if round == 0 && a.waitForCatchUp(ctx) == nil {
				s.saveCard(ctx, -1, finalSaveTimeout)
			}
		}
		a.runAudit = func(ctx context.Context) { a.recordAction(ctx, history.ActionList, "", a.listFiles) }
		return nil
	})
}

func (a *actor) waitForCatchUp(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, actionTimeout)
	defer cancel()
	_, err := a.peer.Client().GetEntry(ctx, a.project, client.ListOptions{Limit: 1, Wait: actionTimeout})
	return err
}

// runRandomAction has one actor of the project save something in each tick.
func (s *saver) runRandomAction(ctx context.Context, tick int) {
	shared, group := s.newSharedRandom(tick), s.listGroup()
	if group[shared.IntN(len(group))] != s.actor {
		return
	}
	other := group[shared.IntN(len(group))]
	switch percentile := shared.IntN(100); {
	case percentile < 12:
		s.saveClip(ctx, tick, other)
	case percentile < 50 || s.cardCount == 0:
		s.cardCount++
		s.saveCard(ctx, s.cardCount-1, loadSaveTimeout)
	default:
		// The saver may not learn of this delete before it saves the card again.
		cardIndex := shared.IntN(s.cardCount)
		other.recordAction(ctx, history.ActionDelete, s.formatCardName(cardIndex), func(ctx context.Context, action *history.Action) error {
			_, err := other.peer.Client().Delete(ctx, s.getRemotePath(action.Path), client.DeleteOptions{Recursive: true})
			return err
		})
		s.saveCard(ctx, cardIndex, loadSaveTimeout)
	}
}

func (s *saver) formatCardName(index int) string {
	return fmt.Sprintf("card-%d.%d", s.peer.Index, index)
}

// runSaveCommand writes files below a new local directory, and runs a command that saves the local copy of action.Path.
func (s *saver) runSaveCommand(ctx context.Context, action *history.Action, command string, files map[string][]byte, timeout time.Duration) (output string, err error) {
	source := s.peer.Directory + ".source"
	defer os.RemoveAll(source)
	action.CopyCount, action.Files = savedCopyCount, map[string]string{}
	for filePath, content := range files {
		action.Files[filePath] = hashBytes(content)
		target := filepath.Join(source, filePath)
		// Equal mtimes make a card that is saved again equal in every respect.
		modTime := time.Unix(1_800_000_000, 0)
		if err := errors.Join(os.MkdirAll(filepath.Dir(target), 0o755), os.WriteFile(target, content, 0o644), os.Chtimes(target, modTime, modTime)); err != nil {
			return "", err
		}
	}
	return s.peer.RunCommand(ctx, command, filepath.Join(source, action.Path), s.getRemotePath(action.Path),
		"--json", "--copies", strconv.Itoa(savedCopyCount), "--timeout", timeout.String())
}

// saveCard offloads every second card, and puts the others.
func (s *saver) saveCard(ctx context.Context, cardIndex int, timeout time.Duration) {
	kind, command, name := history.ActionPutCopies, "put", s.formatCardName(cardIndex)
	if (cardIndex+s.peer.Index)%2 == 0 {
		kind, command = history.ActionOffload, "offload"
	}
	files := map[string][]byte{}
	for index := range cardFileCount {
		files[path.Join(name, strconv.Itoa(index))] = s.generateUniqueContent((cardIndex+1)*cardFileCount+index, cardFileSize)
	}
	s.recordAction(ctx, kind, name, func(ctx context.Context, action *history.Action) error {
		if _, err := s.runSaveCommand(ctx, action, command, files, timeout); err != nil {
			return err
		}
		action.Devices = s.listPossibleHolders(ctx, func(ctx context.Context, peer *client.Client) (err error) {
			for _, hash := range action.Files {
				if _, err = peer.GetBlob(ctx, hash); err != nil {
					break
				}
			}
			return err
		})
		return nil
	})
}

// saveClip puts a large file, which other replaces with a small one as soon as it lists it.
func (s *saver) saveClip(ctx context.Context, tick int, other *actor) {
	name := fmt.Sprint("clip-", tick)
	waitContext, stopWaiting := context.WithCancel(ctx)
	var overwriter sync.WaitGroup
	defer overwriter.Wait()
	defer stopWaiting()
	files := map[string][]byte{name: s.generateUniqueContent(-1-tick, clipSize)}
	overwriter.Go(func() {
		if launcher.WaitUntil(waitContext, func() error {
			_, err := other.peer.Client().GetEntry(waitContext, s.getRemotePath(name), client.ListOptions{})
			return err
		}) != nil {
			return
		}
		other.recordAction(ctx, history.ActionOverwrite, name, func(ctx context.Context, action *history.Action) error {
			action.SHA256 = hashBytes([]byte(name))
			_, err := other.peer.Client().PutFile(ctx, s.getRemotePath(name), bytes.NewReader([]byte(name)), client.PutOptions{})
			return err
		})
	})
	s.recordAction(ctx, history.ActionPutCopies, name, func(ctx context.Context, action *history.Action) error {
		output, err := s.runSaveCommand(ctx, action, "put", files, loadSaveTimeout)
		if err != nil {
			return err
		}
		var entry apitype.Entry
		if err := json.Unmarshal([]byte(output), &entry); err != nil {
			return err
		}
		action.Devices = s.listPossibleHolders(ctx, func(ctx context.Context, peer *client.Client) error {
			_, err := peer.ReadFile(ctx, s.getRemotePath(name), client.ReadOptions{Version: entry.Claim})
			return err
		})
		return nil
	})
}
