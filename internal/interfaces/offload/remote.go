package offload

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"path/filepath"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/interfaces/tarstream"
)

// peerTimeout bounds the waits for a project that is catching up and for a fetch that receives nothing.
const peerTimeout = 30 * time.Second

// getRemotePath does not clean the path, so that the peer refuses "." and "..".
func (j *job) getRemotePath(name string) string {
	if name == "." {
		return j.options.RemotePath
	}
	return j.options.RemotePath + "/" + name
}

func (j *job) newCollisionError(name string) error {
	return errcode.Conflict.Errorf("%q exists and differs from the card; it was not replaced, so give each card its own directory", j.getRemotePath(name))
}

func (j *job) refreshListing(ctx context.Context) error {
	j.storedEntries = map[string]apitype.Entry{}
	root, err := j.api.GetEntry(ctx, j.options.RemotePath, client.ListOptions{Limit: 1, Wait: peerTimeout})
	switch {
	case errors.Is(err, errcode.NotFound):
		_, err = j.api.GetProject(ctx, apitype.GetProjectName(j.options.RemotePath))
		return err
	case err != nil:
		return err
	case root.Type != apitype.TypeDirectory:
		return errcode.Conflict.Errorf("remote path %q is not a directory", j.options.RemotePath)
	}
	return j.listDirectory(ctx, ".")
}

// checkNoBundle refuses a remote path in a bundle, and a directory of the card that is stored as one. The members
// of a bundle have no versions of their own, so the peer can give no verdict on them.
func (j *job) checkNoBundle(ctx context.Context) error {
	newError := func(remotePath string) error {
		return errcode.Conflict.Errorf("%q is a bundle or part of one, which offload cannot write file by file; offload to another directory", remotePath)
	}
	for _, name := range j.card.directoryNames {
		if j.storedEntries[name].Bundle {
			return newError(j.getRemotePath(name))
		}
	}
	for ancestor := j.options.RemotePath; ancestor != ""; ancestor = slashpath.GetParent(ancestor) {
		entry, err := j.api.GetEntry(ctx, ancestor, client.ListOptions{Limit: 1})
		if entry.Bundle || entry.BundlePath != "" {
			return newError(ancestor)
		}
		if !errors.Is(err, errcode.NotFound) {
			return err
		}
	}
	return nil
}

// checkCardNotSynced refuses a card to which a synced folder would write the manifest.
func (j *job) checkCardNotSynced(ctx context.Context) error {
	folders, err := j.api.ListFolders(ctx)
	for _, folder := range folders {
		if slashpath.Contains(folder.Remote, j.options.RemotePath) && j.isOnCard(filepath.Join(folder.Local, j.options.RemotePath[len(folder.Remote):])) {
			return errcode.Conflict.Errorf("the folder %q syncs %q, so it would write to the card; offload to another directory", folder.Local, j.options.RemotePath)
		}
	}
	return err
}

// ErrPeerOnCard means that the card contains Options.PeerDirectory.
var ErrPeerOnCard = errors.New("contains the peer's directory")

// checkPeerOutsideCard refuses a card that holds the store: the import would write to it, and erasing it would remove a copy.
func (j *job) checkPeerOutsideCard(context.Context) error {
	if j.options.PeerDirectory == "" {
		return nil
	}
	directory, pathErr := filepath.Abs(j.options.PeerDirectory)
	directory, err := filepath.EvalSymlinks(directory)
	if err = errors.Join(pathErr, err); err == nil && j.isOnCard(directory) {
		return fmt.Errorf("CARD %q %w %q", j.options.CardDirectory, ErrPeerOnCard, j.options.PeerDirectory)
	}
	return err
}

// isOnCard reports whether the card's directory is localPath, which need not exist, or one of its ancestors.
func (j *job) isOnCard(localPath string) bool {
	card, cardErr := os.Stat(j.options.CardDirectory) // The scan reports this error.
	for child := ""; localPath != child && cardErr == nil; child, localPath = localPath, filepath.Dir(localPath) {
		if info, err := os.Stat(localPath); err == nil && os.SameFile(card, info) {
			return true
		}
	}
	return false
}

func (j *job) listDirectory(ctx context.Context, directory string) error {
	for entry, err := range j.api.ListEntries(ctx, j.getRemotePath(directory), client.ListOptions{}) {
		if err != nil {
			return err
		}
		name := path.Join(directory, entry.Name)
		if j.storedEntries[name] = entry; entry.Type == apitype.TypeDirectory {
			if err := j.listDirectory(ctx, name); err != nil {
				return err
			}
		}
	}
	return nil
}

func (j *job) openStored(ctx context.Context, entry apitype.Entry) (io.ReadCloser, error) {
	return j.api.OpenContent(ctx, apitype.GetProjectName(j.options.RemotePath), entry, client.ContentOptions{IdleTimeout: peerTimeout})
}

// addMembers saves members below RemotePath. The peer refuses, atomically, to replace different content.
func (j *job) addMembers(ctx context.Context, openers []tarstream.Opener, addBytes func(int64)) error {
	_, err := tarstream.Pipe(func(output io.Writer) error {
		return tarstream.Write(ctx, output, addBytes, func(submit func(tarstream.Opener) error) (err error) {
			for index := 0; index < len(openers) && err == nil; index++ {
				err = submit(openers[index])
			}
			return err
		})
	}, func(archive io.Reader) (apitype.ImportResult, error) {
		return j.api.ImportTree(ctx, j.options.RemotePath, archive, client.ImportOptions{IsExclusive: true, CopyCount: j.options.CopyCount})
	})
	return err
}

func (j *job) newConcurrentChangeError(name string) error {
	return errcode.Conflict.Errorf(`%q was replaced, moved or deleted during the offload; see "pmesh history" and "pmesh conflicts"`, j.getRemotePath(name))
}
