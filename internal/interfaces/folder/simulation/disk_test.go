package simulation

import (
	"errors"
	"io"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/text/unicode/norm"

	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localfs"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/watch"
)

// fileSystem is the rules of one kind of disk.
type fileSystem struct {
	name                     string
	ignoresCase, ignoresForm bool
	// isWindows refuses some characters, and has neither an atomic exchange nor extended attributes.
	isWindows bool
	// isFAT has no ctime, mtimes in steps of two seconds, and file ids that change with a mount or a rename.
	isFAT           bool
	reusesFileIDs   bool
	lacksBirthTimes bool
}

var fileSystems = []fileSystem{
	{name: "ext4", reusesFileIDs: true},
	{name: "APFS", ignoresCase: true, ignoresForm: true},
	{name: "NTFS", ignoresCase: true, isWindows: true},
	exFAT,
}

var exFAT = fileSystem{name: "exFAT", ignoresCase: true, isWindows: true, isFAT: true, reusesFileIDs: true}

type inode struct {
	fileID                         uint64
	data                           string
	modTime, changeTime, birthTime int64
	// children is nil for a file.
	children   map[string]*inode
	attributes map[string]string
	// label is that of the directory's watch, or empty.
	label     string
	isRemoved bool
	// hasUnsyncedData reports that data has changed since the last fsync of the file.
	hasUnsyncedData bool
	// isSuccessor marks a directory that a user has created under the name of one that was just renamed.
	isSuccessor bool
	// openCount keeps the file id of a removed directory from being reused.
	openCount int
	// isUnread marks a file that the folder has written and no user has read.
	isUnread  bool
	readWatch *readWatch
}

func (n *inode) listNames() []string { return slices.Sorted(maps.Keys(n.children)) }

// disk is a file system in memory, and the engine.Watcher of it.
type disk struct {
	fileSystem
	clock       *time.Time
	root        *inode
	lastFileID  uint64
	freeFileIDs []uint64
	// beforeAccess runs before each operation of the engine.
	beforeAccess func()
	// writes has the changes that a power cut may undo.
	writes     []write
	renameLock inode
	// hadData has all that the files have contained.
	hadData map[string]bool

	events map[watch.Event]struct{}
	// dropsEvents loses events without notice, and hasOverflowed reports a loss.
	dropsEvents, hasOverflowed bool
}

func newDisk(rules fileSystem, clock *time.Time) *disk {
	d := &disk{fileSystem: rules, clock: clock, beforeAccess: func() {}, events: map[watch.Event]struct{}{}, hadData: map[string]bool{}}
	d.root = d.newInode(true)
	return d
}

// getTime advances the clock, so that no two changes have one fine-grained time.
func (d *disk) getTime() int64 {
	*d.clock = d.clock.Add(time.Microsecond)
	return d.clock.UnixNano()
}

func (d *disk) allocateFileID() (fileID uint64) {
	if last := len(d.freeFileIDs) - 1; last >= 0 && d.reusesFileIDs {
		fileID, d.freeFileIDs = d.freeFileIDs[last], d.freeFileIDs[:last]
		return fileID
	}
	d.lastFileID++
	return d.lastFileID
}

func (d *disk) newInode(isDirectory bool) *inode {
	now := d.getTime()
	created := &inode{fileID: d.allocateFileID(), modTime: now, changeTime: now, birthTime: now, attributes: map[string]string{}}
	if isDirectory {
		created.children = map[string]*inode{}
	}
	return created
}

// copyTree returns a copy of source with its mtimes and attributes.
func (d *disk) copyTree(source *inode) *inode {
	copied := d.newInode(source.children != nil)
	copied.data, copied.modTime, copied.attributes = source.data, source.modTime, maps.Clone(source.attributes)
	for _, name := range source.listNames() {
		copied.children[name] = d.copyTree(source.children[name])
	}
	return copied
}

// remount ends all watches. Linux numbers the entries of a FAT disk in the order of their lookups.
func (d *disk) remount() {
	if d.isFAT {
		d.lastFileID, d.freeFileIDs = 0, nil
	}
	var visit func(*inode)
	visit = func(node *inode) {
		if node.label = ""; d.isFAT {
			node.fileID = d.allocateFileID()
		}
		for _, name := range node.listNames() {
			visit(node.children[name])
		}
	}
	visit(d.root)
	d.events, d.dropsEvents, d.hasOverflowed = map[watch.Event]struct{}{}, false, false
}

func (d *disk) describe(node *inode) localfs.Info {
	info := localfs.Info{
		StatSignature: localfs.StatSignature{Size: int64(len(node.data)), ModTime: node.modTime, ChangeTime: node.changeTime, Inode: node.fileID},
		FileID:        node.fileID, BirthTime: node.birthTime,
	}
	if node.children != nil {
		info.Kind = localfs.KindDirectory
	}
	if d.lacksBirthTimes {
		info.BirthTime = 0
	}
	if d.isFAT {
		info.ModTime -= info.ModTime % int64(2*time.Second)
		info.ChangeTime, info.Inode, info.BirthTime = info.ModTime, 0, 0
	}
	return info
}

// lookUp returns the spelling under which parent has name.
func (d *disk) lookUp(parent *inode, name string) (string, *inode, error) {
	if d.isWindows && strings.ContainsAny(name, `<>:"|?*`) {
		return "", nil, syscall.EINVAL
	}
	if found := parent.children[name]; found != nil {
		return name, found, nil
	}
	for other, found := range parent.children {
		a, b := name, other
		if d.ignoresForm {
			a, b = norm.NFC.String(a), norm.NFC.String(b)
		}
		if d.ignoresCase && strings.EqualFold(a, b) {
			return other, found, nil
		}
	}
	return "", nil, fs.ErrNotExist
}

func (d *disk) raiseEvent(parent *inode, name string, isWrite bool) {
	if parent.label != "" && !d.dropsEvents && !strings.HasPrefix(name, localfs.ReservedPrefix) {
		d.events[watch.Event{Directory: parent.label, Name: name, IsWrite: isWrite}] = struct{}{}
	}
}

// setEntry removes the entry if node is nil.
func (d *disk) setEntry(parent *inode, name string, node *inode) {
	if delete(parent.children, name); node != nil {
		parent.children[name], node.changeTime = node, d.getTime()
	}
	parent.modTime = d.getTime()
	parent.changeTime = parent.modTime
	d.raiseEvent(parent, name, false)
}

func (d *disk) checkFree(parent *inode, name string) error {
	switch _, _, err := d.lookUp(parent, name); {
	case err == nil:
		return fs.ErrExist
	case parent.isRemoved || !errors.Is(err, fs.ErrNotExist):
		return err
	}
	return nil
}

func (d *disk) createEntry(parent *inode, name string, isDirectory bool) (*inode, error) {
	if err := d.checkFree(parent, name); err != nil {
		return nil, err
	}
	created := d.newInode(isDirectory)
	d.logWrite(parent, created)
	d.setEntry(parent, name, created)
	return created, nil
}

func (d *disk) writeData(parent *inode, name string, file *inode, data string) {
	d.logWrite(file)
	file.data, file.modTime, file.hasUnsyncedData = data, d.getTime(), true
	file.changeTime, d.hadData[data] = file.modTime, true
	d.raiseEvent(parent, name, true)
}

func (d *disk) removeTree(parent *inode, name string) {
	removed := parent.children[name]
	for _, childName := range removed.listNames() {
		d.removeTree(removed, childName)
	}
	d.logWrite(parent, removed)
	d.setEntry(parent, name, nil)
	if removed.isRemoved = true; removed.openCount == 0 {
		d.freeFileIDs = append(d.freeFileIDs, removed.fileID)
	}
}

func containsInode(ancestor, node *inode) bool {
	return ancestor == node || slices.ContainsFunc(slices.Collect(maps.Values(ancestor.children)), func(child *inode) bool { return containsInode(child, node) })
}

func (d *disk) renameEntry(source *inode, name string, destination *inode, newName string) error {
	name, moved, err := d.lookUp(source, name)
	if err != nil {
		return err
	}
	if containsInode(moved, destination) {
		return syscall.EINVAL
	}
	if err := d.checkFree(destination, newName); err != nil {
		return err
	}
	// A move to another directory follows the earlier moves of directories, or the tree could get a cycle.
	if d.logWrite(source, destination, moved); moved.children != nil && source != destination {
		d.writes[len(d.writes)-1].previous[&d.renameLock] = inode{}
	}
	d.setEntry(source, name, nil)
	if d.setEntry(destination, newName, moved); d.isFAT && moved.children == nil {
		moved.fileID = d.allocateFileID()
	}
	return nil
}

func (d *disk) Add(localPath, label string, _ localfs.Info) {
	node := d.root
	for name := range strings.FieldsFuncSeq(localPath, func(character rune) bool { return character == '/' }) {
		if _, node, _ = d.lookUp(node, name); node == nil {
			return
		}
	}
	node.label = label
}

func (d *disk) RemoveStale(func(string) bool) {}
func (d *disk) HasLostRoot() bool             { return false }
func (d *disk) Err() error                    { return nil }

func (d *disk) TakeEvents() (events map[watch.Event]struct{}, hasOverflowed bool) {
	events, hasOverflowed = d.events, d.hasOverflowed
	d.events, d.hasOverflowed = map[watch.Event]struct{}{}, false
	return events, hasOverflowed
}

// openDirectory implements the methods of localfs.Directory that plain files need.
type openDirectory struct {
	localfs.Directory
	disk *disk
	node *inode
}

func (d *disk) openRoot() (localfs.Directory, error) { return d.openInode(d.root), nil }

func (d *disk) openInode(node *inode) *openDirectory {
	node.openCount++
	return &openDirectory{disk: d, node: node}
}

func (o *openDirectory) Close() error {
	o.node.openCount--
	return nil
}

func (o *openDirectory) lookUp(name string) (string, *inode, error) {
	if o.disk.beforeAccess(); name == "." {
		return name, o.node, nil
	}
	return o.disk.lookUp(o.node, name)
}

func (o *openDirectory) ListNames() ([]string, error) {
	o.disk.beforeAccess()
	return o.node.listNames(), nil
}

func (o *openDirectory) Stat(name string) (localfs.Info, error) {
	_, found, err := o.lookUp(name)
	if err != nil {
		return localfs.Info{}, err
	}
	return o.disk.describe(found), nil
}

func (o *openDirectory) OpenDirectory(name string) (localfs.Directory, error) {
	switch _, found, err := o.lookUp(name); {
	case err != nil:
		return nil, err
	case found.children == nil:
		return nil, localfs.ErrChanged
	default:
		return o.disk.openInode(found), nil
	}
}

func (o *openDirectory) OpenFile(name string) (localfs.File, error) {
	switch _, found, err := o.lookUp(name); {
	case err != nil:
		return nil, err
	case found.children != nil:
		return nil, localfs.ErrChanged
	default:
		return &openFile{disk: o.disk, node: found}, nil
	}
}

func (o *openDirectory) CreateFile(name string, _ bool) (localfs.File, error) {
	o.disk.beforeAccess()
	created, err := o.disk.createEntry(o.node, name, false)
	if err == nil {
		created.isUnread = true
	}
	return &openFile{disk: o.disk, node: created}, err
}

func (o *openDirectory) CreateDirectory(name string) error {
	o.disk.beforeAccess()
	_, err := o.disk.createEntry(o.node, name, true)
	return err
}

func (o *openDirectory) SetTimes(name string, _, modTime time.Time) error {
	name, found, err := o.lookUp(name)
	if err == nil {
		o.disk.logWrite(found)
		found.modTime, found.changeTime = modTime.UnixNano(), o.disk.getTime()
		o.disk.raiseEvent(o.node, name, true)
	}
	return err
}

func (o *openDirectory) CopyMetadata(string, string) error { return nil }

func (o *openDirectory) Rename(name string, destination localfs.Directory, newName string) error {
	o.disk.beforeAccess()
	return o.disk.renameEntry(o.node, name, destination.(*openDirectory).node, newName)
}

func (o *openDirectory) Exchange(name, otherName string) error {
	if o.disk.isWindows {
		return errors.ErrUnsupported
	}
	otherName, other, err := o.lookUp(otherName)
	if first := o.node.children[name]; err == nil && first != nil {
		o.disk.logWrite(o.node, first, other)
		o.disk.setEntry(o.node, name, other)
		o.disk.setEntry(o.node, otherName, first)
		return nil
	}
	return fs.ErrNotExist
}

func (o *openDirectory) removeEntry(name string, isDirectory bool) error {
	switch name, found, err := o.lookUp(name); {
	case err != nil:
		return err
	case (found.children != nil) != isDirectory:
		return syscall.ENOTDIR
	case len(found.children) > 0:
		return syscall.ENOTEMPTY
	default:
		o.disk.removeTree(o.node, name)
		return nil
	}
}

func (o *openDirectory) Remove(name string) error          { return o.removeEntry(name, false) }
func (o *openDirectory) RemoveDirectory(name string) error { return o.removeEntry(name, true) }

func (o *openDirectory) Sync() error {
	o.disk.syncInode(o.node)
	return nil
}

func (o *openDirectory) GetAttribute(name string) (string, error) {
	if value, isPresent := o.node.attributes[name]; isPresent {
		return value, nil
	}
	return "", errors.ErrUnsupported
}

func (o *openDirectory) SetAttribute(name, value string) error {
	if o.disk.isWindows {
		return errors.ErrUnsupported
	}
	o.disk.beforeAccess()
	o.disk.logWrite(o.node)
	o.node.attributes[name] = value
	return nil
}

// openFile implements the methods of localfs.File that plain files need.
type openFile struct {
	localfs.File
	disk   *disk
	node   *inode
	offset int
}

func (f *openFile) Close() error                { return nil }
func (f *openFile) HasWriter() bool             { return false }
func (f *openFile) Stat() (localfs.Info, error) { return f.disk.describe(f.node), nil }

func (f *openFile) Sync() error {
	f.disk.syncInode(f.node)
	return nil
}

func (f *openFile) Read(buffer []byte) (int, error) {
	if f.disk.beforeAccess(); f.offset >= len(f.node.data) {
		return 0, io.EOF
	}
	length := copy(buffer, f.node.data[f.offset:])
	f.offset += length
	return length, nil
}

func (f *openFile) ReadAt(buffer []byte, offset int64) (int, error) {
	return strings.NewReader(f.node.data).ReadAt(buffer, offset)
}

func (f *openFile) WriteAt(data []byte, offset int64) (int, error) {
	f.disk.beforeAccess()
	f.disk.logWrite(f.node)
	f.node.data, f.node.modTime, f.node.hasUnsyncedData = f.node.data[:offset]+string(data), f.disk.getTime(), true
	f.disk.hadData[f.node.data] = true
	return len(data), nil
}
