package feature

import (
	"context"
	"io/fs"
	"math/rand/v2"
	"os"
	"path"

	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
)

// reelDirectory holds nested directories that are moved into each other while their files change.
const reelDirectory = "reels"

func (e editor) runDirectoryAction(ctx context.Context, random *rand.Rand) {
	directories, files := e.listReels()
	directory, file := directories[random.IntN(len(directories))], files[random.IntN(len(files))]
	switch percentile := random.IntN(100); {
	case percentile < 20 || len(directories) == 1:
		// Several peers create directories with one name.
		e.recordAction(ctx, history.ActionCreateLocal, path.Join(directory, []string{"a", "b"}[random.IntN(2)], e.allocateName()), e.createFile)
	case percentile < 40:
		e.recordAction(ctx, history.ActionCreateLocal, path.Join(directory, e.allocateName()), e.createFile)
	case percentile < 55:
		e.recordAction(ctx, history.ActionRemoveLocal, file, e.removeFile)
		e.recordAction(ctx, history.ActionCreateLocal, file, e.createFile)
	case percentile < 65:
		e.renameInto(ctx, file, directory)
	default:
		e.renameInto(ctx, directories[1+random.IntN(len(directories)-1)], directory)
	}
}

// listReels returns reelDirectory first, and a path that may not exist as the first file.
func (e editor) listReels() (directories, files []string) {
	directories, files = []string{reelDirectory}, []string{path.Join(reelDirectory, "0")}
	// The callback skips what the peer moves during the walk, so the walk cannot fail.
	_ = fs.WalkDir(os.DirFS(e.root), reelDirectory, func(entryPath string, entry fs.DirEntry, _ error) error {
		switch {
		case entry == nil || entryPath == reelDirectory || isTemporary(entry):
		case entry.IsDir():
			directories = append(directories, entryPath)
		default:
			files = append(files, entryPath)
		}
		return nil
	})
	return directories, files
}
