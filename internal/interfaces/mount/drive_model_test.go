//go:build linux

package mount_test

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/interfaces/mount"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// modelTree is the drive or the plain directory, with its open files.
type modelTree struct {
	root  string
	files [3]*os.File
}

// modelOperation is applied to both trees. Its result describes what it has read.
type modelOperation struct {
	description string
	apply       func(*modelTree) (result string, err error)
}

// modelRun compares the drive with a plain directory.
type modelRun struct {
	t             *testing.T
	random        *rand.Rand
	actual, plain modelTree
	// steps describes the operations so far.
	steps []string
}

func newModelRun(t *testing.T, seed uint64, root string) *modelRun {
	return &modelRun{t: t, random: rand.New(rand.NewPCG(seed, 0)), actual: modelTree{root: root}, plain: modelTree{root: t.TempDir()}}
}

func (r *modelRun) generatePath() (path string) {
	directories := []string{"d", "e", "x.fcpbundle"}
	for range r.random.IntN(3) {
		path = filepath.Join(path, directories[r.random.IntN(len(directories))])
	}
	names := append([]string{"a", "a", "a.bak", "b", "b", "c.tmp"}, directories...)
	return filepath.Join(path, names[r.random.IntN(len(names))])
}

// selectPath mostly returns a path for which the result of getRequired exists.
func (r *modelRun) selectPath(getRequired func(path string) string) string {
	for range 30 {
		if path := r.generatePath(); !r.isAbsent(getRequired(path)) {
			return path
		}
	}
	return r.generatePath()
}

func (r *modelRun) isAbsent(path string) bool {
	_, err := os.Lstat(filepath.Join(r.plain.root, path))
	return err != nil
}

func (r *modelRun) generateOperation() modelOperation {
	existing, name, index := r.selectPath(filepath.Clean), r.selectPath(filepath.Dir), r.random.IntN(len(r.plain.files))
	data, offset := testutil.GenerateBytes(r.random.IntN(1<<20), r.random.IntN(1<<r.random.IntN(16))), r.random.Int64N(1<<r.random.IntN(16))
	flags := []int{os.O_RDONLY, os.O_RDWR, os.O_RDWR | os.O_CREATE, os.O_RDWR | os.O_CREATE | os.O_TRUNC, os.O_WRONLY | os.O_CREATE | os.O_EXCL}[r.random.IntN(5)]
	onPath := func(verb, path string, apply func(root, path string) error) modelOperation {
		return modelOperation{verb + " " + path, func(m *modelTree) (string, error) { return "", apply(m.root, filepath.Join(m.root, path)) }}
	}
	// libfuse passes on no request for a file that has lost its name.
	isUnreachable := isAdapter(adapterWinFsp) && r.plain.files[index] != nil && isUnlinked(r.plain.files[index])
	onFile := func(verb string, apply func(*os.File) (string, error)) modelOperation {
		return modelOperation{fmt.Sprint(verb, " file ", index, " at ", offset), func(m *modelTree) (string, error) {
			if m.files[index] == nil || isUnreachable {
				return "", nil
			}
			return apply(m.files[index])
		}}
	}
	operations := []modelOperation{
		onPath("write", name, func(_, path string) error { return os.WriteFile(path, data, 0o644) }),
		onPath("write", existing, func(_, path string) error { return os.WriteFile(path, data, 0o644) }),
		onPath("mkdir", filepath.Dir(name)+"/x.fcpbundle", func(_, path string) error { return syscall.Mkdir(path, 0o755) }),
		onPath("mkdir", filepath.Dir(name)+[]string{"/d", "/e"}[index%2], func(_, path string) error { return syscall.Mkdir(path, 0o755) }),
		onPath("symlink", name, func(_, path string) error { return os.Symlink("/absent/target", path) }),
		onPath("unlink", existing, func(_, path string) error { return syscall.Unlink(path) }),
		onPath("rmdir", existing, func(_, path string) error { return syscall.Rmdir(path) }),
		onPath("truncate", existing, func(_, path string) error { return os.Truncate(path, offset) }),
		onPath("chmod", existing, func(_, path string) error { return os.Chmod(path, 0o755) }),
		onPath("rename to "+name+":", existing, func(root, path string) error { return syscall.Rename(path, filepath.Join(root, name)) }),
		onPath("rename onto "+existing+":", r.selectPath(filepath.Clean), func(root, path string) error { return syscall.Rename(path, filepath.Join(root, existing)) }),
		onPath("back up", existing, func(_, path string) error { return syscall.Rename(path, path+".bak") }),
		{fmt.Sprintf("open %s with %#x as file %d", existing, flags, index), func(m *modelTree) (_ string, err error) {
			if m.files[index] != nil {
				m.files[index].Close()
			}
			m.files[index], err = os.OpenFile(filepath.Join(m.root, existing), flags, 0o644)
			return "", err
		}},
		onFile("write", func(file *os.File) (string, error) {
			_, err := file.WriteAt(data, offset)
			return "", err
		}),
		onFile("truncate", func(file *os.File) (string, error) { return "", file.Truncate(offset) }),
		onFile("sync", func(file *os.File) (string, error) { return "", file.Sync() }),
		onFile("read", func(file *os.File) (string, error) {
			buffer := make([]byte, len(data))
			length, _ := file.ReadAt(buffer, offset) // The length shows a failure.
			return string(buffer[:length]), nil
		}),
	}
	if r.random.IntN(50) == 0 {
		return onPath("remove recursively", existing, func(_, path string) error { return os.RemoveAll(path) })
	}
	return operations[r.random.IntN(len(operations))]
}

func isUnlinked(file *os.File) bool {
	info, err := file.Stat()
	return err == nil && info.Sys().(*syscall.Stat_t).Nlink == 0
}

func getErrno(err error) syscall.Errno {
	errno, _ := errors.AsType[syscall.Errno](err)
	return errno
}

func (r *modelRun) applyOperation(operation modelOperation) {
	actual, actualErr := operation.apply(&r.actual)
	if r.steps = append(r.steps, fmt.Sprint(operation.description, ": ", actualErr)); errors.Is(actualErr, syscall.EXDEV) {
		return // A directory does not cross the boundary of a bundle.
	}
	expected, expectedErr := operation.apply(&r.plain)
	r.requireEqual("the result", fmt.Sprint(getErrno(expectedErr), expected), fmt.Sprint(getErrno(actualErr), actual))
}

func (r *modelRun) requireEqual(subject, expected, actual string) {
	r.t.Helper()
	if expected != actual {
		r.t.Fatalf("%s: expected %.300q, actual %.300q, after %d steps that end with\n%s", subject, expected, actual, len(r.steps), strings.Join(r.steps[max(0, len(r.steps)-40):], "\n"))
	}
}

// describeTree returns the type and a digest of each entry below root.
func describeTree(root string) (described map[string]string, err error) {
	described = map[string]string{}
	return described, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			described[path[len(root):]] = "directory"
			return err
		}
		target, _ := os.Readlink(path) // It is empty for a file.
		info, err := os.Lstat(path)
		if described[path[len(root):]] = target; target == "" && err == nil {
			var content []byte
			content, err = os.ReadFile(path)
			described[path[len(root):]] = fmt.Sprintf("%d %v %x", info.Size(), info.Mode()&0o100 != 0, crc32.ChecksumIEEE(content))
		}
		return err
	})
}

// compareTrees describes the first difference of the tree at root from the plain directory, or returns nil.
func (r *modelRun) compareTrees(root string, isPublished bool) error {
	expected, expectedErr := describeTree(r.plain.root)
	actual, err := describeTree(root)
	if isPublished {
		// A file that was created under a temporary name is not published.
		maps.DeleteFunc(expected, func(path, value string) bool {
			return strings.HasSuffix(path, ".tmp") && value != "directory" && actual[path] == ""
		})
	}
	for _, path := range slices.Concat(slices.Sorted(maps.Keys(expected)), slices.Sorted(maps.Keys(actual))) {
		if expected[path] != actual[path] && err == nil {
			err = fmt.Errorf("%s: expected %q, actual %q, after the steps\n%s", path, expected[path], actual[path], strings.Join(r.steps[max(0, len(r.steps)-400):], "\n"))
		}
	}
	return errors.Join(err, expectedErr)
}

func (r *modelRun) closeFiles() {
	for _, m := range []*modelTree{&r.actual, &r.plain} {
		for _, file := range m.files {
			if file != nil {
				testutil.RequireNoError(r.t, file.Close())
			}
		}
		clear(m.files[:])
	}
}

func (r *modelRun) disturbDrive(d *testDrive) {
	switch choice := r.random.IntN(8); choice {
	case 0, 1:
		r.steps, d.Server = append(r.steps, "restart the peer"), d.Restart()
	case 2:
		r.closeFiles()
		d.remount()
		r.steps, r.actual.root = append(r.steps, "remount"), d.film
	case 3:
		isPaused := r.random.IntN(2) == 0
		_, err := d.UpdateNetworkSettings(r.t.Context(), apitype.NetworkUpdate{Paused: &isPaused})
		testutil.RequireNoError(r.t, err)
	default:
		// The pauses end within and after each of the delays of the publisher.
		pause := time.Duration(r.random.Int64N(int64(400 * time.Millisecond)))
		r.steps = append(r.steps, fmt.Sprint("pause for ", pause))
		time.Sleep(pause)
	}
}

func TestRandomOperationsMatchAPlainDirectory(t *testing.T) {
	for seed := range uint64(testutil.SelectSize(4, 48)) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			d, other := startDrive(t)
			r := newModelRun(t, seed, d.film)
			defer r.closeFiles()
			for range 25 {
				for range r.random.IntN(60) {
					r.applyOperation(r.generateOperation())
				}
				r.disturbDrive(d)
				testutil.RequireNoError(t, r.compareTrees(d.film, false))
			}
			r.closeFiles()
			_, err := d.UpdateNetworkSettings(t.Context(), apitype.NetworkUpdate{Paused: new(false)})
			testutil.RequireNoError(t, err)
			published, _ := startMount(t, other, mount.Options{IsWritable: !isAdapter(""), Timeout: longTimeout})
			testutil.WaitUntil(t, func() error { return r.compareTrees(published, true) })
			testutil.RequireNoError(t, r.compareTrees(d.film, false))
		})
	}
}

// The pauses let the publisher commit between the operations of one save or one series of renames.
func TestRandomOperationsWithPausesMatchAPlainDirectory(t *testing.T) {
	const maxPause = 130 * time.Millisecond
	for seed := range uint64(testutil.SelectSize(1, 160)) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			d, _ := startDrive(t)
			r, pauses := newModelRun(t, seed, d.film), rand.New(rand.NewPCG(seed, 1))
			defer r.closeFiles()
			for range 15 {
				for range r.random.IntN(60) {
					if r.applyOperation(r.generateOperation()); pauses.IntN(5) == 0 {
						pause := time.Duration(pauses.Int64N(int64(maxPause)))
						r.steps = append(r.steps, fmt.Sprint("pause for ", pause))
						time.Sleep(pause)
					}
				}
				testutil.RequireNoError(t, r.compareTrees(d.film, false))
			}
		})
	}
}
