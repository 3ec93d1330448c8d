package engine

import (
	"cmp"
	"errors"
	"io/fs"
	"slices"
	"syscall"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/leaf"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localfs"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/plan"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
)

const (
	raceRetryDelay  = 50 * time.Millisecond
	inUseRetryDelay = 200 * time.Millisecond
	faultRetryDelay = 2 * time.Second
	// maxRetryRate bounds the retries a second when a condition, such as a full disk, affects many files.
	maxRetryRate = 200
)

// directory is an open local directory.
type directory struct {
	localfs.Directory
	node *plan.Node
	// path has the project's names and localPath those on the disk. Both are relative to the folder.
	path, localPath string
	info            localfs.Info
	isRoot          bool
}

// Close leaves the root open, which belongs to the step.
func (d *directory) Close() {
	if !d.isRoot {
		d.Directory.Close()
	}
}

func (d *directory) getLocation(localName, name string, node *plan.Node) leaf.Location {
	return d.completeLocation(describeNode(node), localName, name)
}

func (d *directory) completeLocation(location leaf.Location, localName, name string) leaf.Location {
	location.Parent, location.Name, location.Path = d.Directory, localName, slashpath.Join(d.path, name)
	return location
}

// describeNode returns the fields of a location that come from the trees. node may be nil.
func describeNode(node *plan.Node) (location leaf.Location) {
	if node == nil {
		return location
	}
	if location.Known = node.GetKnownContent(); node.Remote != nil {
		location.Remote = node.Remote.Content
	}
	location.Record, location.WasBundle = node.Synced, node.Local != nil && node.Local.Kind == localfs.KindUnit
	location.IsDirectory = node.IsDirectory && (node.Synced != nil || node.Remote != nil)
	return location
}

func (d *directory) isMountPoint(child localfs.Info) bool {
	return child.IsDirectory() && (child.Device != d.info.Device || child.IsMountRoot)
}

// pathStep is a directory on the way from the root, as the local tree has it.
type pathStep struct {
	node  *plan.Node
	local *plan.Local
}

// listSteps returns the way to a directory that is on the disk.
func listSteps(node *plan.Node) (steps []pathStep) {
	for ; !node.IsRoot(); node = node.Local.Parent {
		steps = append(steps, pathStep{node: node, local: node.Local})
	}
	slices.Reverse(steps)
	return steps
}

// openSteps is safe for concurrent use. With an error it returns the node that caused it.
func openSteps(root *directory, steps []pathStep) (opened *directory, failed *plan.Node, err error) {
	opened = root
	for _, step := range steps {
		child, err := opened.openChild(step)
		if opened.Close(); err != nil {
			return nil, step.node, err
		}
		opened = child
	}
	return opened, nil, nil
}

func (d *directory) openChild(step pathStep) (child *directory, err error) {
	expected := step.local
	child = &directory{node: step.node, path: slashpath.Join(d.path, expected.Name), localPath: slashpath.Join(d.localPath, expected.LocalName)}
	if child.Directory, err = d.OpenDirectory(expected.LocalName); err != nil {
		return nil, err
	}
	volume := expected.Volume
	if child.info, err = child.Stat("."); err == nil && expected.IsMountPoint {
		volume, err = localfs.ReadMarker(child.Directory, localfs.VolumeMarker)
	}
	isExpected := child.info.Inode == expected.Inode && (expected.FileID == 0 || child.info.FileID == expected.FileID) &&
		d.isMountPoint(child.info) == expected.IsMountPoint && volume == expected.Volume
	if err != nil || !isExpected {
		child.Close()
		return nil, cmp.Or(err, localfs.ErrChanged)
	}
	return child, nil
}

// tryOpenDirectory fails with localfs.ErrChanged if the directory is not where the local tree has it.
func (e *Engine) tryOpenDirectory(node *plan.Node) (opened *directory, failed *plan.Node, err error) {
	if !node.IsOnDisk() {
		return nil, nil, localfs.ErrChanged
	}
	e.root.node = e.trees.Root
	return openSteps(e.root, listSteps(node))
}

// openDirectory also gives an obstacle to the directory that causes a failure. The end of an obstacle
// starts a scan of its subtree, so the caller may drop what it wanted to observe there.
func (e *Engine) openDirectory(node *plan.Node) (*directory, error) {
	opened, failed, err := e.tryOpenDirectory(node)
	if failed != nil && failed.Obstacle == nil {
		if e.setObstacle(failed, e.classifyError(err, 0)); isRace(err) {
			e.scanner.markLocal(failed.Local.Parent, failed.Local.LocalName, hintNone)
		}
	}
	return opened, err
}

// isAtKnownPath reports whether an open directory is still where the local tree has it.
func (e *Engine) isAtKnownPath(opened *directory) bool {
	reopened, err := e.openDirectory(opened.node)
	if err != nil {
		return false
	}
	defer reopened.Close()
	return reopened.info.FileID == opened.info.FileID
}

func (e *Engine) setObstacle(node *plan.Node, obstacle *plan.Wait) {
	node.Obstacle = obstacle
	e.scheduler.notifyChange(node)
}

// isRace reports whether err comes from a concurrent change, after which the operation has had no effect.
func isRace(err error) bool {
	return errors.Is(err, localfs.ErrChanged) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrExist) || errors.Is(err, namespace.ErrStale)
}

// classifyError returns the wait after an operation that has failed with err after the time elapsed.
func (e *Engine) classifyError(err error, elapsed time.Duration) *plan.Wait {
	const maxDutyDivisor = 10
	if timed, isTimed := errors.AsType[leaf.TimedError](err); isTimed {
		elapsed += maxDutyDivisor * timed.Duration()
	}
	now, counts := e.options.Now(), e.scheduler.status.WaitCounts
	switch {
	case errors.Is(err, localfs.ErrInUse):
		delay := max(inUseRetryDelay, time.Duration(counts[plan.CauseProgram])*time.Second/maxRetryRate)
		return &plan.Wait{Cause: plan.CauseProgram, Reason: err.Error(), Deadline: now.Add(min(delay, faultRetryDelay) + elapsed)}
	case isRace(err):
		return &plan.Wait{Cause: plan.CauseProgram, Reason: localfs.ErrChanged.Error(), Deadline: now.Add(raceRetryDelay)}
	case err == leaf.ErrSecret: //nolint:errorlint // A bundle wraps it, and is held as a whole.
		return &plan.Wait{Cause: plan.CauseNotice, Reason: "not synced: " + err.Error()}
	case errors.Is(err, errors.ErrUnsupported), errors.Is(err, leaf.ErrSecret), errors.Is(err, errcode.Invalid), errors.Is(err, errcode.TooLarge), errors.Is(err, syscall.EFBIG):
		return &plan.Wait{Cause: plan.CauseFault, Reason: "not synced: " + err.Error()}
	}
	delay := max(faultRetryDelay, time.Duration(counts[plan.CauseFault])*time.Second/maxRetryRate, maxDutyDivisor*elapsed)
	return &plan.Wait{Cause: plan.CauseFault, Reason: err.Error(), Deadline: now.Add(delay)}
}
