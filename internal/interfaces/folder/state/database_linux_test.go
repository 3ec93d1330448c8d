package state

import (
	"cmp"
	"errors"
	"path/filepath"
	"runtime"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// refuseSyncs makes fsync and fdatasync fail with ENOTTY in this goroutine, whose thread ends with it.
func refuseSyncs(t *testing.T) {
	runtime.LockOSThread()
	const jumpIfEqual = unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS},
		{Code: jumpIfEqual, K: unix.SYS_FSYNC, Jt: 1},
		{Code: jumpIfEqual, K: unix.SYS_FDATASYNC, Jf: 1},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ERRNO | uint32(unix.ENOTTY)},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW},
	}
	err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0)
	program := &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	if _, _, errno := unix.Syscall(unix.SYS_PRCTL, unix.PR_SET_SECCOMP, unix.SECCOMP_MODE_FILTER, uintptr(unsafe.Pointer(program))); errno != 0 {
		testutil.RequirePrerequisite(t, cmp.Or(err, error(errno)))
	}
}

func TestStateIsSavedOnADiskWithoutFullSync(t *testing.T) {
	path := filepath.Join(t.TempDir(), "state.db")
	refuseSyncs(t)
	for expected := ID(1); expected <= 2; expected++ {
		store, err := Open(path, Options{})
		testutil.RequireNoError(t, err)
		actual := store.NewID()
		testutil.RequireNoError(t, errors.Join(store.Commit(), store.Close()))
		testutil.RequireEqual(t, expected, actual)
	}
}
