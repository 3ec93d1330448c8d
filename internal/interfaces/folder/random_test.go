//go:build linux

package folder_test

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/foldertest"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/clustertest"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// TestRandomOperationsUnderFaults runs the seeds in PMESH_FOLDER_SEEDS, by default 1 and 2.
func TestRandomOperationsUnderFaults(t *testing.T) {
	t.Parallel()
	for text := range strings.FieldsSeq(cmp.Or(os.Getenv("PMESH_FOLDER_SEEDS"), "1 2")) {
		t.Run("seed="+text, func(t *testing.T) {
			t.Parallel()
			seed, err := strconv.ParseUint(text, 10, 64)
			testutil.RequireNoError(t, err)
			clustertest.RunIsolated(t, func(t *testing.T) { runRandomOperations(t, seed) })
		})
	}
}

// simulation plays the users. Every save has unique content. An operation first takes what it replaces
// or deletes out of the peer's reach and then reads it, so isLive is exact although syncing goes on.
type simulation struct {
	*folderCluster
	random *rand.Rand
	// isLive has all saved contents, and is false for those that an operation has replaced or deleted.
	isLive map[string]bool
	isDown map[int]bool
	log    []string
}

func runRandomOperations(t *testing.T, seed uint64) {
	const peerCount, phaseCount, stepCount = 5, 2, 250
	s := &simulation{
		folderCluster: startCluster(t, launcher.Options{Peers: launcher.NewPeerSpecs(peerCount)}),
		random:        rand.New(rand.NewPCG(seed, 0)), isLive: map[string]bool{}, isDown: map[int]bool{},
	}
	defer func() {
		if t.Failed() {
			for _, running := range s.Peers() {
				t.Log(running.RunCommand(t.Context(), "status"))
			}
			t.Log("operations:\n" + strings.Join(s.log, "\n"))
		}
	}()
	for range phaseCount {
		for range stepCount {
			if peerIndex := s.random.IntN(peerCount); s.random.IntN(15) == 0 {
				s.injectFault(peerIndex)
			} else {
				s.runOperation(peerIndex)
			}
			// The pauses straddle the delays after which a save and a delete are published.
			time.Sleep(time.Duration([]int{0, 0, 0, 1, 5, 10, 30, 100}[s.random.IntN(8)]) * time.Millisecond)
		}
		s.Heal()
		for peerIndex := range s.isDown {
			s.RestartPeer(peerIndex)
		}
		clear(s.isDown)
		s.checkContents(s.waitForEqualTrees())
	}
}

func (s *simulation) checkContents(files snapshot) {
	isPresent := map[string]bool{}
	for path, content := range files {
		if _, wasSaved := s.isLive[content]; !wasSaved && content != foldertest.Directory {
			s.t.Errorf("%q has the content %.40q, which was never saved", path, content)
		}
		isPresent[content] = true
	}
	for content, isLive := range s.isLive {
		if isLive && !isPresent[content] {
			s.t.Errorf("the content %.40q is lost, although no operation replaced or deleted it", content)
		}
	}
	s.t.Logf("%d saves so far, %d entries", len(s.isLive), len(files))
}

func (s *simulation) logStep(peerIndex int, description string) {
	s.log = append(s.log, fmt.Sprintf("%s peer %d: %s", time.Now().Format("04:05.000"), peerIndex, description))
}

func (s *simulation) injectFault(peerIndex int) {
	order, groupSize := s.random.Perm(len(s.trees)), 1+s.random.IntN(2)
	switch kind := s.random.IntN(6); {
	case kind < 2 || s.isDown[peerIndex]:
		s.logStep(peerIndex, "kill and restart")
		s.RestartPeer(peerIndex)
		delete(s.isDown, peerIndex)
	case kind == 2:
		s.logStep(peerIndex, "kill")
		s.Peer(peerIndex).Kill()
		s.isDown[peerIndex] = true
	case kind == 3:
		s.logStep(peerIndex, fmt.Sprint("partition ", order[:groupSize], order[groupSize]))
		s.Partition(order[:groupSize], order[groupSize:groupSize+1])
	default:
		s.logStep(peerIndex, "heal")
		s.Heal()
	}
}

// choosePath descends through existing entries, conflict copies included. With isNew it ends with one
// of a few names, so that peers often use the same path for different things.
func choosePath(random *rand.Rand, tree foldertest.Tree, isNew bool) string {
	chosen := tree.Root
	for random.IntN(5) > 0 || chosen == tree.Root {
		entries, _ := os.ReadDir(chosen) // The peer may have removed it.
		entries = slices.DeleteFunc(entries, func(entry fs.DirEntry) bool { return strings.HasPrefix(entry.Name(), ".pmesh-") })
		if len(entries) == 0 {
			break
		}
		entry := entries[random.IntN(len(entries))]
		if isNew && !entry.IsDir() {
			break
		}
		chosen = filepath.Join(chosen, entry.Name())
	}
	if isNew || chosen == tree.Root {
		return filepath.Join(chosen, fmt.Sprint("n", random.IntN(8)))
	}
	return chosen
}

// runOperation logs and ignores a refusal, which the peer's own changes and a wrong type cause.
func (s *simulation) runOperation(peerIndex int) {
	// A generator for each step keeps the sequence of steps independent of what the folder holds.
	tree, random := s.trees[peerIndex], rand.New(rand.NewPCG(s.random.Uint64(), 0))
	content, kind := fmt.Sprintf("save %d.", len(s.log)), random.IntN(20)
	if random.IntN(25) == 0 {
		content = strings.Repeat(content, 200_000)
	}
	existing, fresh := choosePath(random, tree, false), choosePath(random, tree, true)
	trash := foldertest.Tree{Root: tree.GetPath("../trash" + strconv.Itoa(len(s.log))), T: s.t}
	trash.WriteFile("", foldertest.Directory)
	var description string
	var err error
	switch {
	case kind < 5:
		description, err = "create "+fresh, s.saveInPlace(fresh, content)
	case kind < 8:
		description, err = "overwrite "+existing, s.saveInPlace(existing, content)
	case kind < 10:
		description, err = "save by rename "+existing, s.saveByRename(existing, content, trash)
	case kind < 14:
		description, err = "mkdir "+fresh, os.Mkdir(fresh, fs.ModePerm)
	case kind < 18:
		description, err = "rename "+existing+" "+fresh, unix.Renameat2(unix.AT_FDCWD, existing, unix.AT_FDCWD, fresh, unix.RENAME_NOREPLACE)
	default:
		description, err = "delete "+existing, os.Rename(existing, trash.GetPath("entry"))
	}
	var removed snapshot
	s.WaitUntil(func() (readErr error) { // The peer may still be removing its temporary files there.
		removed, readErr = trash.ReadSnapshot()
		return readErr
	})
	for _, removedContent := range removed {
		s.markReplaced(removedContent)
	}
	s.logStep(peerIndex, strings.ReplaceAll(fmt.Sprintf("%s with %.10q removed %.30q: %v", description, content, removed, err), tree.Root, ""))
}

func (s *simulation) markReplaced(content string) {
	if s.isLive[content] {
		s.isLive[content] = false
	}
}

func (s *simulation) saveInPlace(path, content string) error {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	previous, readErr := io.ReadAll(file)
	truncateErr := file.Truncate(0)
	_, err = file.WriteAt([]byte(content), 0)
	testutil.RequireNoError(s.t, errors.Join(readErr, truncateErr, err, file.Close()))
	s.markReplaced(string(previous))
	s.isLive[content] = true
	return nil
}

// saveByRename leaves the previous file or directory in trash.
func (s *simulation) saveByRename(path, content string, trash foldertest.Tree) error {
	trash.WriteFile("entry", content)
	err := unix.Renameat2(unix.AT_FDCWD, trash.GetPath("entry"), unix.AT_FDCWD, path, unix.RENAME_EXCHANGE)
	s.isLive[content] = err == nil
	return err
}
