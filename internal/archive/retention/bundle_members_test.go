package retention

import (
	"bytes"
	"crypto/ed25519"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/model/bundle"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/store"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestReclaimKeepsMembersOfABundleWhoseNodesHaveNotArrived(t *testing.T) {
	f := newFixture(t, 4096)
	data := testutil.GenerateBytes(1, 100_000)
	writer := f.NewWriter(f.Project)
	member, err := writer.WriteFile(t.Context(), bytes.NewReader(data))
	testutil.RequireNoError(t, err)
	value, err := bundle.WriteBundle(t.Context(), writer, bundle.Manifest{{Path: "clip", Content: claim.Content{Root: member}}})
	testutil.RequireNoError(t, err)
	writer.Close()

	// The store has the manifest and the member, but not the root node that the claim references.
	value.Root.Ref = blob.ComputeRef([]byte("absent node"))
	operation := claim.Operation{Permanode: blob.Ref{1}, Key: claim.KeyContent, Value: value.Encode()}
	signed, err := claim.Sign(claim.Body{Project: f.Project, Nonce: claim.NewNonce(), Operations: []claim.Operation{operation}}, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
	testutil.RequireNoError(t, err)
	f.WriteRecords(store.Record{Kind: store.KindClaim, Ref: signed.Ref, Data: signed.Data})
	unclaimed, records := f.BuildTree(testutil.GenerateBytes(2, 100_000))
	f.WriteRecords(records...)

	f.reclaimSpace()
	for root, expected := range map[tree.Root]bool{member: true, value.Bundle.Manifest: true, unclaimed: false} {
		f.ExpectComplete(f.Project, root, expected)
	}
}
