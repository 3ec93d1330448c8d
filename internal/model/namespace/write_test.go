package namespace

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/iotest"

	"golang.org/x/sync/errgroup"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/model/fold/foldtest"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestStaleBaseKeepsTheEditThatArrivedMeanwhile(t *testing.T) {
	a := newPeer(t, 'a', 10)
	first := a.putText("x", "v0")
	a.putText("x", "remote")
	testutil.RequireErrorIs(t, nil, getError(a.Delete(a.ctx, a.project, "x", DeleteOptions{Base: Base{Claim: first.Claim}})))
	a.expectFiles(fileMap{"x": "remote"})
	testutil.RequireEqual(t, a.putWithBase("x", "local", Base{Claim: first.Claim}), a.requireEntry("x"))
	a.expectFiles(fileMap{"x": "local", getConflictName("x", "remote"): "remote"})
	testutil.RequireErrorIs(t, errcode.Conflict, getError(a.tryPut("x", "lost", Base{Claim: blob.Ref{1}})))
}

func TestBaseOfMovedFile(t *testing.T) {
	a := newPeer(t, 'a', 10)
	base := getEntryBase(a.putText("x", "v0"))
	a.movePath("x", "day/y")
	testutil.RequireErrorIs(t, errcode.NotFound, getError(a.Delete(a.ctx, a.project, "x", DeleteOptions{Base: base})))
	testutil.RequireEqual(t, a.putWithBase("x", "v1", base), a.requireEntry("day/y"))
	a.expectFiles(fileMap{"day/y": "v1"})
}

type readerFunc func([]byte) (int, error)

func (read readerFunc) Read(buffer []byte) (int, error) { return read(buffer) }

func TestDefaultBaseIsListedAtTheStartOfTheRequest(t *testing.T) {
	a := newPeer(t, 'a', 10)
	a.putText("x", "v0")
	source := io.MultiReader(strings.NewReader("slow"), readerFunc(func([]byte) (int, error) {
		a.putText("x", "meanwhile")
		return 0, io.EOF
	}))
	testutil.RequireErrorIs(t, nil, getError(a.PutFile(a.ctx, a.project, "x", source, PutOptions{})))
	a.expectFiles(fileMap{"x": "slow", getConflictName("x", "meanwhile"): "meanwhile"})
}

func TestRefusedRequestsWriteNothing(t *testing.T) {
	a := newPeer(t, 'a', 10)
	a.putFiles(fileMap{"day/x": "v0", "other/y": "v1"})
	put := func(path string) error {
		return getError(a.PutFile(a.ctx, a.project, path, iotest.ErrReader(io.ErrUnexpectedEOF), PutOptions{}))
	}
	remove := func(path string) error { return getError(a.Delete(a.ctx, a.project, path, DeleteOptions{})) }
	update := func(update MetadataUpdate) error { return getError(a.UpdateMetadata(a.ctx, a.project, "day", update)) }
	list := func(options ListOptions) error { return getError(a.ListEntries(a.ctx, a.project, "day", options)) }
	longName := strings.Repeat("n", MaxNameSize+1)
	for expected, actualErrors := range map[error][]error{
		io.ErrUnexpectedEOF: {put("day/x"), put(longName[1:]), put(strings.Repeat("d/", MaxPathComponents))},
		errcode.Invalid: {
			put("a/../b"), put("./a"), put("a\x00"), put("\xff"), remove("/"), a.tryMove("day", "day/inner"), a.tryMove("", "x"),
			update(MetadataUpdate{AddTags: []string{" "}}), update(MetadataUpdate{AddTags: []string{"a"}, RemoveTags: []string{"a"}}),
			list(ListOptions{Cursor: "?"}), list(ListOptions{Limit: -1}), a.Find(a.ctx, a.project, Query{Type: "socket"}, nil),
		},
		errcode.TooLarge: {
			put(longName), put(longName + "/x"), put(strings.Repeat("d/", MaxPathComponents+1)), a.tryMove("day", longName),
			update(MetadataUpdate{AddTags: []string{strings.Repeat("t", fold.MaxTagSize+1)}}),
			update(MetadataUpdate{Attributes: map[string]*string{"note": new(strings.Repeat("v", fold.MaxAttributeSize+1))}}),
		},
		errcode.Conflict: {
			put(""), put("day"), put("day/x/y"), remove("day"), a.tryMove("day", "other"), a.tryMove("day/x", "other"),
			a.tryMove("day", "other/y"), getError(a.CreateDirectory(a.ctx, a.project, "day/x")),
		},
		errcode.NotFound: {remove("absent"), remove("day/x/y"), a.tryMove("absent", "x"), getError(a.ListHistory(a.ctx, a.project, "absent"))},
	} {
		for index, actual := range actualErrors {
			if !errors.Is(actual, expected) {
				t.Errorf("request %d: expected %v, actual %v", index, expected, actual)
			}
		}
	}
	testutil.RequireEqual(t, 2, len(a.claims))
}

func TestNamesAreNormalized(t *testing.T) {
	a := newPeer(t, 'a', 10)
	a.putText("/Cafe\u0301//x/", "v0")
	a.putText("Caf\u00e9/x", "v1")
	a.addTags("", "e\u0301", " \u00e9\r\n")
	a.expectFiles(fileMap{"Caf\u00e9/x": "v1"})
	testutil.RequireEqual(t, []string{"\u00e9"}, a.requireEntry("").Tags)
}

func (t *lockTable) acquireLock(ctx context.Context, project claim.ProjectID, paths []string) (*subtreeLock, error) {
	lock := t.enqueueLock(project, paths, nil)
	return lock, t.waitForLock(ctx, project, lock)
}

// Each commit but the first waits for all the others, so the test ends only if they run concurrently.
func TestConcurrentPutsCreateOneParentAndCommitTogether(t *testing.T) {
	const putCount = 32
	a := newPeer(t, 'a', 10)
	var commitCount atomic.Int32
	allCommitting := make(chan struct{})
	a.beforeCommit = func() {
		switch commitCount.Add(1) {
		case 1: // This put creates the parent while the others wait.
		case putCount:
			close(allCommitting)
		default:
			<-allCommitting
		}
	}
	// All puts queue behind this lock, so each finds the parent absent.
	startLock := a.locks.enqueueLock(a.project, []string{"new/day"}, nil)
	var group errgroup.Group
	for index := range putCount {
		group.Go(func() error { return getError(a.tryPut(fmt.Sprint("new/day/", index), "v0", Base{})) })
	}
	testutil.WaitUntil(t, func() error {
		a.locks.mutex.Lock()
		defer a.locks.mutex.Unlock()
		if actual := len(a.locks.locks[a.project]); actual != putCount+1 {
			return fmt.Errorf("expected %d locks, actual %d", putCount+1, actual)
		}
		return nil
	})
	a.locks.releaseLock(a.project, startLock)
	testutil.RequireErrorIs(t, nil, group.Wait())
	testutil.RequireEqual(t, putCount+2, len(foldtest.FoldClaims(a.claims)))
	testutil.RequireEqual(t, 0, len(a.locks.locks))
}

func TestCancelledWaiterDoesNotReleaseLaterOnes(t *testing.T) {
	var table lockTable
	held, err := table.acquireLock(t.Context(), claim.ProjectID{}, []string{"day"})
	testutil.RequireErrorIs(t, nil, err)
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	for path, expected := range map[string]error{"": context.Canceled, "day/x": context.Canceled, "day2": nil} {
		testutil.RequireErrorIs(t, expected, getError(table.acquireLock(cancelled, claim.ProjectID{}, []string{path})))
	}
	table.releaseLock(claim.ProjectID{}, held)
	testutil.RequireErrorIs(t, nil, getError(table.acquireLock(cancelled, claim.ProjectID{}, []string{"day/x"})))
}

func TestMoveAcrossProjects(t *testing.T) {
	a, b := newPair(t, fileMap{"day/x": "v0", "day/inner/y": "v1"})
	a.addTags("day/x", "select")
	a.addTags("day", "shoot")
	a.receiveClaims(b.claims[b.putText("day/z", "v2").Claim])
	destination := claim.ProjectID{2}
	claimCount := len(a.claims)
	testutil.RequireErrorIs(t, errcode.Incomplete, getError(a.Move(a.ctx, a.project, "day", destination, "archive/day", MoveOptions{})))
	testutil.RequireEqual(t, claimCount, len(a.claims))

	a.isFollower, a.fetchSource = true, b
	a.beforeCommit = func() {
		a.beforeCommit = nil
		a.putText("day/inner/y", "edited meanwhile")
	}
	testutil.RequireErrorIs(t, nil, getError(a.Move(a.ctx, a.project, "day", destination, "archive/day", MoveOptions{})))
	a.expectFiles(fileMap{"day/inner/y": "edited meanwhile"})
	a.project = destination
	a.expectFiles(fileMap{"archive/day/x": "v0", "archive/day/inner/y": "v1", "archive/day/z": "v2"})
	testutil.RequireEqual(t, []string{"select"}, a.requireEntry("archive/day/x").Tags)
	testutil.RequireEqual(t, []string{"shoot"}, a.requireEntry("archive/day").Tags)
}

func TestRegisterWithMoreHeadsThanOneOperationHolds(t *testing.T) {
	a := newPeer(t, 'a', 10)
	body := claim.Body{Project: a.project, Operations: []claim.Operation{{Key: claim.KeyPrefixTag + "select", Value: []byte{}}}}
	testutil.RequireErrorIs(t, nil, getError(a.replica.CommitLocal(a.ctx, slices.Repeat([]claim.Body{body}, maxSupersededCount+1)...)))
	a.changeMetadata("", MetadataUpdate{RemoveTags: []string{"select"}})
	testutil.RequireEqual(t, 2, len(a.claims))
	testutil.RequireEqual(t, nil, a.requireEntry("").Tags)
}
