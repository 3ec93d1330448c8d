package localtree

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"io/fs"
	"path"
	"path/filepath"
	"strings"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/config"
	"github.com/permanode-mesh/pmesh/internal/base/platform"
	"github.com/permanode-mesh/pmesh/internal/interfaces/tarstream"
	"github.com/permanode-mesh/pmesh/internal/model/bundle"
	"github.com/permanode-mesh/pmesh/internal/model/sqlitefile"
)

// walkBundle is WalkDirectory without the transient members of the bundle at directory. name is relative to that.
func walkBundle(directory, bundleName string, visit func(path, name string, entry fs.DirEntry) error) error {
	return WalkDirectory(directory, "", func(path, name string, entry fs.DirEntry) error {
		if bundle.IsTransient(bundleName, name) {
			return fs.SkipDir
		}
		return visit(path, name, entry)
	})
}

// computeFingerprint hashes the names, sizes and times in a bundle, except those that a reader of a database changes.
// For a file that was recent at startTime, it hashes the bytes. It passes each other file to visitChangeTime.
func computeFingerprint(directory, bundleName string, startTime time.Time, visitChangeTime func(path string, info fs.FileInfo) error) (string, error) {
	digest := sha256.New()
	err := walkBundle(directory, bundleName, func(path, name string, entry fs.DirEntry) error {
		if entry.IsDir() && config.IsPeerDirectoryPath(path) {
			return fs.SkipDir
		}
		if entry.IsDir() {
			fmt.Fprintf(digest, "%q\n", name)
			return nil
		}
		if strings.HasSuffix(name, sqlitefile.SuffixSharedMemory) {
			return nil
		}
		info, err := entry.Info()
		if err != nil || (info.Size() == 0 && strings.HasSuffix(name, sqlitefile.SuffixWAL)) {
			return err
		}
		var checksum uint64
		if platform.GetFileType(info).IsRegular() && isRecentlyChanged(info, startTime) {
			checksum, err = computeFileChecksum(path, info.Size())
		} else {
			err = visitChangeTime(path, info)
		}
		fmt.Fprintf(digest, "%q %d %d %d\n", name, info.Size(), info.ModTime().UnixNano(), checksum)
		return err
	})
	return string(digest.Sum(nil)), err
}

// submitBundle submits the members of the bundle at directory, whose name in the stream is name. Any error
// must be in the stream, because the peer otherwise saves the members that it has received as the whole bundle.
func (a archiver) submitBundle(directory, name, bundleName string) error {
	startTime, members := time.Now(), newMemberTracker()
	fingerprint, err := computeFingerprint(directory, bundleName, startTime, members.recordChangeTime)
	if err != nil {
		return a.submitFailure(name, err)
	}
	err = walkBundle(directory, bundleName, func(memberPath, memberName string, entry fs.DirEntry) error {
		tracking := archiver{options: a.options, submit: func(name string, open tarstream.Opener) error {
			return a.submit(name, members.trackChecksum(memberPath, open))
		}}
		return tracking.submitEntry(memberPath, path.Join(name, memberName), entry)
	})
	if err != nil {
		return a.submitFailure(name, err)
	}
	// The stream repeats the directory, whose opener is called after all members have been read.
	openDirectory := func() (tarstream.Member, error) {
		if current, err := computeFingerprint(directory, bundleName, startTime, members.checkChangeTime); err != nil || current != fingerprint {
			return tarstream.Member{}, cmp.Or(err, fmt.Errorf("bundle %q changed while it was read; save it again when its program has finished", directory))
		}
		return tarstream.Member{Name: cmp.Or(name, "."), IsDirectory: true}, nil
	}
	return a.submit(name, func() (tarstream.Member, error) { return tarstream.Member{OpenInOrder: openDirectory}, nil })
}

// getBundleName returns the name of the bundle that directory, whose name in the stream is name, is saved as, or "".
func (a archiver) getBundleName(directory, name string, hasBundleName bool) string {
	localName, bundleName := filepath.Base(directory), ""
	if a.options.FindBundleName != nil && !a.options.Patterns.MatchName(localName) {
		bundleName = a.options.FindBundleName(name)
	}
	if hasBundleName {
		return cmp.Or(bundleName, localName)
	}
	return bundleName
}
