package unit

import (
	"cmp"
	"errors"
	"io"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localfs"
)

// removeTree removes the directory called name and all its descendants, but nothing on another volume. After an
// error it still removes the others, and returns the first.
func removeTree(parent localfs.Directory, name string) error {
	_ = parent.MakeWritable(name) // The permissions of another user's directory may suffice as they are.
	directory, err := parent.OpenDirectory(name)
	if err != nil {
		return err
	}
	self, statErr := directory.Stat(".")
	names, firstErr := directory.ListNames()
	for index := 0; index < len(names) && statErr == nil; index++ {
		info, err := directory.Stat(names[index])
		switch {
		case err != nil:
		case !info.IsDirectory():
			err = directory.Remove(names[index])
		case !isMountPoint(info, self):
			err = removeTree(directory, names[index])
		}
		firstErr = cmp.Or(firstErr, err)
	}
	if err := errors.Join(statErr, firstErr, directory.Close()); err != nil {
		return err
	}
	return parent.RemoveDirectory(name)
}

// copyLinkedFiles replaces each file with hard links below the directory called name by a copy.
func copyLinkedFiles(parent localfs.Directory, name string) error {
	scanned, err := scanRaw(parent, name)
	if err != nil {
		return err
	}
	for _, next := range scanned.entries {
		if !next.hasHardLinks || next.signature.Kind != localfs.KindFile {
			continue
		}
		filePath, temporaryName := slashpath.Join(name, next.localPath), localfs.NewTemporaryName()
		_ = parent.MakeWritable(slashpath.GetParent(filePath)) // The rename reports a missing permission.
		if _, err = copyEntry(parent, filePath, temporaryName, next.signature); err == nil {
			err = parent.ReplaceDescendant(temporaryName, filePath)
		}
		if err != nil {
			return errors.Join(err, localfs.CleanUp(parent, temporaryName))
		}
	}
	return nil
}

// copyEntry durably copies the file or symlink at sourcePath, which signature describes, to the free targetPath, and
// returns the stat signature of the copy. Both paths name descendants of parent.
func copyEntry(parent localfs.Directory, sourcePath, targetPath string, signature localfs.StatSignature) (copied localfs.StatSignature, err error) {
	err = localfs.UseParent(parent, sourcePath, func(source localfs.Directory, sourceName string) error {
		return localfs.UseParent(parent, targetPath, func(target localfs.Directory, targetName string) error {
			if err := copyContent(source, sourceName, target, targetName, signature); err != nil {
				return err
			}
			_ = parent.CopyDescendantMetadata(targetPath, sourcePath) // Not every file system or user can set all of it.
			info, err := target.Stat(targetName)
			copied = info.StatSignature
			return err
		})
	})
	return copied, err
}

func copyContent(source localfs.Directory, sourceName string, target localfs.Directory, targetName string, signature localfs.StatSignature) error {
	if signature.Kind == localfs.KindSymlink {
		text, err := source.ReadSymlink(sourceName)
		if err != nil {
			return err
		}
		return target.CreateSymlink(targetName, text)
	}
	file, err := source.OpenFile(sourceName)
	if err != nil {
		return err
	}
	defer file.Close()
	options := localfs.WriteOptions{Size: signature.Size, ModTime: time.Unix(0, signature.ModTime), IsExecutable: signature.IsExecutable}
	return localfs.WriteFile(target, targetName, options, func(output io.Writer) error {
		_, err := io.Copy(output, io.LimitReader(file, signature.Size))
		return err
	})
}

// discardTree first renames the directory, so that no part of it is taken for a changed bundle after a crash.
// formerEntries are those of its descendants that a program may still write to, and that no other bundle has.
func discardTree(parent localfs.Directory, name string, formerEntries ...entry) error {
	temporaryName := localfs.NewTemporaryName()
	if err := parent.Rename(name, parent, temporaryName); err != nil {
		return err
	}
	if err := parent.Sync(); err != nil {
		return err
	}
	for _, next := range formerEntries {
		if next.signature.Kind == localfs.KindFile && !next.hasHardLinks {
			localfs.RetainDescendant(parent, temporaryName+"/"+next.localPath, next.signature)
		}
	}
	_ = removeTree(parent, temporaryName) // Handler.CleanUp repeats and reports what fails.
	return nil
}

// syncDirectories makes the entries of the directories at paths, which are relative to the one called name, durable.
func syncDirectories(parent localfs.Directory, name string, paths map[string]bool) error {
	var workers errgroup.Group
	workers.SetLimit(workerCount)
	for directoryPath := range paths {
		workers.Go(func() error {
			return localfs.UseParent(parent, slashpath.Join(name, directoryPath)+"/", func(directory localfs.Directory, _ string) error { return directory.Sync() })
		})
	}
	return workers.Wait()
}
