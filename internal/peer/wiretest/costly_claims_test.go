package wiretest_test

import (
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/network/transport"
	"github.com/permanode-mesh/pmesh/internal/peer/peertest"
	"github.com/permanode-mesh/pmesh/internal/peer/wiretest"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// maxAllocatedBytes bounds all that one peer allocates for one input, garbage included.
const maxAllocatedBytes = 256 << 20

// expectBoundedAllocation measures the whole process, so its callers are not parallel tests.
func expectBoundedAllocation(t *testing.T, subject string, peerCount uint64, run func()) {
	t.Helper()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	start := time.Now()
	run()
	runtime.ReadMemStats(&after)
	actual := (after.TotalAlloc - before.TotalAlloc) / peerCount
	if t.Logf("%s: %s, %d MiB", subject, time.Since(start), actual>>20); actual > maxAllocatedBytes {
		t.Fatalf("%s: expected at most %d bytes, actual %d", subject, maxAllocatedBytes, actual)
	}
}

// pushBodies sends version 1 claims, which no limit refuses, and waits until both peers have them and an edit.
func pushBodies(t *testing.T, member *wiretest.Member, bodies ...claim.Body) {
	t.Helper()
	for index := range bodies {
		bodies[index].Project, bodies[index].IsVersion1 = member.Project, true
	}
	claims, err := claim.SignBodies(member.Key, bodies...)
	testutil.RequireNoError(t, err)
	link := member.Connect(t)
	expectBoundedAllocation(t, "delivery", 2, func() {
		for _, signed := range claims {
			link.Send(transport.ClassControl, wiretest.EncodePush(signed.Data))
		}
		member.Neighbor.PutFile(member.Project, "edit", []byte("edit"))
		member.Target.WaitForFile(member.Project, "edit", []byte("edit"))
		for _, signed := range claims {
			testutil.WaitUntil(t, func() error {
				for _, node := range []*peertest.Node{member.Target, member.Neighbor} {
					if _, isStored, err := node.Store().Stat(signed.Ref); !isStored {
						return errors.Join(err, fmt.Errorf("claim %s has not arrived", signed.Ref))
					}
				}
				return nil
			})
		}
	})
	member.RequireReplication()
}

func listPaths(t *testing.T, member *wiretest.Member, query namespace.Query) (paths []string) {
	t.Helper()
	expectBoundedAllocation(t, "find", 1, func() {
		testutil.RequireNoError(t, member.Target.Namespace().Find(t.Context(), member.Project, query, func(entry namespace.Entry) error {
			paths = append(paths, entry.Path)
			return nil
		}))
	})
	return paths
}

func TestClaimWithVeryManySupersededRefsHasBoundedCost(t *testing.T) {
	for name, shape := range map[string]struct{ operationCount, refCount, keySize int }{
		"short keys": {7000, 126, 4}, "long keys": {2500, 126, 256}, "many registers": {100_000, 1, 4},
	} {
		t.Run(name, func(t *testing.T) {
			refs := make([]blob.Ref, shape.refCount)
			for index := range refs {
				refs[index] = blob.Ref{1, byte(index)}
			}
			var body claim.Body
			for index := range shape.operationCount {
				key := claim.Key(fmt.Sprintf("%s%0*s", claim.KeyPrefixTag, shape.keySize, strconv.FormatInt(int64(index), 36)))
				body.Operations = append(body.Operations, claim.Operation{Permanode: blob.Ref{2}, Key: key, Value: []byte{}, Supersedes: refs})
			}
			pushBodies(t, wiretest.NewMember(t), body)
		})
	}
}

func TestDeeplyNestedDirectoriesHaveBoundedCost(t *testing.T) {
	const chainCount, chainLength = 64, 120
	member := wiretest.NewMember(t)
	var creations, moves []claim.Body
	var previousBottom blob.Ref
	for chain := range chainCount {
		var creation claim.Body
		var parent blob.Ref
		for level := range chainLength {
			permanode, name := blob.Ref{byte(chain), byte(level), 1}, strings.Repeat("n", 100)
			creation.Operations = append(creation.Operations,
				claim.Operation{Permanode: permanode, Key: claim.KeyLocation, Value: claim.Location{Parent: parent, Name: name}.Encode()},
				claim.Operation{Permanode: permanode, Key: claim.KeyDirectory, Value: []byte{}})
			parent = permanode
		}
		move := claim.Operation{Permanode: blob.Ref{byte(chain), 0, 1}, Key: claim.KeyLocation, Value: claim.Location{Parent: previousBottom, Name: "nested"}.Encode()}
		creations, moves = append(creations, creation), append(moves, claim.Body{Timestamp: 1, Operations: []claim.Operation{move}})
		previousBottom = parent
	}
	// The other entries make find use its index instead of a walk.
	pushBodies(t, member, slices.Concat(creations, moves, []claim.Body{buildFiles(member, 1100, func(index int) (string, tree.Root) { return strconv.Itoa(index), tree.GetEmptyRoot() })})...)
	for _, query := range []namespace.Query{{Path: "nested"}, {Name: "nn"}, {Name: "n*n", Type: "directory"}} {
		if actual := len(listPaths(t, member, query)); actual < namespace.MaxPathComponents-3 || actual > namespace.MaxPathComponents {
			t.Fatalf("query %+v: expected the directories down to the limit, actual %d", query, actual)
		}
	}
	expectBoundedAllocation(t, "conflicts", 1, func() {
		depthCount := 0
		testutil.RequireNoError(t, member.Target.Namespace().ListConflicts(t.Context(), member.Project, func(conflict namespace.Conflict) error {
			if conflict.Kind == "depth" {
				depthCount++
			}
			return nil
		}))
		testutil.RequireEqual(t, 1, depthCount)
	})
}

// buildFiles returns one claim of files in the root.
func buildFiles(member *wiretest.Member, fileCount int, describeFile func(index int) (string, tree.Root)) (body claim.Body) {
	for index := range fileCount {
		name, root := describeFile(index)
		file := wiretest.BuildFileBody(member.Project, name, root)
		body.Permanodes, body.Operations = append(body.Permanodes, file.Permanodes...), append(body.Operations, file.Operations...)
	}
	return body
}

func TestVersionsWithOneRefPrefixHaveBoundedCost(t *testing.T) {
	const versionCount = 5000
	member := wiretest.NewMember(t)
	pushBodies(t, member, buildFiles(member, versionCount, func(index int) (string, tree.Root) {
		return "contested", tree.Root{Ref: blob.Ref{7}, Size: int64(1 + index)}
	}))
	paths := listPaths(t, member, namespace.Query{Name: "contested"})
	testutil.RequireEqual(t, versionCount, len(slices.Compact(slices.Sorted(slices.Values(paths)))))
	expectBoundedAllocation(t, "list and delete", 1, func() {
		_, listErr := member.Target.Namespace().ListEntries(t.Context(), member.Project, "", namespace.ListOptions{Limit: 2 * versionCount})
		_, deleteErr := member.Target.Namespace().Delete(t.Context(), member.Project, paths[versionCount-1], namespace.DeleteOptions{})
		testutil.RequireNoError(t, errors.Join(listErr, deleteErr))
	})
}

func TestEveryReceivedNameCanBeReadAndRemoved(t *testing.T) {
	member := wiretest.NewMember(t)
	var bodies []claim.Body
	for _, name := range []string{"odd e\u0301", "odd \xff", "odd " + strings.Repeat("é", 450_000)} {
		bodies = append(bodies, wiretest.BuildFileBody(member.Project, name, tree.GetEmptyRoot()))
	}
	pushBodies(t, member, bodies...)
	paths := listPaths(t, member, namespace.Query{Name: "odd"})
	testutil.RequireEqual(t, len(bodies), len(paths))
	for _, path := range paths {
		const maxLocalNameSize = 255
		testutil.RequireEqual(t, true, len(path) <= maxLocalNameSize)
		_, readErr := member.Target.ReadFile(member.Project, path)
		_, deleteErr := member.Target.Namespace().Delete(t.Context(), member.Project, path, namespace.DeleteOptions{})
		testutil.RequireNoError(t, errors.Join(readErr, deleteErr))
	}
}
