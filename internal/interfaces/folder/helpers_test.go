//go:build linux

package folder_test

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/foldertest"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/watch"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/network/reconcile"
	"github.com/permanode-mesh/pmesh/internal/peer/peertest"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

const projectName = "film"

type snapshot = foldertest.Snapshot

var (
	linux   = foldertest.Rules{}
	macOS   = foldertest.Rules{IsMacOS: true}
	windows = foldertest.Rules{IsWindows: true}
)

// device is a peer with one folder.
type device struct {
	foldertest.Tree
	node    *peertest.Node
	project claim.ProjectID
	disk    *foldertest.Disk
	limits  watch.Limits
	// claimTimeout is Options.ClaimTimeout for the next start.
	claimTimeout time.Duration
	// getRemovalAge is Options.GetRemovalAge for the next start.
	getRemovalAge func(time.Time) time.Duration
	// manager is nil while folder sync is stopped.
	manager *folder.Manager
}

// newDevice returns a device whose manager is not started, and whose folder is not added.
func newDevice(t *testing.T, node *peertest.Node, project claim.ProjectID, rules foldertest.Rules) *device {
	d := &device{Tree: foldertest.Tree{Root: filepath.Join(t.TempDir(), node.DeviceName()), T: t}, node: node, project: project, disk: &foldertest.Disk{Rules: rules}}
	return d
}

// startDevices starts one keeper with a folder for each of rules, in a parallel test.
func startDevices(t *testing.T, rules ...foldertest.Rules) (devices []*device, mesh *peertest.Mesh) {
	t.Parallel()
	mesh = peertest.NewMesh(t, len(rules))
	project := mesh.CreateProject(projectName)
	for index, node := range mesh.Nodes {
		devices = append(devices, newDevice(t, node, project, rules[index]))
		devices[index].addFolder("")
	}
	return devices, mesh
}

// startPair starts a Linux device with files and a device with rules, and waits until they are in sync.
func startPair(t *testing.T, rules foldertest.Rules, files snapshot) (a, b *device) {
	devices, _ := startDevices(t, linux, rules)
	devices[0].WriteFiles(files)
	syncDevices(devices...)
	return devices[0], devices[1]
}

func (d *device) requireNoError(err error) {
	d.T.Helper()
	testutil.RequireNoError(d.T, err)
}

func (d *device) addFolder(remotePath string) {
	d.startSync()
	// Mesh.CreateProject waits only for the keepers.
	testutil.WaitUntil(d.T, func() error {
		if project, _ := d.node.Catalog().GetProject(d.project); project.Name != projectName {
			return errors.New("the device's catalog lacks the project")
		}
		return nil
	})
	_, err := d.manager.AddFolder(d.T.Context(), projectName, remotePath, d.Root)
	d.requireNoError(err)
}

// startSync starts the manager, and the peer if it is stopped.
func (d *device) startSync() {
	if d.node.Peer == nil {
		d.node.Start()
	}
	d.T.Cleanup(d.stopSync) // It must run before the cleanups of Start, which close the peer.
	options := folder.Options{Peer: d.node.Peer, Logger: d.node.Options.Logger, WatchLimits: d.limits, ClaimTimeout: d.claimTimeout, GetRemovalAge: d.getRemovalAge}
	if d.disk != nil {
		options.OpenRoot = d.disk.OpenRoot
	}
	var err error
	d.manager, err = folder.Open(options)
	d.requireNoError(err)
}

func (d *device) stopSync() {
	if d.manager != nil {
		d.manager.Close()
		d.manager = nil
	}
}

func (d *device) stopPeer() {
	d.stopSync()
	d.node.Stop()
}

func (d *device) getFolder() *folder.Folder { return d.manager.ListFolders()[0] }

func (d *device) getPeerPath(name string) string {
	return filepath.Join(d.node.Options.Directory, name)
}

func (d *device) setConnected(isConnected bool) { d.node.Transport().SetPaused(!isConnected) }

// waitForStatus waits for the expected state, with a status that mentions each of expectedTexts.
func (d *device) waitForStatus(expected apitype.FolderState, expectedTexts ...string) {
	d.T.Helper()
	testutil.WaitUntil(d.T, func() error {
		actual := d.getFolder().GetStatus()
		if actual.State != expected || slices.ContainsFunc(expectedTexts, func(text string) bool { return !strings.Contains(fmt.Sprint(actual), text) }) {
			return fmt.Errorf("%s: expected the state %s with %q, actual %+v", d.Root, expected, expectedTexts, actual)
		}
		return nil
	})
}

func (d *device) scanFolder() {
	d.T.Helper()
	d.getFolder().Rescan()
	d.waitForStatus(apitype.FolderSynced)
}

func (d *device) summarizeClaims() reconcile.Summary {
	summary, err := d.node.Sets().GetClaimSet(d.project).Summarize()
	d.requireNoError(err)
	return summary
}

// syncDevices returns once the devices have equal claims, and a scan of each has added none.
func syncDevices(devices ...*device) {
	devices[0].T.Helper()
	testutil.WaitUntil(devices[0].T, func() (err error) {
		expected := devices[0].summarizeClaims()
		for _, d := range devices {
			before := d.summarizeClaims()
			if d.scanFolder(); before != expected || d.summarizeClaims() != expected {
				err = fmt.Errorf("%s: expected the claims %v, actual %v", d.Root, expected, d.summarizeClaims())
			}
		}
		return err
	})
}

// waitForFiles starts no scan, so it depends on events.
func (d *device) waitForFiles(expected snapshot) {
	d.T.Helper()
	testutil.WaitUntil(d.T, func() error { return d.Compare(expected) })
}

// expectFiles requires that events alone bring the devices to expected, and that scans leave them there.
func expectFiles(expected snapshot, devices ...*device) {
	devices[0].T.Helper()
	for _, d := range devices {
		d.waitForFiles(expected)
	}
	syncDevices(devices...)
	for _, d := range devices {
		d.requireNoError(d.Compare(expected))
	}
}

func (d *device) readFiles() snapshot {
	files, err := d.ReadSnapshot()
	d.requireNoError(err)
	return files
}

// expectContents syncs the devices, and requires the sorted contents on each, under any names.
func expectContents(expected []string, devices ...*device) {
	devices[0].T.Helper()
	syncDevices(devices...)
	for _, d := range devices {
		testutil.RequireEqual(d.T, expected, slices.Sorted(maps.Values(d.readFiles())))
	}
}

func (d *device) findPath(content string) string {
	d.T.Helper()
	for path, actual := range d.readFiles() {
		if actual == content {
			return path
		}
	}
	d.T.Fatalf("%s has no file with the content %.40q", d.Root, content)
	return ""
}

func (d *device) getEntry(path string) namespace.Entry {
	d.T.Helper()
	entry, err := d.node.Namespace().GetEntry(d.T.Context(), d.project, path)
	d.requireNoError(err)
	return entry
}

// listHistory returns the contents of the versions of path, newest first, without its deletes.
func (d *device) listHistory(path string) (contents []string) {
	d.T.Helper()
	versions, err := d.node.Namespace().ListHistory(d.T.Context(), d.project, path)
	d.requireNoError(err)
	for _, version := range slices.DeleteFunc(versions, func(version namespace.Version) bool { return version.IsDeleted }) {
		file, err := d.node.Namespace().OpenFile(d.T.Context(), d.project, path, namespace.OpenOptions{Version: version.Claim, Wait: time.Minute})
		d.requireNoError(err)
		content, err := io.ReadAll(file)
		d.requireNoError(errors.Join(err, file.Close()))
		contents = append(contents, string(content))
	}
	return contents
}

func formatConflictName(name, content string) string {
	return fold.FormatConflictName(name, blob.ComputeRef([]byte(content)))
}

// runBefore calls action once, before the first operation on a path with pathPrefix.
func (d *device) runBefore(operation, pathPrefix string, action func()) (hasRun <-chan struct{}) {
	done := make(chan struct{})
	runOnce := sync.OnceFunc(func() {
		defer close(done)
		action()
	})
	d.disk.SetHook(func(actualOperation, path string) error {
		if actualOperation == operation && strings.HasPrefix(path, pathPrefix) {
			runOnce()
		}
		return nil
	})
	return done
}

// failOperation makes every operation of that name on a path with pathPrefix fail with err.
func (d *device) failOperation(operation, pathPrefix string, err error) {
	d.disk.SetHook(func(actualOperation, path string) error {
		if actualOperation == operation && strings.HasPrefix(path, pathPrefix) {
			return err
		}
		return nil
	})
}

// backUpDirectory returns a function that puts the present contents of path back, with new times and inodes.
func (d *device) backUpDirectory(path string) (restore func()) {
	backupPath := d.T.TempDir()
	d.requireNoError(os.CopyFS(backupPath, os.DirFS(path)))
	return func() {
		d.requireNoError(os.RemoveAll(path))
		d.requireNoError(os.CopyFS(path, os.DirFS(backupPath)))
	}
}
