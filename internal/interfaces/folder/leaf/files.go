package leaf

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/permanode-mesh/pmesh/internal/base/config"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localfs"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

const (
	maxSymlinkSize = 4096
	// minOverlappedSyncSize is the size from which a file is flushed while it is read, not before.
	minOverlappedSyncSize = 1 << 20
)

// ErrSecret is the error of a read of a file that must not be published.
var ErrSecret = errors.New(config.SecretFileReason)

// Files is the Handler of regular files and symlinks.
type Files struct{}

// FindOwner implements Handler.
func (Files) FindOwner(at Location) string { return at.Name }

// Stat implements Handler.
func (Files) Stat(at Location, _ WatchDirectory) (localfs.Info, error) {
	return at.Parent.Stat(at.Name)
}

// Read implements Handler.
func (Files) Read(ctx context.Context, at Location, options ReadOptions, writer Writer) (value claim.Content, err error) {
	expected := options.Expected
	value = claim.Content{IsSymlink: expected.Kind == localfs.KindSymlink, IsExecutable: expected.IsExecutable, ModTime: expected.ModTime}
	if value.IsSymlink {
		var target string
		if target, err = at.Parent.ReadSymlink(at.Name); err == nil {
			value.Root, err = writer.WriteFile(ctx, strings.NewReader(target))
		}
	} else if err = checkNotSecret(at); err == nil {
		value.Root, err = readFile(ctx, at, options, writer)
	}
	if err != nil {
		return value, err
	}
	if actual, err := at.Parent.Stat(at.Name); err != nil || actual.StatSignature != expected {
		return value, cmp.Or(err, localfs.ErrChanged)
	}
	return value, nil
}

// checkNotSecret accepts the bytes that the project already has at this name, so that a delete or a purge of them applies.
func checkNotSecret(at Location) error {
	var prefix string
	isSecret, err := config.IsSecretFile(at.Name, func() (_ string, err error) {
		prefix, err = localfs.ReadOptionalFile(at.Parent, at.Name, config.SecretPrefixSize)
		return prefix, err
	})
	if !isSecret {
		return err
	}
	if ref := blob.ComputeRef([]byte(prefix)); ref == at.Known.Root.Ref || ref == at.Remote.Root.Ref {
		return nil
	}
	return ErrSecret
}

// readFile also fsyncs the file. Otherwise a power cut could empty it, which would look like an edit.
func readFile(ctx context.Context, at Location, options ReadOptions, writer Writer) (tree.Root, error) {
	file, err := at.Parent.OpenFile(at.Name)
	if err != nil {
		return tree.Root{}, err
	}
	defer file.Close()
	expected := options.Expected
	if actual, err := file.Stat(); err != nil || actual.StatSignature != expected {
		return tree.Root{}, cmp.Or(err, localfs.ErrChanged)
	}
	if !options.AllowsWriter && file.HasWriter() {
		return tree.Root{}, localfs.ErrInUse
	}
	var syncer errgroup.Group
	if expected.Size >= minOverlappedSyncSize {
		syncer.Go(func() error { return syncFile(file) })
	} else if err := syncFile(file); err != nil {
		return tree.Root{}, err
	}
	root, err := writer.WriteFile(ctx, io.LimitReader(file, expected.Size))
	if err = cmp.Or(err, syncer.Wait()); err == nil && root.Size != expected.Size {
		err = localfs.ErrChanged
	}
	if sharer, canShare := writer.(sharingWriter); canShare && err == nil {
		sharer.ShareBlocks(ctx, root, file)
	}
	return root, err
}

// syncFile accepts a file system without fsync, such as that of an optical disc.
func syncFile(file localfs.File) error {
	if err := file.Sync(); !errors.Is(err, syscall.EINVAL) && !errors.Is(err, errors.ErrUnsupported) {
		return err
	}
	return nil
}

// Stage implements Handler.
func (f Files) Stage(ctx context.Context, at Location, temporaryName string, value claim.Content, open OpenTree) (localfs.StatSignature, error) {
	reader, err := open(value.Root)
	if err != nil {
		return localfs.StatSignature{}, err
	}
	defer reader.Close()
	if value.IsSymlink {
		err = createSymlink(at.Parent, temporaryName, reader, value.Root.Size)
	} else {
		options := localfs.WriteOptions{
			Size: value.Root.Size, ModTime: time.Unix(0, value.ModTime), IsExecutable: value.IsExecutable, Template: at.Name, WaitForBatch: at.WaitForBatch,
		}
		if sharer, canShare := reader.(sharingReader); canShare {
			options.UseDurable = func(file localfs.File) { sharer.ShareBlocks(ctx, file) }
		}
		err = localfs.WriteFile(at.Parent, temporaryName, options, func(output io.Writer) error {
			_, err := reader.WriteTo(contextWriter{ctx, output})
			return err
		})
	}
	info, statErr := at.Parent.Stat(temporaryName)
	if err = cmp.Or(err, statErr); err != nil {
		_ = f.CleanUp(at.Parent, temporaryName) // The next listing tries again.
	}
	return info.StatSignature, err
}

func createSymlink(parent localfs.Directory, name string, reader io.Reader, size int64) error {
	if size == 0 || size >= maxSymlinkSize {
		return errcode.Invalid.Errorf("the symlink target has %d bytes, not 1 to %d", size, maxSymlinkSize-1)
	}
	target, err := io.ReadAll(reader)
	if slices.Contains(target, 0) {
		return errcode.Invalid.Errorf("the symlink target contains NUL")
	}
	if err == nil {
		err = parent.CreateSymlink(name, string(target))
	}
	if err != nil {
		return fmt.Errorf("create a symlink: %w", err)
	}
	return nil
}

type contextWriter struct {
	ctx    context.Context
	output io.Writer
}

func (w contextWriter) Write(data []byte) (int, error) {
	if err := w.ctx.Err(); err != nil {
		return 0, err
	}
	return w.output.Write(data)
}

// CheckIdle implements Handler.
func (Files) CheckIdle(at Location, expected localfs.StatSignature) error {
	return localfs.CheckUnchanged(at.Parent, at.Name, expected)
}

// Install implements Handler.
func (Files) Install(at Location, temporaryName string, staged localfs.StatSignature, replaced *localfs.StatSignature) error {
	if replaced == nil {
		return at.Parent.Rename(temporaryName, at.Parent, at.Name)
	}
	return localfs.Replace(at.Parent, temporaryName, staged, at.Name, *replaced)
}

// Rename implements Handler.
func (Files) Rename(source, destination Location) error {
	return source.Parent.Rename(source.Name, destination.Parent, destination.Name)
}

// Remove implements Handler.
func (Files) Remove(at Location, expected localfs.StatSignature) error {
	return localfs.RemoveUnchanged(at.Parent, at.Name, expected)
}

// CleanUp implements Handler.
func (Files) CleanUp(parent localfs.Directory, name string) error {
	return localfs.CleanUp(parent, name)
}
