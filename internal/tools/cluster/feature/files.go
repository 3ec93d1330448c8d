package feature

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"path"
	"slices"
	"sync"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

const sharedPrefixSize = 12 << 10

func hashBytes(data []byte) string { return fmt.Sprintf("%x", sha256.Sum256(data)) }

// generateContent returns the bytes for a name from allocateName. All files of a project share their
// first chunks, so that freeing one must spare chunks that others use or that a write has just deduplicated.
func (a *actor) generateContent(name string) []byte {
	prefix := make([]byte, sharedPrefixSize)
	_, _ = schedule.Content{Size: sharedPrefixSize, Seed: schedule.NewSeed(int64(a.groupSeed))}.ReadAt(prefix, 0) // The buffer ends with the content.
	return append(prefix, bytes.Repeat([]byte(name+"\n"), 1000)...)
}

func (a *actor) getRemotePath(name string) string { return a.project + "/" + name }

func (a *actor) putFile(ctx context.Context, action *history.Action) error {
	return a.putContent(ctx, action, a.generateContent(action.Path))
}

func (a *actor) putContent(ctx context.Context, action *history.Action, content []byte) error {
	action.SHA256 = hashBytes(content)
	_, err := a.peer.Client().PutFile(ctx, a.getRemotePath(action.Path), bytes.NewReader(content), client.PutOptions{})
	return err
}

// listFiles reads only the complete files, because a read fetches an evicted one.
func (a *actor) listFiles(ctx context.Context, action *history.Action) error {
	action.Files = map[string]string{}
	return a.walkFiles(ctx, "", func(filePath string, entry apitype.Entry) (err error) {
		if action.Files[filePath] = ""; entry.Complete {
			action.Files[filePath], err = a.hashRemoteFile(ctx, filePath)
		}
		return err
	})
}

// walkFiles visits the files and bundles below directory, which is relative to the project.
func (a *actor) walkFiles(ctx context.Context, directory string, visit func(filePath string, entry apitype.Entry) error) error {
	return a.walkEntries(ctx, directory, func(entryPath string, entry apitype.Entry) error {
		if entry.Type == apitype.TypeDirectory && !entry.Bundle {
			return nil
		}
		return visit(entryPath, entry)
	})
}

// walkEntries is walkFiles for directories too.
func (a *actor) walkEntries(ctx context.Context, directory string, visit func(entryPath string, entry apitype.Entry) error) error {
	for entry, err := range a.peer.Client().ListEntries(ctx, path.Join(a.project, directory), client.ListOptions{}) {
		entryPath := path.Join(directory, entry.Name)
		if err == nil {
			err = visit(entryPath, entry)
		}
		if err == nil && entry.Type == apitype.TypeDirectory && !entry.Bundle {
			err = a.walkEntries(ctx, entryPath, visit)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (a *actor) hashRemoteFile(ctx context.Context, name string) (string, error) {
	content, err := a.peer.Client().ReadFile(ctx, a.getRemotePath(name), client.ReadOptions{Wait: time.Millisecond})
	if err != nil {
		return "", err
	}
	return hashBytes(content), nil
}

// generateUniqueContent returns bytes that share no chunk with those of another index.
func (a *actor) generateUniqueContent(index int, size int64) []byte {
	content := make([]byte, size)
	seed := schedule.NewSeed(int64(a.groupSeed>>32)<<28 + int64(a.peer.Index)<<48 + int64(index))
	_, _ = schedule.Content{Size: size, Seed: seed}.ReadAt(content, 0) // The buffer ends with the content.
	return content
}

// listPossibleHolders calls read on all keepers at once, and leaves out those that answer that they lack the bytes.
func (a *actor) listPossibleHolders(ctx context.Context, read func(context.Context, *client.Client) error) []int {
	ctx, cancel := context.WithTimeout(ctx, tickInterval)
	defer cancel()
	group := a.listGroup()
	holders := make([]int, len(group))
	var readers sync.WaitGroup
	for index, keeper := range group {
		readers.Go(func() {
			holders[index] = keeper.peer.Index
			if err := read(ctx, keeper.peer.Client()); errors.Is(err, apitype.CodeNotFound) || errors.Is(err, apitype.CodeIncomplete) {
				holders[index] = -1
			}
		})
	}
	readers.Wait()
	return slices.DeleteFunc(holders, func(peer int) bool { return peer < 0 })
}
