package namespace

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestBatchSupersedesOnlyWhatItsStartListed(t *testing.T) {
	p := newPeer(t, 1, 100)
	p.putFiles(fileMap{"edited": "base", "unchanged": "base"})
	testutil.RequireNoError(t, getError(p.runBatch(p.ctx, p.project, BatchOptions{ConfirmUnchanged: true}, func(batch *Batch) error {
		addFiles := func(files fileMap) {
			for path, data := range files {
				testutil.RequireNoError(t, batch.AddFile(p.ctx, path, strings.NewReader(data), PutOptions{ModTime: time.Unix(0, 100)}))
			}
		}
		addFiles(fileMap{"repeated": "first"})
		testutil.RequireNoError(t, getError(batch.Commit(p.ctx)))
		p.putFiles(fileMap{"edited": "other", "unchanged": "other", "added": "other"})
		addFiles(fileMap{"edited": "own", "unchanged": "base", "added": "own", "repeated": "second"})
		return nil
	})))
	p.expectFiles(fileMap{
		"edited": "own", getConflictName("edited", "other"): "other", "added": "own", getConflictName("added", "other"): "other",
		"unchanged": "other", "repeated": "second",
	})
}

// interceptingSyncer calls interleave when a transfer, having checked its destination in project, starts to copy.
type interceptingSyncer struct {
	Syncer
	project    claim.ProjectID
	callCount  int
	interleave func()
}

func (s *interceptingSyncer) WaitUntilReady(_ context.Context, project claim.ProjectID) error {
	if project == s.project {
		if s.callCount++; s.callCount == 2 {
			s.interleave()
		}
	}
	return nil
}

func TestTransferChecksItsDestinationWhenItCommits(t *testing.T) {
	for _, test := range []struct {
		suffix      string
		isExclusive bool
		expectedErr error
		expected    fileMap
	}{
		{"/clip", true, errcode.Conflict, fileMap{"day/clip": "b"}},
		{"", false, errcode.Conflict, fileMap{"day/clip": "b"}},
		{"/clip", false, nil, fileMap{"day/clip": "a", getConflictName("day/clip", "b"): "b"}},
	} {
		p, archive := newPeer(t, 1, 100), claim.ProjectID{2}
		p.putFiles(fileMap{"a/clip": "a", "b/clip": "b"})
		transfer := func(source string) error {
			return getError(p.Move(p.ctx, p.project, source+test.suffix, archive, "day"+test.suffix, MoveOptions{IsExclusive: test.isExclusive}))
		}
		p.options.Syncer = &interceptingSyncer{Syncer: p, project: archive, interleave: func() { testutil.RequireNoError(t, transfer("b")) }}
		testutil.RequireErrorIs(t, test.expectedErr, transfer("a"))
		testutil.RequireEqual(t, test.expectedErr != nil, p.listFiles()["a/clip"] == "a")
		p.project = archive
		p.expectFiles(test.expected)
	}
}

func TestLockOfAConflictCopyOverlapsItsRealName(t *testing.T) {
	for _, suffix := range []string{"", "/" + metadataLockName} {
		conflictCopy := newSubtreeLock([]string{getConflictName("d/cut.xml", "copy") + suffix})
		testutil.RequireEqual(t, true, conflictCopy.overlapsLock(newSubtreeLock([]string{"d/cut.xml"})))
		testutil.RequireEqual(t, false, conflictCopy.overlapsLock(newSubtreeLock([]string{"d/other.xml"})))
	}
}
