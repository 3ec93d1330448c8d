package unit

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"os"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/text/unicode/norm"

	"github.com/permanode-mesh/pmesh/internal/base/config"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/ignore"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/leaf"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localfs"
	"github.com/permanode-mesh/pmesh/internal/model/bundle"
	"github.com/permanode-mesh/pmesh/internal/model/bundleview"
	"github.com/permanode-mesh/pmesh/internal/model/sqlitefile"
)

// role is what happens to an entry inside a bundle.
type role uint8

const (
	// roleMember is synced.
	roleMember role = iota
	// roleSidecar is covered by the member that is its database, or has no database.
	roleSidecar
	// roleDisposable stays on this disk, and is deleted with the bundle.
	roleDisposable
	// roleIgnored stays on this disk, and keeps the bundle from being deleted, unless that is purged.
	roleIgnored
)

// entry is a descendant of a bundle on the disk.
type entry struct {
	// path is in Unicode form NFC, and localPath is spelled as on the disk. Both are relative to the bundle.
	path, localPath string
	signature       localfs.StatSignature
	fileID          uint64
	hasHardLinks    bool
	// writeTime is localfs.Info.WriteTime.
	writeTime int64
	role      role
}

// filter decides which paths of one bundle are synced.
type filter struct {
	// path is that of the bundle, relative to the folder.
	path, bundleName string
	rules            *ignore.Rules
	store            bundleview.TreeOpener
}

func (h *Handler) newFilter(at leaf.Location) filter {
	return filter{path: at.Path, bundleName: getBundleName(at.Path), rules: h.options.GetRules(), store: h.trees}
}

// classifyPath returns the role of a path whose parent is a member. As in git itself, no rule applies inside a
// repository, where any name can be that of a branch or a tracked directory.
func (f filter) classifyPath(path string, isDirectory bool) role {
	_, name := slashpath.Split(path)
	isRepository := bundle.IsNamedByRepository(f.bundleName, path)
	switch {
	case f.rules == nil:
		return roleIgnored
	case bundle.IsTransient(f.bundleName, path):
		return roleDisposable
	case strings.HasPrefix(name, localfs.ReservedPrefix):
		return roleIgnored
	case !isDirectory && f.rules.IsSystemFile(name) && f.rules.IsIgnored(slashpath.Join(f.path, path), false):
		return roleDisposable
	case isRepository && (!isDirectory || !f.rules.IsSystemDirectory(name)), !f.rules.IsIgnored(slashpath.Join(f.path, path), isDirectory):
		return roleMember
	}
	return roleIgnored
}

// splitManifest separates the members that this folder neither sends nor receives from the others.
func (f filter) splitManifest(manifest bundle.Manifest) (synced, ignored bundle.Manifest) {
	for whole := manifest; len(manifest) > 0; {
		count := 1
		if member := manifest[0]; f.classifyMember(whole, member) == roleMember {
			synced = append(synced, member)
		} else {
			count += len(manifest.ListDescendants(member.Path))
			ignored = append(ignored, manifest[:count]...)
		}
		manifest = manifest[count:]
	}
	return synced, ignored
}

type scanOptions struct {
	watch leaf.WatchDirectory
	// entersIgnored also lists the descendants of the directories that are not members.
	entersIgnored bool
	sessionID     int64
	twins         *twinIndex
}

// scan is the state of a bundle on the disk.
type scan struct {
	filter
	scanOptions
	localName string
	root      localfs.Info
	// entries has parents before their children.
	entries []entry
	// skipped has the skipped members that are still ignored, and outdated the others.
	skipped, outdated cache
}

func (h *Handler) scanBundle(at leaf.Location, options scanOptions) (*scan, error) {
	options.sessionID, options.twins = h.sessionID, h.twins
	s, err := scanDirectory(at.Parent, at.Name, h.newFilter(at), options)
	if err == nil && at.Known.IsBundle() {
		skippedPath := h.getSkippedPath(at.Path, s.root.Inode)
		if at.Record != nil && at.Record.StatSignature.Inode != s.root.Inode {
			// A copy or a restore has replaced the directory. Most bundles have no list.
			_ = os.Rename(h.getSkippedPath(at.Path, at.Record.StatSignature.Inode), skippedPath)
		}
		s.loadSkipped(skippedPath)
	}
	return s, err
}

// scanRaw lists all descendants of the directory called name.
func scanRaw(parent localfs.Directory, name string) (*scan, error) {
	return scanDirectory(parent, name, filter{}, scanOptions{entersIgnored: true})
}

func scanDirectory(parent localfs.Directory, name string, f filter, options scanOptions) (s *scan, err error) {
	s = &scan{filter: f, scanOptions: options, localName: name}
	if s.root, err = parent.Stat(name); err != nil {
		return nil, err
	}
	return s, s.addChildren(parent, name, entry{}, s.root)
}

func isMountPoint(info, parent localfs.Info) bool {
	return info.IsMountRoot || info.Device != parent.Device
}

// addChildren adds the descendants of self, which is the directory called name in parent.
func (s *scan) addChildren(parent localfs.Directory, name string, self entry, info localfs.Info) error {
	if isMountPoint(info, s.root) && self.path != "" {
		return fmt.Errorf("another volume is mounted on %q, inside the bundle", self.localPath)
	}
	if strings.Count(self.path, "/") >= bundle.MaxPathDepth || len(s.entries) > 2*bundle.MaxMemberCount {
		return errcode.TooLarge.Errorf("the bundle exceeds the limit of %d members or %d levels at %.200q", bundle.MaxMemberCount, bundle.MaxPathDepth, self.path)
	}
	if s.watch != nil {
		s.watch(slashpath.Join(s.localName, self.localPath), info)
	}
	directory, err := parent.OpenDirectory(name)
	if err != nil {
		return convertAbsence(err)
	}
	defer directory.Close()
	names, err := directory.ListNames()
	if self.role == roleMember && s.rules != nil && config.IsPeerDirectory(func(name string) bool { return slices.Contains(names, name) }) {
		return fmt.Errorf("the bundle contains the directory of a pmesh peer at %q, which holds secret keys; move or ignore it", self.localPath)
	}
	slices.Sort(names)
	for index := 0; index < len(names) && err == nil; index++ {
		err = s.addEntry(directory, names[index], self)
	}
	return convertAbsence(err)
}

// convertAbsence keeps the engine from taking a member that has vanished for the bundle.
func convertAbsence(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return localfs.ErrChanged
	}
	return err
}

func (s *scan) addEntry(directory localfs.Directory, name string, parent entry) error {
	info, err := directory.Stat(name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	added := entry{path: slashpath.Join(parent.path, norm.NFC.String(name)), localPath: slashpath.Join(parent.localPath, name), signature: info.StatSignature, fileID: info.FileID, hasHardLinks: info.HasHardLinks, role: parent.role}
	if added.role == roleMember {
		added.role = s.classifyPath(added.path, info.IsDirectory())
	}
	if parent.role == roleMember && info.Kind == localfs.KindFile && s.rules != nil {
		if added.role, err = s.classifySidecar(directory, name, added); err != nil {
			return err
		}
	}
	switch {
	case added.role != roleMember || info.IsDirectory():
	case info.Kind == localfs.KindSpecial:
		added.role = roleDisposable
	default:
		unitInfo := addSidecars(directory, name, info)
		added.signature, added.writeTime = unitInfo.StatSignature, unitInfo.WriteTime
	}
	if s.entries = append(s.entries, added); info.IsDirectory() && (added.role == roleMember || s.entersIgnored) {
		return s.addChildren(directory, name, added, info)
	}
	return nil
}

// classifySidecar returns the role of file, which is called name. A sidecar file follows its database, whatever
// the rules say about its own name.
func (f filter) classifySidecar(directory localfs.Directory, name string, file entry) (role, error) {
	databasePath, hasSuffix := sqlitefile.CutSuffix(file.path)
	if !hasSuffix {
		return file.role, nil
	}
	isSidecar, err := sqlitefile.IsSidecar(databaseDirectory{directory}, name)
	switch databaseRole := f.classifyPath(databasePath, false); {
	case databaseRole != roleMember && (isSidecar || sqlitefile.MayBeWrittenBySQLite(databaseDirectory{directory}, name)):
		return databaseRole, nil
	case isSidecar:
		return roleSidecar, err
	}
	return file.role, nil // If it is a member that cannot be read, reading it reports that.
}

// classifyMember is classifyPath and classifySidecar for a member of manifest.
func (f filter) classifyMember(manifest bundle.Manifest, member bundle.Member) role {
	if databasePath, hasSuffix := sqlitefile.CutSuffix(member.Path); hasSuffix {
		databaseRole, database := f.classifyPath(databasePath, false), bundle.Member{}
		if databaseRole == roleMember {
			database, _ = manifest.FindMember(databasePath)
		}
		if bundleview.IsStoredSidecar(f.store, member.Content, database.Content) || (databaseRole != roleMember && bundleview.MayBeStoredSidecar(f.store, member.Content)) {
			return databaseRole
		}
	}
	return f.classifyPath(member.Path, member.IsDirectory)
}

func appendNumbers(data []byte, numbers ...int64) []byte {
	for _, number := range numbers {
		data = binary.BigEndian.AppendUint64(data, uint64(number))
	}
	return data
}

// findTwins returns a function that reports whether a stat signature cannot tell its file from another member. Without inode
// numbers, files of equal size and mtime can take each other's names unnoticed, so only their bytes can tell.
func findTwins(signatures iter.Seq[localfs.StatSignature]) func(localfs.StatSignature) bool {
	counts := map[[2]int64]int{}
	for signature := range signatures {
		if signature.Inode == 0 && !signature.IsDirectory() {
			counts[[2]int64{signature.Size, signature.ModTime}]++
		}
	}
	return func(signature localfs.StatSignature) bool {
		return counts[[2]int64{signature.Size, signature.ModTime}] > 1
	}
}

// getInfo returns the stat signature of the whole bundle. It leaves out the times of directories, which the files
// that are not members change too.
func (s *scan) getInfo() localfs.Info {
	info, digest := s.root, xxhash.New()
	info.StatSignature, info.WriteTime, info.IsOutdated = localfs.StatSignature{Kind: localfs.KindUnit, Inode: s.root.Inode}, s.root.ModTime, len(s.outdated) > 0
	info.DirectoryChangeTime = s.root.ChangeTime
	isTwin := findTwins(func(yield func(localfs.StatSignature) bool) {
		for _, next := range s.entries {
			if next.role == roleMember && !yield(next.signature) {
				return
			}
		}
	})
	var data []byte
	for _, next := range s.entries {
		if next.role != roleMember {
			continue
		}
		info.WriteTime = max(info.WriteTime, next.signature.ModTime, next.writeTime)
		data = append(append(data[:0], next.localPath...), 0, byte(next.signature.Kind))
		if signature := next.signature; !signature.IsDirectory() {
			data = appendNumbers(data, signature.Size, signature.ModTime, signature.ChangeTime, int64(signature.Inode), int64(signature.Signature))
			info.Size, info.ModTime, info.ChangeTime = info.Size+signature.Size, max(info.ModTime, signature.ModTime), max(info.ChangeTime, signature.ChangeTime)
		} else {
			info.DirectoryChangeTime = max(info.DirectoryChangeTime, signature.ChangeTime)
		}
		if isTwin(next.signature) {
			// A file id shows a rename only until the disk is mounted again, which ends the session.
			data = appendNumbers(data, int64(next.fileID), s.sessionID)
		}
		_, _ = digest.Write(data) // It cannot fail.
	}
	info.Signature, info.HasOnlyIgnoredFiles = digest.Sum64()|1, s.findFile(roleMember) == "" && s.findFile(roleIgnored) != ""
	return info
}

// findFile returns the path of the first file with fileRole, or "".
func (s *scan) findFile(fileRole role) string {
	for _, next := range s.entries {
		if next.role == fileRole && !next.signature.IsDirectory() {
			return next.path
		}
	}
	return ""
}

// computeFingerprint covers the entries that a loss would matter for, and does not change when they are linked or moved.
// It leaves out those for which isSkipped, unless nil, holds.
// It gives the same result for scanRaw and for a scan that enters ignored directories.
func (s *scan) computeFingerprint(isSkipped func(entry) bool) string {
	digest := xxhash.New()
	var data []byte
	for _, next := range s.entries {
		if isSkipped != nil && isSkipped(next) {
			continue
		}
		if data = append(append(data[:0], next.localPath...), 0); !next.signature.IsDirectory() {
			data = appendNumbers(data, next.signature.Size, next.signature.ModTime)
		}
		_, _ = digest.Write(data) // It cannot fail.
	}
	return fmt.Sprintf("(%x)", digest.Sum64())
}
