package feature

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

const (
	folderGroupSize = 4
	// One in followerInterval peers follows its folder's project.
	followerInterval = 4
	// One in largeFileInterval files has largeFileFactor times the size, which a folder transfers in the background.
	largeFileInterval, largeFileFactor = 16, 70

	temporaryPrefix = ".pmesh-"
	// Files in editDirectory are replaced and renamed. Each name in clipDirectory is created only once.
	editDirectory, clipDirectory = "edits", "clips"
)

// editor changes the files of a synced folder, also while its peer is down. The folder is outside the
// peer's directory, so it survives a wipe or restore.
type editor struct {
	*actor
	root string
}

// setUpFolders leaves out the founder, which may be gone for good with the only copy of a version.
func (d *Driver) setUpFolders(ctx context.Context) error {
	groups := slices.Collect(slices.Chunk(d.drawPeers(1), folderGroupSize))
	return d.addProjects(ctx, schedule.FeatureFolders, groups, func(ctx context.Context, a *actor) error {
		root, err := filepath.Abs(a.peer.Directory + ".folder")
		if err != nil {
			return err
		}
		e := editor{a, root}
		a.runTick = e.runRandomAction
		a.runAudit = func(ctx context.Context) { a.recordAction(ctx, history.ActionScanLocal, "", e.auditFolder) }
		if err := e.runAction(ctx, history.ActionCreateLocal, path.Join(clipDirectory, e.allocateName()), e.createFile); err != nil {
			return err
		}
		if _, err = a.peer.Client().AddFolder(ctx, a.project, root); err == nil && a.peer.Index%followerInterval == 0 {
			err = a.runAction(ctx, history.ActionFollow, "", a.followProject)
		}
		return err
	})
}

func (e editor) runRandomAction(ctx context.Context, tick int) {
	random := e.newRandom(tick)
	switch percentile := random.IntN(100); {
	case percentile < 20:
		target := e.drawExistingPath(random, editDirectory)
		e.recordAction(ctx, history.ActionRemoveLocal, target, e.removeFile)
		e.recordAction(ctx, history.ActionCreateLocal, target, e.createFile)
	case percentile < 30:
		e.recordAction(ctx, history.ActionCreateLocal, path.Join(editDirectory, strconv.Itoa(random.IntN(6))), e.createFile)
	case percentile < 37:
		e.renameInto(ctx, e.drawExistingPath(random, editDirectory), editDirectory)
	case percentile < 42:
		e.recordAction(ctx, history.ActionRemoveLocal, e.drawExistingPath(random, editDirectory), e.removeFile)
	case percentile < 57:
		e.recordAction(ctx, history.ActionCreateLocal, path.Join(clipDirectory, e.allocateName()), e.createFile)
	case percentile < 67:
		e.recordAction(ctx, history.ActionRemoveLocal, e.drawExistingPath(random, clipDirectory), e.removeFile)
	case percentile < 82:
		e.recordAction(ctx, history.ActionConfirmLocal, "", e.confirmFolder)
	default:
		e.runDirectoryAction(ctx, random)
	}
}

// drawExistingPath may return a conflict copy. For an empty directory it returns a path that does not exist.
func (e editor) drawExistingPath(random *rand.Rand, directory string) string {
	entries, _ := os.ReadDir(filepath.Join(e.root, directory)) // The directory may not exist yet.
	entries = slices.DeleteFunc(entries, isTemporary)
	if len(entries) == 0 {
		return path.Join(directory, "0")
	}
	return path.Join(directory, entries[random.IntN(len(entries))].Name())
}

func isTemporary(entry fs.DirEntry) bool { return strings.HasPrefix(entry.Name(), temporaryPrefix) }

func (e editor) getStagingPath() string { return e.root + ".staging" }

// createFile adds a whole file at once, and fails rather than replace one that the peer has just written.
func (e editor) createFile(_ context.Context, action *history.Action) error {
	content, target := e.generateContent(e.allocateName()), filepath.Join(e.root, action.Path)
	if e.nameCount%largeFileInterval == 0 {
		content = bytes.Repeat(content, largeFileFactor)
	}
	action.SHA256 = hashBytes(content)
	if err := os.MkdirAll(filepath.Dir(target), 0o755); err != nil {
		return err
	}
	if err := os.WriteFile(e.getStagingPath(), content, 0o644); err != nil {
		return err
	}
	defer os.Remove(e.getStagingPath())
	return os.Link(e.getStagingPath(), target)
}

// removeFile reads the file only once it is out of the peer's reach, so the record names exactly what was removed.
func (e editor) removeFile(_ context.Context, action *history.Action) error {
	if err := os.Rename(filepath.Join(e.root, action.Path), e.getStagingPath()); err != nil {
		return err
	}
	defer os.Remove(e.getStagingPath())
	content, err := os.ReadFile(e.getStagingPath())
	action.SHA256 = hashBytes(content)
	return err
}

// renameInto gives the file or directory at source a new name in directory.
func (e editor) renameInto(ctx context.Context, source, directory string) {
	e.recordAction(ctx, history.ActionRenameLocal, source, func(_ context.Context, action *history.Action) error {
		destination := path.Join(directory, e.allocateName())
		// The peer can change either path meanwhile, so a failed scan leaves the files that it has read.
		_ = e.scanPath(source, action)
		err := os.Rename(filepath.Join(e.root, source), filepath.Join(e.root, destination))
		_ = e.scanPath(destination, action)
		return err
	})
}

func (e editor) confirmFolder(ctx context.Context, action *history.Action) error {
	if err := e.scanPath(".", action); err != nil {
		return err
	}
	// The short timeout keeps the edits going while the peer is paused.
	ctx, cancel := context.WithTimeout(ctx, tickInterval)
	defer cancel()
	folder, err := e.peer.Client().RescanFolder(ctx, e.root)
	if err == nil && folder.State != apitype.FolderSynced {
		err = fmt.Errorf("the folder is %s", folder.State)
	}
	return err
}

func (e editor) auditFolder(ctx context.Context, action *history.Action) error {
	err := e.addProblems(ctx, action)
	for _, problem := range action.Problems {
		entry, entryErr := e.peer.Client().GetEntry(ctx, e.getRemotePath(problem.Path), client.ListOptions{})
		if entryErr == nil && entry.Ref != "" && launcher.ProbeTree(ctx, e.peer.Client(), entry.Ref) == nil {
			action.StoredPaths = append(action.StoredPaths, problem.Path)
		}
	}
	return errors.Join(err, e.scanPath(".", action))
}

func (e editor) addProblems(ctx context.Context, action *history.Action) error {
	folders, err := e.peer.Client().ListFolders(ctx)
	for _, folder := range folders {
		action.Problems = append(action.Problems, folder.Problems...)
	}
	return err
}

// scanPath adds the files at or below root to action.
func (e editor) scanPath(root string, action *history.Action) error {
	if action.Files == nil {
		action.Files = map[string]string{}
	}
	folder := os.DirFS(e.root)
	return fs.WalkDir(folder, root, func(filePath string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || isTemporary(entry) {
			return err
		}
		content, err := fs.ReadFile(folder, filePath)
		if err == nil {
			action.Files[filePath] = hashBytes(content)
		}
		return err
	})
}
