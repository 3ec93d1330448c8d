package localfs

import (
	"cmp"
	"crypto/rand"
	"errors"
	"io"
	"time"
)

const (
	// writerTimeout is how long a replacement waits for a program that has just opened the replaced file.
	writerTimeout      = time.Second
	writerPollInterval = 10 * time.Millisecond
)

// overwriteFile renames source over the file called name in one step. On a file system without an exclusive rename,
// a name that was absent for a moment could not be taken again without replacing a file that a program has created there.
// The replaced file stays open, so that a concurrent write to it can be recovered.
func (d *osDirectory) overwriteFile(source, name string, expected StatSignature) error {
	file, err := d.OpenFile(name)
	if err != nil {
		return err
	}
	parent, err := d.OpenDirectory(".")
	if err != nil {
		return errors.Join(err, file.Close())
	}
	replaced := &unlinkedFile{parent: parent, file: file, saved: expected}
	opened, err := file.Stat()
	if actual, statErr := d.Stat(name); err != nil || statErr != nil || actual.StatSignature != expected || actual.FileID != opened.FileID {
		return errors.Join(cmp.Or(err, statErr, ErrChanged), replaced.close())
	}
	if err := d.root.Rename(source, name); err != nil {
		return errors.Join(err, replaced.close())
	}
	for deadline := time.Now().Add(writerTimeout); file.HasWriter(); time.Sleep(writerPollInterval) {
		if time.Now().After(deadline) {
			err := replaced.recoverChange()
			go replaced.recoverAfterClose()
			return err
		}
	}
	return errors.Join(replaced.recoverChange(), replaced.close())
}

// unlinkedFile is an open file that has lost its name in parent.
type unlinkedFile struct {
	parent Directory
	file   File
	// saved is the stat signature of the last state whose bytes exist elsewhere.
	saved StatSignature
}

func (u *unlinkedFile) close() error { return errors.Join(u.file.Close(), u.parent.Close()) }

func (u *unlinkedFile) recoverAfterClose() {
	for u.file.HasWriter() {
		time.Sleep(writerTimeout)
	}
	_ = errors.Join(u.recoverChange(), u.close()) // No operation is left that could report it.
}

// recoverChange copies the file to a visible name if it was written to.
func (u *unlinkedFile) recoverChange() error {
	actual, err := u.file.Stat()
	if err != nil || formatFingerprint(actual.StatSignature) == formatFingerprint(u.saved) {
		return nil //nolint:nilerr // Where a file ends with its name, so do the writes to it.
	}
	// A listing would remove a temporary name.
	u.saved = actual.StatSignature
	return WriteFile(u.parent, recoveredPrefix+rand.Text(), WriteOptions{Size: actual.Size, ModTime: time.Unix(0, actual.ModTime)}, func(output io.Writer) error {
		_, err := io.Copy(output, io.NewSectionReader(u.file, 0, actual.Size))
		return err
	})
}
