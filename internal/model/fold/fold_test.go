package fold

import (
	"bytes"
	"errors"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold/foldtest"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func (f *fixture) expectPath(project claim.ProjectID, permanode blob.Ref, expected string) {
	f.t.Helper()
	actual, isListed, err := f.GetPath(project, permanode)
	if err != nil || actual != expected || isListed != (expected != "") {
		f.t.Fatalf("expected path %q, actual %q, isListed %t, error %v", expected, actual, isListed, err)
	}
}

func TestInvalidUnknownAndRepeatedOperationsAreIgnored(t *testing.T) {
	f, file := newMemoryFixture(t), blob.Ref{1}
	created := newClaim(1, append(newFileOperations(file, claim.Location{Name: "first"}, 1), newFileOperations(file, claim.Location{Name: "second"}, 2)...)...)
	f.commitClaims(created)
	for index, operation := range []claim.Operation{
		{Permanode: file, Key: claim.KeyLocation, Value: claim.Location{Name: ".."}.Encode()},
		{Permanode: file, Key: claim.KeyLocation, Value: claim.Location{Name: "a/b"}.Encode()},
		{Permanode: file, Key: claim.KeyLocation, Value: claim.Location{Name: "a\x00"}.Encode()},
		{Permanode: file, Key: claim.KeyLocation, Value: []byte{}},
		{Permanode: file, Key: claim.KeyContent, Value: []byte("short")},
		{Permanode: file, Key: "unknown", Value: []byte{}},
		{Permanode: file, Key: claim.KeyPrefixTag, Value: []byte{}},
		{Permanode: file, Key: claim.KeyPrefixTag + claim.Key(strings.Repeat("x", MaxTagSize+1)), Value: []byte{}},
		{Permanode: file, Key: claim.KeyPrefixAttribute + "note", Value: make([]byte, MaxAttributeSize+1)},
		{Key: claim.KeyContent, Value: encodeContent(1)},
	} {
		operation.Supersedes = []blob.Ref{created.Ref}
		f.commitClaims(newClaim(2+index, operation))
	}
	f.readView(func(view *View) {
		groups := slices.Collect(view.ScanChildren([]blob.Ref{{}}, Listed|Deleted, ""))
		if len(groups) != 1 || groups[0][0].Name != "first" || groups[0][0].HasMetadata() || !bytes.Equal(groups[0][0].Primary.Value, encodeContent(1)) {
			t.Fatalf("expected only the first operations to count, actual %v", groups)
		}
	})
}

func TestDiscardedBatchHasNoEffect(t *testing.T) {
	f, file := newMemoryFixture(t), blob.Ref{1}
	created := newClaim(1, newFileOperations(file, claim.Location{Name: "a"}, 1)...)
	moved := newClaim(2, newFileOperations(file, claim.Location{Name: "b"}, 1)...)
	f.commitClaims(created)
	batch := f.db.NewIndexedBatch()
	_, finish, err := f.Apply(batch, []*claim.Claim{moved})
	testutil.RequireNoError(t, errors.Join(err, batch.Close()))
	finish(errors.New("commit failed"))
	f.expectPath(created.Project, file, "a")
	f.commitClaims(moved)
	f.expectPath(created.Project, file, "b")
	f.readView(func(view *View) {
		if actual := view.LookUpChildren([]blob.Ref{{}}, Listed, "b"); len(actual) != 1 {
			t.Fatalf("expected one child row, actual %v", actual)
		}
	})
}

func TestProjectsAreIndependent(t *testing.T) {
	f, nonce := newMemoryFixture(t), claim.Nonce{7}
	file := claim.ComputePermanodeRef(nonce)
	first := newClaim(1, newFileOperations(file, claim.Location{Name: "first"}, 1)...)
	second := newClaim(2, newFileOperations(file, claim.Location{Name: "second"}, 2)...)
	second.Project, second.Permanodes = claim.ProjectID{0xff, 0xff}, []claim.Nonce{nonce}
	f.commitClaims(first, second)
	f.expectPath(second.Project, file, "second")
	for _, project := range []claim.ProjectID{first.Project, second.Project} {
		if actual, err := f.IsCurrent(project, file, first.ListReferences()[0].Root); err != nil || actual != (project == first.Project) {
			t.Fatalf("IsCurrent in project %s: actual %t, error %v", project, actual, err)
		}
	}
	anchor, err := f.GetAnchor(file)
	testutil.RequireNoError(t, err)
	expectSlice(t, "anchor", claim.EncodePermanode(nonce), anchor)

	f.expectPath(first.Project, file, "first")
	if _, err := f.GetAnchor(claim.ComputePermanodeRef(claim.Nonce{8})); !errors.Is(err, errcode.NotFound) {
		t.Fatalf("expected %v, actual %v", errcode.NotFound, err)
	}
}

func TestSearchSpansBlocksAndSkipsStaleRows(t *testing.T) {
	f, random := newMemoryFixture(t), rand.New(rand.NewPCG(1, 0))
	claims := shuffleClaims(random, generateHotDirectory(8*searchBlockRowCount, 3, 30))
	delivered := map[blob.Ref]*claim.Claim{}
	for _, c := range claims {
		delivered[c.Ref] = c
	}
	for len(claims) > 0 {
		count := min(len(claims), 1<<random.IntN(10))
		f.commitClaims(claims[:count]...)
		claims = claims[count:]
	}
	expected := foldtest.FoldClaims(delivered).ResolveLocations()
	maps.DeleteFunc(expected, func(_ blob.Ref, location claim.Location) bool { return !strings.Contains(location.Name, "7") })
	f.readView(func(view *View) {
		actual := slices.Collect(view.Search(SearchBounds{NamePart: []byte("7")}, func(row *SearchRow) bool { return bytes.Contains(row.LowerName, []byte("7")) }))
		expectRefs(t, "matches", maps.Keys(expected), slices.Values(actual))
	})
}

func TestFormatConflictName(t *testing.T) {
	for name, expected := range map[string]string{
		"cut.mov": "cut#.mov", "a.tar.gz": "a.tar#.gz", "notes": "notes#", ".profile": ".profile#", "..a.b": "..a#.b", "end.": "end#.", "...": "...#",
	} {
		if actual := FormatConflictName(name, blob.Ref{0xab}); actual != strings.ReplaceAll(expected, "#", ".conflict-ab0000000000") {
			t.Errorf("name %q: expected the form %q, actual %q", name, expected, actual)
		}
	}
}

func FuzzParseConflictName(f *testing.F) {
	for _, name := range []string{"a", "a.b", ".a", "...", "a.", "a.conflict-0123456789ab", "a.conflict-0123456789ab.b"} {
		f.Add(name)
	}
	f.Fuzz(func(t *testing.T, expected string) {
		derived := FormatConflictName(expected, blob.Ref{1})
		if actual, isDerived := ParseConflictName(derived); !strings.Contains(expected, "/") && (!isDerived || actual != expected) {
			t.Fatalf("source of %q: expected %q, actual %q", derived, expected, actual)
		}
	})
}

func FuzzDecodeRows(f *testing.F) {
	head := Head{Claim: blob.Ref{1}, Value: claim.Location{Name: "a"}.Encode()}
	n := &node{location: register{inline: []Head{head}}, content: register{inline: []Head{{Value: encodeContent(1)}}}}
	for _, seed := range [][]byte{appendNode(nil, n), appendRegister(nil, &n.location), appendHead(make([]byte, 33), &head), appendSearchRow(nil, n, "a")} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		new(reader).decodeChild("a", encoded)
		new(reader).decodeRegister(encoded)
		new(reader).decodeOrderedClaim(encoded)
		readSearchRow(codec.NewDecoder(encoded), &SearchRow{})
		var expected, actual node
		if decodeNode(&expected, encoded) != nil {
			return
		}
		testutil.RequireNoError(t, decodeNode(&actual, appendNode(nil, &expected)))
		if !reflect.DeepEqual(expected, actual) || expected.computeRowState() != actual.computeRowState() {
			t.Fatalf("expected %v, actual %v", expected, actual)
		}
	})
}
