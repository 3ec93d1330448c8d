package drive_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/rpc"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/config"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/interfaces/drive"
	"github.com/permanode-mesh/pmesh/internal/model/bundleview"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/peer/peertest"
	"github.com/permanode-mesh/pmesh/internal/storage/store/faultfs"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// adapter is the drive of a node with one session. Its methods fail the test on any error, unless they return one.
type adapter struct {
	t           *testing.T
	node        *peertest.Node
	firstNode   *peertest.Node
	project     claim.ProjectID
	core        *drive.Drive
	client      *rpc.Client
	handleCount uint64
}

// startOnDisk returns nodeCount nodes that keep the project "film", of which the last is on disk.
func startOnDisk(t *testing.T, nodeCount int, disk *faultfs.FS) *adapter {
	t.Parallel()
	mesh := peertest.NewMesh(t, nodeCount)
	node := mesh.Nodes[nodeCount-1]
	node.Stop()
	testutil.RequireNoError(t, config.Update(node.Options.Directory, func(settings *config.Config) { settings.MinCopies, settings.ReserveBytes = 1, 2<<20 }))
	node.Options.FS = disk
	node.Start()
	a := &adapter{t: t, node: node, firstNode: mesh.Nodes[0], project: mesh.CreateProject("film")}
	a.attach()
	t.Cleanup(func() { a.core.Close() })
	return a
}

func (a *adapter) attach(handles ...drive.Handle) {
	bundles := bundleview.New(a.node.Namespace(), a.node.Content(), a.node.Retention())
	a.core = drive.Open(drive.Options{Peer: a.node.Peer, Bundles: bundles, FS: a.node.FS(), Logger: a.node.Options.Logger})
	a.connect(handles...)
}

func (a *adapter) connect(handles ...drive.Handle) {
	near, far := net.Pipe()
	a.core.Serve(far)
	a.client = drive.NewClient(near)
	testutil.RequireNoError(a.t, a.client.Call("Drive.Attach", drive.AttachRequest{Version: drive.ProtocolVersion, IdleTimeout: time.Minute, Handles: handles}, nil))
}

func (a *adapter) restartOn(disk *faultfs.FS, handles ...drive.Handle) {
	a.core.Close()
	a.node.Stop()
	a.node.Options.FS = disk
	a.node.Start()
	a.attach(handles...)
}

func call[Argument any](a *adapter, method string, argument Argument) {
	a.t.Helper()
	testutil.RequireNoError(a.t, a.client.Call("Drive."+method, argument, nil))
}

func (a *adapter) createFile(name string) (handleID uint64) {
	a.t.Helper()
	a.handleCount++
	call(a, "Open", drive.OpenRequest{Target: drive.Target{Path: "film/" + name}, HandleID: a.handleCount, IsWriter: true, Creates: true, Truncates: true})
	return a.handleCount
}

func (a *adapter) writeAt(handleID uint64, data string, offset int) error {
	return a.client.Call("Drive.Write", drive.WriteRequest{HandleID: handleID, Offset: int64(offset), Data: []byte(data)}, nil)
}

func (a *adapter) saveFile(name, content string) {
	a.t.Helper()
	handleID := a.createFile(name)
	testutil.RequireNoError(a.t, a.writeAt(handleID, content, 0))
	call(a, "Release", handleID)
}

// readFile returns "" for an absent file.
func (a *adapter) readFile(name string) string {
	a.t.Helper()
	a.handleCount++
	err := a.client.Call("Drive.Open", drive.OpenRequest{Target: drive.Target{Path: "film/" + name}, HandleID: a.handleCount}, nil)
	if err != nil && drive.GetFailure(err) == drive.ErrNotFound {
		return ""
	}
	var content []byte
	testutil.RequireNoError(a.t, errors.Join(err, a.client.Call("Drive.Read", drive.ReadRequest{HandleID: a.handleCount, Length: drive.MaxIOSize}, &content)))
	call(a, "Release", a.handleCount)
	return string(content)
}

func (a *adapter) waitUntilPublished() {
	a.t.Helper()
	testutil.WaitUntil(a.t, func() error {
		if reason := a.core.DescribeAwaited(a.project, "", time.Time{}); reason != "" {
			return errors.New(reason)
		}
		return nil
	})
}

func generateContent(seed, size int) string { return string(testutil.GenerateBytes(seed, size)) }

// crashState is a disk after a loss of power, with what had been synced before.
type crashState struct {
	disk                  *faultfs.FS
	syncedLog, syncedSave int
}

// saveSize spans several sectors, so that a crash can keep some of them.
const saveSize = 3000

// recordCrashStates runs a workload, and returns the disk after a loss of power before each of its mutations.
func recordCrashStates(a *adapter, disk *faultfs.FS, saveCount int) (states []crashState) {
	var mutex sync.Mutex
	var synced crashState
	markSynced := func(count *int, value int) {
		mutex.Lock()
		defer mutex.Unlock()
		*count = value
	}
	disk.SetInjector(func(operation faultfs.Operation) error {
		mutex.Lock()
		defer mutex.Unlock()
		if modes := faultfs.ListCrashModes(); operation.IsMutation() {
			synced.disk = disk.CloneAfterCrash(modes[len(states)%len(modes)], uint64(len(states)))
			states = append(states, synced)
		}
		return nil
	})
	log := a.createFile("log")
	call(a, "MakeDirectory", "film/a.fcpbundle")
	for number := 1; number <= saveCount; number++ {
		content := generateContent(number, saveSize)
		unsynced := a.createFile("unsynced")
		testutil.RequireNoError(a.t, errors.Join(a.writeAt(unsynced, content[:saveSize/2], 0), a.writeAt(unsynced, content[saveSize/2:], saveSize/2)))
		call(a, "Release", unsynced)
		testutil.RequireNoError(a.t, a.writeAt(log, content, (number-1)*saveSize))
		call(a, "Sync", log)
		markSynced(&synced.syncedLog, number)
		for _, name := range []string{"cut", "a.fcpbundle/cut"} {
			temporary := a.createFile("next.tmp")
			testutil.RequireNoError(a.t, a.writeAt(temporary, content, 0))
			call(a, "Sync", temporary)
			call(a, "Release", temporary)
			call(a, "Rename", drive.RenameRequest{Source: "film/next.tmp", Destination: "film/" + name})
		}
		call(a, "Sync", uint64(0))
		markSynced(&synced.syncedSave, number)
		a.waitUntilPublished()
	}
	disk.SetInjector(func(faultfs.Operation) error { return nil })
	mutex.Lock()
	defer mutex.Unlock()
	return slices.Clone(states)
}

func TestPowerLossAtEachStepKeepsSyncedBytesAndPublishesNoPart(t *testing.T) {
	const saveCount = 2
	disk := faultfs.New()
	a := startOnDisk(t, 1, disk)
	states := recordCrashStates(a, disk, saveCount)
	saves := []string{""}
	for number := 1; number <= saveCount; number++ {
		saves = append(saves, generateContent(number, saveSize))
	}
	rand.New(rand.NewPCG(1, 0)).Shuffle(len(states), func(left, right int) { states[left], states[right] = states[right], states[left] })
	for index, state := range states[:testutil.SelectSize(30, len(states))] {
		a.restartOn(state.disk)
		a.waitUntilPublished()
		if actual := a.readFile("log"); !strings.HasPrefix(actual, strings.Join(saves[:1+state.syncedLog], "")) {
			t.Fatalf("state %d: expected %d synced records in the log, actual %d other bytes", index, state.syncedLog, len(actual))
		}
		for _, name := range []string{"cut", "a.fcpbundle/cut"} {
			if actual := slices.Index(saves, a.readFile(name)); actual < state.syncedSave {
				t.Fatalf("state %d: expected at least save %d of %s, actual %d", index, state.syncedSave, name, actual)
			}
		}
		for _, name := range []string{"cut", "unsynced"} {
			if versions, _ := a.node.Namespace().ListHistory(t.Context(), a.project, name); len(versions) > saveCount {
				t.Fatalf("state %d: expected at most %d versions of %s, actual %d", index, saveCount, name, len(versions))
			}
		}
		for _, name := range []string{"cut", "unsynced", "log"} {
			actual, err := a.node.ReadFile(a.project, name)
			if isWhole := name != "log" && slices.Contains(saves[1:], string(actual)); !isWhole && !errors.Is(err, errcode.NotFound) {
				t.Fatalf("state %d: expected a whole version of %s or none, actual %d bytes and error %v", index, name, len(actual), err)
			}
		}
	}
}

// cloneAfterClaim gets the disk as a kill leaves it between the claim that gives path versionCount versions and its record.
func (a *adapter) cloneAfterClaim(disk *faultfs.FS, path string, versionCount int) *atomic.Pointer[faultfs.FS] {
	var killed atomic.Pointer[faultfs.FS]
	disk.SetInjector(func(operation faultfs.Operation) error {
		if strings.Contains(operation.Path, "drive/journal") && operation.IsMutation() && killed.Load() == nil {
			if versions, _ := a.node.Namespace().ListHistory(a.t.Context(), a.project, path); len(versions) == versionCount {
				killed.Store(disk.CloneAfterCrash(faultfs.CrashProcess, 0))
			}
		}
		return nil
	})
	return &killed
}

func TestOpenFileKeepsItsNameThroughAKillAfterItsClaim(t *testing.T) {
	for _, name := range []string{"cut", "a.fcpbundle/cut"} {
		t.Run(name, func(t *testing.T) {
			const readerID = 100
			disk := faultfs.New()
			a := startOnDisk(t, 1, disk)
			unit, _, isMember := strings.Cut(name, "/")
			if isMember {
				call(a, "MakeDirectory", "film/"+unit)
			}
			a.saveFile(name, "original")
			a.waitUntilPublished()
			versions, err := a.node.Namespace().ListHistory(t.Context(), a.project, unit)
			testutil.RequireNoError(t, err)
			killed := a.cloneAfterClaim(disk, unit, len(versions)+1)
			writerID := a.createFile(name)
			testutil.RequireNoError(t, a.writeAt(writerID, "first", 0))
			var opened drive.OpenResult
			testutil.RequireNoError(t, a.client.Call("Drive.Open", drive.OpenRequest{Target: drive.Target{Path: "film/" + name}, HandleID: readerID}, &opened))
			call(a, "Release", writerID)
			a.waitUntilPublished()
			disk.SetInjector(func(faultfs.Operation) error { return nil })
			a.restartOn(killed.Load(), drive.Handle{ID: readerID, FileID: opened.FileID})
			a.saveFile(name, "second")
			var actual []byte
			testutil.RequireNoError(t, a.client.Call("Drive.Read", drive.ReadRequest{HandleID: readerID, Length: 100}, &actual))
			testutil.RequireEqual(t, "second", string(actual))
		})
	}
}

func TestKillAfterAClaimPublishesNoChangeAgain(t *testing.T) {
	for name, test := range map[string]struct {
		change       func(a *adapter)
		path         string
		versionCount int
	}{
		"new file": {func(a *adapter) { a.saveFile("new", "second") }, "new", 1},
		"save":     {func(a *adapter) { a.saveFile("cut", "second") }, "cut", 2},
		"move": {func(a *adapter) {
			call(a, "Rename", drive.RenameRequest{Source: "film/cut", Destination: "film/moved"})
		}, "moved", 1},
		"bundle": {func(a *adapter) {
			call(a, "MakeDirectory", "film/a.fcpbundle")
			a.saveFile("a.fcpbundle/member", "second")
		}, "a.fcpbundle", 1},
	} {
		t.Run(name, func(t *testing.T) {
			disk := faultfs.New()
			a := startOnDisk(t, 1, disk)
			a.node.PutFile(a.project, "cut", []byte("first"))
			killed := a.cloneAfterClaim(disk, test.path, test.versionCount)
			test.change(a)
			a.waitUntilPublished()
			expected, err := a.node.Namespace().ListEntries(t.Context(), a.project, "", namespace.ListOptions{})
			testutil.RequireNoError(t, err)
			disk.SetInjector(func(faultfs.Operation) error { return nil })
			a.restartOn(killed.Load())
			a.waitUntilPublished()
			actual, listErr := a.node.Namespace().ListEntries(t.Context(), a.project, "", namespace.ListOptions{})
			versions, err := a.node.Namespace().ListHistory(t.Context(), a.project, test.path)
			testutil.RequireNoError(t, errors.Join(listErr, err, a.core.CheckEmpty(a.project)))
			testutil.RequireEqual(t, expected.Entries, actual.Entries)
			testutil.RequireEqual(t, test.versionCount, len(versions))
		})
	}
}

func TestRecordedMoveIsNotAppliedAgainAtAStart(t *testing.T) {
	disk := faultfs.New()
	a := startOnDisk(t, 1, disk)
	a.node.PutFile(a.project, "first", []byte("moved"))
	a.createFile("first") // An open writer keeps its slot.
	call(a, "Rename", drive.RenameRequest{Source: "film/first", Destination: "film/second"})
	call(a, "Rename", drive.RenameRequest{Source: "film/second", Destination: "film/second~"})
	a.restartOn(disk)
	testutil.RequireEqual(t, "", a.readFile("second"))
}

func TestWriteThatDoesNotFitFailsAndEarlierOnesArePublished(t *testing.T) {
	const partSize = 256 << 10
	disk := faultfs.New()
	disk.SetCapacity(8 << 20)
	a := startOnDisk(t, 1, disk)
	handleID, expected := a.createFile("render"), ""
	for {
		part := generateContent(len(expected), partSize)
		if err := a.writeAt(handleID, part, len(expected)); err != nil {
			testutil.RequireEqual(t, drive.ErrNoSpace, drive.GetFailure(err))
			break
		}
		expected += part
	}
	call(a, "Release", handleID)
	a.node.WaitForFile(a.project, "render", []byte(expected))
	testutil.RequireEqual(t, true, len(expected) > 2<<20)
}

func TestFollowerWritesFiveTimesItsDiskThroughTheDrive(t *testing.T) {
	const diskSize, clipSize = 12 << 20, 1 << 20
	disk := faultfs.New()
	disk.SetCapacity(diskSize)
	a := startOnDisk(t, 2, disk)
	_, err := a.node.Subscribe(t.Context(), []string{"film"}, catalog.ModeFollow)
	testutil.RequireNoError(t, errors.Join(err, a.node.Retention().RecordSubscriptions(t.Context())))
	for number := range 5 * diskSize / clipSize {
		handleID := a.createFile(fmt.Sprint("clip", number))
		testutil.RequireNoError(t, a.writeAt(handleID, generateContent(number, clipSize), 0))
		call(a, "Release", handleID)
	}
	for number := range 5 * diskSize / clipSize {
		testutil.RequireEqual(t, true, a.readFile(fmt.Sprint("clip", number)) == generateContent(number, clipSize))
	}
}

func TestBundleThatExceedsTheDiskIsNotFetchedForAChange(t *testing.T) {
	const diskSize, memberSize = 8 << 20, 1 << 20
	disk := faultfs.New()
	disk.SetCapacity(diskSize)
	a := startOnDisk(t, 2, disk)
	_, err := a.node.Subscribe(t.Context(), []string{"film"}, catalog.ModeFollow)
	testutil.RequireNoError(t, errors.Join(err, a.node.Retention().RecordSubscriptions(t.Context())))
	keeper := &adapter{t: t, node: a.firstNode, project: a.project}
	keeper.attach()
	defer keeper.core.Close()
	call(keeper, "MakeDirectory", "film/cut.fcpbundle")
	for number := range diskSize/memberSize + 1 {
		testutil.RequireNoError(t, keeper.writeAt(keeper.createFile(fmt.Sprint("cut.fcpbundle/", number)), generateContent(number, memberSize), 0))
	}
	for handleID := range keeper.handleCount {
		call(keeper, "Release", handleID+1)
	}
	testutil.WaitUntil(t, func() error {
		_, err := a.node.Namespace().GetEntry(t.Context(), a.project, "cut.fcpbundle")
		return err
	})
	err = a.client.Call("Drive.Open", drive.OpenRequest{Target: drive.Target{Path: "film/cut.fcpbundle/new"}, HandleID: 100, IsWriter: true, Creates: true}, nil)
	testutil.RequireEqual(t, drive.ErrNoSpace, drive.GetFailure(err))
	err = a.client.Call("Drive.MakeDirectory", "film/cut.fcpbundle/event", nil)
	testutil.RequireEqual(t, drive.ErrNoSpace, drive.GetFailure(err))
	call(a, "Release", a.createFile("cut.fcpbundle/.lock"))
	testutil.RequireEqual(t, true, a.node.Store().Stats().StoredBytes < memberSize)
}

func TestFileIsAwaitedFromTheStartOfItsRelease(t *testing.T) {
	a := startOnDisk(t, 1, faultfs.New())
	handleID, part := a.createFile("render"), generateContent(1, drive.MaxIOSize)
	for index := range 32 {
		testutil.RequireNoError(t, a.writeAt(handleID, part, index*len(part)))
	}
	release := a.client.Go("Drive.Release", handleID, nil, nil)
	for a.writeAt(handleID, "", 0) == nil {
		continue // The write fails once the release has started.
	}
	a.waitUntilPublished()
	_, err := a.node.Namespace().GetEntry(t.Context(), a.project, "render")
	testutil.RequireNoError(t, errors.Join(err, (<-release.Done).Error))
}
