package feature

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
)

// One in mountKillInterval edits is followed by a kill of the mount.
const mountKillInterval = 8

// driveEditor changes documents and bundles through the writable mount. A save counts as acknowledged once fsync and
// close have returned, so it must outlast everything but the loss of the peer's disk.
type driveEditor struct {
	*actor
	// process is nil while there is no mount.
	process *exec.Cmd
	// failedPaths has the files whose saves in place have returned an error, and which the drive may hold back as partial.
	failedPaths []string
}

// canMount reports whether this user can mount file systems through FUSE on Linux.
func canMount() bool {
	device, err := os.OpenFile("/dev/fuse", os.O_RDWR, 0)
	if err != nil {
		return false
	}
	_, err = exec.LookPath("fusermount3")
	return errors.Join(err, device.Close()) == nil
}

func (e *driveEditor) getMountPoint() string { return e.peer.Directory + ".drive" }

// startMount fails while the peer is down.
func (e *driveEditor) startMount(ctx context.Context) error {
	if e.process != nil {
		return nil
	}
	command := e.peer.NewCommand(ctx, "mount", "--write", "--timeout", "2s", e.getMountPoint())
	command.Cancel = func() error { return command.Process.Signal(os.Interrupt) }
	output, err := command.StderrPipe()
	if err == nil {
		err = e.peer.StartCommand(command)
	}
	if err != nil {
		return err
	}
	if line, _ := bufio.NewReader(output).ReadString('\n'); !strings.Contains(line, "mounted on") { // A failed read gives no line.
		return errors.Join(fmt.Errorf("pmesh mount on %s: %s", e.peer.Name, line), command.Wait())
	}
	go func() { _, _ = io.Copy(io.Discard, output) }() // It ends with the process.
	e.process = command
	return nil
}

// acceptFailedSaves does what the status asks of a user whose program has reported an error. No acknowledged save needs it.
func (e *driveEditor) acceptFailedSaves() {
	e.failedPaths = slices.DeleteFunc(e.failedPaths, func(path string) bool {
		file, err := os.OpenFile(path, os.O_RDWR, 0)
		if err != nil {
			return false
		}
		return file.Close() == nil
	})
}

func (e *driveEditor) runFinalRound(ctx context.Context, round int) {
	const attemptCount = 3
	if round < attemptCount && len(e.failedPaths) > 0 && e.startMount(ctx) == nil {
		e.acceptFailedSaves()
		e.stopMount(os.Interrupt)
	}
}

func (e *driveEditor) stopMount(signal os.Signal) {
	if e.process == nil {
		return
	}
	_ = errors.Join(e.process.Process.Signal(signal), e.process.Wait()) // The next mount fails if this one stays.
	if e.process = nil; signal == os.Kill {
		_ = exec.Command("fusermount3", "-u", "-z", e.getMountPoint()).Run()
	}
}

// editRow saves in place or, for a plain file, sometimes by a rename. It skips a document that it cannot read.
func (e *driveEditor) editRow(ctx context.Context, name string, rowIndex int, random *rand.Rand) {
	if e.startMount(ctx) != nil {
		return
	}
	e.acceptFailedSaves()
	root, parts := filepath.Join(e.getMountPoint(), e.project), listParts(name)
	partIndex := rowIndex / maxRoundCount % len(parts)
	// A bundle keeps its version while a member is open for writing.
	file, err := os.OpenFile(filepath.Join(root, parts[partIndex]), os.O_RDWR, 0)
	if err != nil {
		return
	}
	defer file.Close()
	document, err := readParts(name, func(part string) ([]byte, error) {
		if part == parts[partIndex] {
			return io.ReadAll(file)
		}
		return os.ReadFile(filepath.Join(root, part))
	})
	if err != nil {
		return
	}
	e.recordAction(ctx, history.ActionReadDocument, name, func(_ context.Context, action *history.Action) error {
		action.SHA256, action.Files, action.IsMerged = hashBytes(document), parseDocument(document), true // The drive has no label for a merge.
		return nil
	})
	isByRename := !isBundle(name) && random.IntN(2) == 0
	e.recordAction(ctx, history.ActionEditDocument, name, func(_ context.Context, action *history.Action) error {
		rows, row := parseDocument(document), formatRowName(rowIndex)
		action.Ref, action.ReplacedRef = e.allocateName(), rows[row]
		rows[row] = action.Ref
		saved := formatDocument(rows)
		if action.Files, action.SHA256 = rows, hashBytes(saved); isByRename {
			return saveByRename(file, saved)
		}
		err := writeAndClose(file, splitDocument(saved, len(parts))[partIndex])
		if err != nil {
			e.failedPaths = append(e.failedPaths, file.Name())
		}
		return err
	})
	if random.IntN(mountKillInterval) == 0 {
		e.stopMount(os.Kill)
	}
}

func writeAndClose(file *os.File, content []byte) error {
	_, err := file.WriteAt(content, 0)
	return errors.Join(err, file.Sync(), file.Close())
}

func saveByRename(original *os.File, content []byte) error {
	path := original.Name()
	temporary, err := os.Create(path + ".tmp")
	if err != nil {
		return err
	}
	if err := errors.Join(writeAndClose(temporary, content), original.Close()); err != nil {
		return err
	}
	return os.Rename(path+".tmp", path)
}
