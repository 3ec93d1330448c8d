package unit

import (
	"cmp"
	"crypto/rand"
	"errors"
	"io/fs"
	"path"
	"slices"
	"strings"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/leaf"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localfs"
	"github.com/permanode-mesh/pmesh/internal/model/bundle"
)

// A unit is replaced, renamed or removed as package localfs does it for a file. It first gets a displaced name, where no
// program finds it, is checked there, and gets its name back if it has changed or is in use. A record beside it says
// what may be deleted and what has to move back, so the same code ends the change after a success, an error or a crash.
const (
	recordPrefix    = localfs.ReservedPrefix + "record-"
	displacedPrefix = localfs.ReservedPrefix + "bundle-"
	// pendingPrefix names a staged bundle while the local one is displaced. For as long as it exists, the change is rolled back.
	pendingPrefix = localfs.ReservedPrefix + "pending-"
	// maxRecordSize bounds the memory for a damaged record.
	maxRecordSize = 4 * bundle.MaxManifestSize
)

// ErrRestored is the result of a Handler.CleanUp that has given a displaced unit its name back.
var ErrRestored = errors.New("an interrupted change was rolled back")

// carriedFile is a file of the local bundle that the staged one takes over.
type carriedFile struct {
	stagedPath    string
	size, modTime int64
	inode         uint64
}

// displacement is the record of one change.
type displacement struct {
	parent localfs.Directory
	// id ends the reserved names of the change.
	id string
	// name is the visible name of the unit.
	name string
	// fingerprint and stagedFingerprint are those of the bundles that may be deleted, without the carried files.
	// Both are empty for a rename.
	fingerprint, stagedFingerprint string
	// carried has the files that are hard-linked or, if usesMoves is set, moved. Its keys are their local paths.
	carried   map[string]carriedFile
	usesMoves bool
	// isDisplaced is set while the unit lacks its name. It is not saved.
	isDisplaced bool
}

func newDisplacement(at leaf.Location) *displacement {
	return &displacement{parent: at.Parent, id: rand.Text(), name: at.Name, carried: map[string]carriedFile{}}
}

func (d *displacement) getDisplacedName() string { return displacedPrefix + d.id }
func (d *displacement) getPendingName() string   { return pendingPrefix + d.id }

func (d *displacement) writeRecord() error {
	data := codec.AppendBool(codec.AppendBytes(codec.AppendBytes(codec.AppendBytes(nil, d.name), d.fingerprint), d.stagedFingerprint), d.usesMoves)
	for localPath, file := range d.carried {
		data = appendNumbers(codec.AppendBytes(codec.AppendBytes(data, localPath), file.stagedPath), file.size, file.modTime, int64(file.inode))
	}
	file, err := d.parent.CreateFile(recordPrefix+d.id, false)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(appendChecksum(data), 0); err == nil {
		err = file.Sync()
	}
	return errors.Join(err, file.Close(), d.parent.Sync())
}

// readRecord leaves d.name empty if the record is absent or damaged.
func (d *displacement) readRecord() error {
	text, err := localfs.ReadOptionalFile(d.parent, recordPrefix+d.id, maxRecordSize)
	data, isValid := cutChecksum([]byte(text))
	if err != nil || !isValid {
		return err
	}
	decoder := codec.NewDecoder(data)
	d.name, d.fingerprint, d.stagedFingerprint, d.usesMoves = string(decoder.ReadBytes()), string(decoder.ReadBytes()), string(decoder.ReadBytes()), decoder.ReadBool()
	for decoder.Len() > 0 && decoder.Err() == nil {
		localPath := string(decoder.ReadBytes())
		d.carried[localPath] = carriedFile{stagedPath: string(decoder.ReadBytes()), size: int64(decoder.ReadUint64()), modTime: int64(decoder.ReadUint64()), inode: decoder.ReadUint64()}
	}
	return decoder.Finish()
}

// runChange saves the record, calls change, and ends the change according to what is then on the disk.
func (d *displacement) runChange(change func() error) error {
	err := d.writeRecord()
	if err == nil {
		err = change()
	}
	// After a success the next Handler.CleanUp repeats and reports what fails here.
	if finishErr := d.finishChange(); err != nil && d.isDisplaced {
		return errors.New(errors.Join(err, finishErr).Error()) // It has had an effect, so it must not be of a class that is retried.
	}
	return err
}

// displaceUnit gives the unit the displaced name, and renames it back if check fails for that.
func (d *displacement) displaceUnit(check func(name string) error) error {
	if err := d.parent.Rename(d.name, d.parent, d.getDisplacedName()); err != nil {
		return err
	}
	d.isDisplaced = true
	if err := check(d.getDisplacedName()); err != nil {
		return errors.Join(err, d.restoreName())
	}
	return nil
}

func (d *displacement) restoreName() error {
	err := d.parent.Rename(d.getDisplacedName(), d.parent, d.name)
	d.isDisplaced = err != nil
	return err
}

func ignoreAbsence(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// parseDisplacementID returns the id of the change that name belongs to, or "".
func parseDisplacementID(name string) string {
	for _, prefix := range []string{recordPrefix, displacedPrefix, pendingPrefix} {
		if id, hasPrefix := strings.CutPrefix(name, prefix); hasPrefix {
			return id
		}
	}
	return ""
}

// cleanUpDisplacement ends an interrupted change.
func cleanUpDisplacement(parent localfs.Directory, id string) error {
	d := &displacement{parent: parent, id: id, carried: map[string]carriedFile{}}
	// A removal, which has to work on a full disk, writes no record. Its id has the fingerprint and the extension, as all had in format 2.
	d.fingerprint = id
	if err := d.readRecord(); err != nil {
		return err
	}
	return d.finishChange()
}

// finishChange removes the reserved names of the change. It can be interrupted and repeated at any step.
func (d *displacement) finishChange() error {
	_, pendingErr := d.parent.Stat(d.getPendingName())
	_, displacedErr := d.parent.Stat(d.getDisplacedName())
	err := errors.Join(ignoreAbsence(pendingErr), ignoreAbsence(displacedErr))
	isRolledBack := displacedErr == nil && d.name != "" && (pendingErr == nil || d.fingerprint == "")
	switch {
	case err != nil:
	case isRolledBack:
		err = d.restoreUnit()
	case displacedErr == nil:
		err = d.disposeDisplaced()
	}
	switch {
	case err != nil || pendingErr != nil:
	case d.name == "":
		err = d.recoverEntry(d.getPendingName()) // Without the record it may have the only copy of any file.
	default:
		err = discardTree(d.parent, d.getPendingName())
	}
	if err == nil {
		err = ignoreAbsence(d.parent.Remove(recordPrefix + d.id))
	}
	if err == nil && isRolledBack {
		return ErrRestored
	}
	return err
}

// restoreUnit gives the displaced unit its moved files and its name back.
func (d *displacement) restoreUnit() error {
	changed := map[string]bool{}
	for localPath, file := range d.carried {
		if !d.usesMoves {
			break
		}
		err := d.parent.MoveDescendant(slashpath.Join(d.getPendingName(), file.stagedPath), slashpath.Join(d.getDisplacedName(), localPath))
		if changed[slashpath.GetParent(localPath)] = true; ignoreAbsence(err) != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	if err := syncDirectories(d.parent, d.getDisplacedName(), changed); err != nil {
		return err
	}
	err := d.restoreName()
	if errors.Is(err, fs.ErrExist) {
		return d.recoverEntry(d.getDisplacedName())
	}
	return cmp.Or(err, d.parent.Sync())
}

// disposeDisplaced removes the displaced bundle once no program uses it, or gives it a visible name if it has a local change.
func (d *displacement) disposeDisplaced() error {
	name := d.getDisplacedName()
	if info, err := d.parent.Stat(name); err == nil && !info.IsDirectory() {
		return d.recoverEntry(name)
	}
	scanned, err := scanRaw(d.parent, name)
	if err != nil {
		return err
	}
	isCarried := d.matchCarried(false)
	if !strings.Contains(d.fingerprint, scanned.computeFingerprint(isCarried)) {
		if isCarried = d.matchCarried(true); d.stagedFingerprint != scanned.computeFingerprint(isCarried) {
			return d.recoverEntry(name)
		}
	}
	if err := scanned.checkUnchanged(d.parent, name, isCarried); errors.Is(err, localfs.ErrChanged) {
		return d.recoverEntry(name)
	} else if err != nil {
		return err
	}
	return discardTree(d.parent, name, slices.DeleteFunc(scanned.entries, isCarried)...)
}

// matchCarried returns a function that reports whether an entry of the local bundle, or of the staged one, is a file
// that both have had. A write to that went to the bundle with the visible name too, so it is no change of the other.
func (d *displacement) matchCarried(isStaged bool) func(entry) bool {
	files := d.carried
	if isStaged {
		files = make(map[string]carriedFile, len(d.carried))
		for _, file := range d.carried {
			files[file.stagedPath] = file
		}
	}
	return func(next entry) bool {
		file, isCarried := files[next.localPath]
		actual := next.signature
		return isCarried && !d.usesMoves && !actual.IsDirectory() &&
			((actual.Inode == file.inode && (file.inode != 0 || next.hasHardLinks)) || (actual.Size == file.size && actual.ModTime == file.modTime))
	}
}

// recoverEntry gives a visible name to the unit called name, which then shares no file with another.
func (d *displacement) recoverEntry(name string) error {
	if info, err := d.parent.Stat(name); err != nil {
		return err
	} else if info.IsDirectory() {
		if err := copyLinkedFiles(d.parent, name); err != nil {
			return err
		}
	}
	return cmp.Or(d.parent.Rename(name, d.parent, "recovered-"+rand.Text()+getExtension(cmp.Or(d.name, d.id))), d.parent.Sync())
}

// getExtension returns the extension of name, unless it is too long to extend a generated name.
func getExtension(name string) string {
	const maxExtensionSize = 32
	if extension := path.Ext(getBundleName(name)); len(extension) <= maxExtensionSize {
		return extension
	}
	return ""
}
