package localfs

import (
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The calls and flavors of proc_info in <sys/proc_info.h>, which libproc wraps.
const (
	callListProcesses  = 1
	callProcessInfo    = 2
	callDescriptorInfo = 3

	allProcesses          = 1
	flavorListDescriptors = 1
	flavorVnodeInfo       = 1
	descriptorTypeVnode   = 1
	// openForWriting is FWRITE.
	openForWriting = 2
)

// processDescriptor is struct proc_fdinfo.
type processDescriptor struct {
	number int32
	kind   uint32
}

// vnodeDescriptor is struct vnode_fdinfo.
type vnodeDescriptor struct {
	openFlags uint32
	_         [20]byte
	device    int32
	_         [4]byte
	inode     uint64
	_         [136]byte
}

func (f osFile) HasWriter() bool { return systemWriters.containsFile(f) }

func (f osFile) IsOpenElsewhere() bool { return f.hasLock() || f.HasWriter() }

func listWrittenFiles() map[fileKey]bool {
	isWritten, vnode := map[fileKey]bool{}, make([]vnodeDescriptor, 1)
	for _, process := range listProcessInfo[int32](callListProcesses, allProcesses, 0) {
		if int(process) == os.Getpid() {
			continue
		}
		for _, descriptor := range listProcessInfo[processDescriptor](callProcessInfo, process, flavorListDescriptors) {
			if descriptor.kind == descriptorTypeVnode && readProcessInfo(callDescriptorInfo, process, flavorVnodeInfo, descriptor.number, vnode) == 1 &&
				vnode[0].openFlags&openForWriting != 0 {
				isWritten[fileKey{device: uint64(vnode[0].device), inode: vnode[0].inode}] = true
			}
		}
	}
	return isWritten
}

func listProcessInfo[Item any](call, target, flavor int32) []Item {
	items := make([]Item, readProcessInfo[Item](call, target, flavor, 0, nil))
	if len(items) == 0 {
		return nil
	}
	return items[:min(len(items), readProcessInfo(call, target, flavor, 0, items))]
}

// readProcessInfo returns the number of items that it has filled or, if items is nil, an upper estimate. It returns
// zero for a process that has ended or belongs to another user.
func readProcessInfo[Item any](call, target, flavor, argument int32, items []Item) int {
	itemSize := unsafe.Sizeof(*new(Item))
	size, _, errno := syscall.Syscall6(syscall.SYS_PROC_INFO, uintptr(call), uintptr(target), uintptr(flavor), uintptr(argument),
		uintptr(unsafe.Pointer(unsafe.SliceData(items))), uintptr(len(items))*itemSize)
	if errno != 0 {
		return 0
	}
	return int(size / itemSize)
}

func isOnNetworkDrive(file *os.File) bool {
	var volume unix.Statfs_t
	return unix.Fstatfs(int(file.Fd()), &volume) == nil && volume.Flags&unix.MNT_LOCAL == 0
}

// hidesLocalWriters reports whether name belongs to another user, whose programs listWrittenFiles does not see.
func (d *osDirectory) hidesLocalWriters(name string) bool {
	var stat unix.Stat_t
	return unix.Fstatat(d.getDescriptor(), name, &stat, unix.AT_SYMLINK_NOFOLLOW) == nil && int(stat.Uid) != os.Geteuid()
}
