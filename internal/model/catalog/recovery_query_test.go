package catalog

import (
	"slices"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func (m *testMesh) readClaim(ref blob.Ref) (*claim.Claim, error) {
	return m.claims[slices.IndexFunc(m.claims, func(signed *claim.Claim) bool { return signed.Ref == ref })], nil
}

func TestRecoveryQueryNeedsTheKeyAndTransfersOnlyEarlierClaims(t *testing.T) {
	m := newTestMesh(t, testChunkSize)
	desktop, server := m.admitDevice(m.founder, "desktop", "ann", false), m.admitDevice(m.founder, "server", "carol", true)
	requester := m.newSyncedCatalog(desktop)
	bob := m.admitDevice(m.founder, "bob", "bob", false)
	earlier, byOtherAuthor := m.revokeDevice(m.founder, bob), m.revokeDevice(server, bob)
	options := RecoveryOptions{Device: m.founder.Device, Since: m.getTime()}
	later := m.revokeDevice(m.founder, desktop)
	responder := m.newSyncedCatalog(server)

	query, err := requester.BuildRecoveryQuery(m.recovery.key, options)
	testutil.RequireNoError(t, err)
	answer, err := responder.AnswerRecoveryQuery(desktop.Device, query, m.readClaim)
	testutil.RequireNoError(t, err)
	claims, err := requester.VerifyRecoveryAnswer(options, answer)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, 2, len(claims))
	testutil.RequireEqual(t, []blob.Ref{earlier, bob.ref}, []blob.Ref{claims[0].Ref, claims[1].Ref})

	_, err = responder.AnswerRecoveryQuery(bob.Device, query, m.readClaim)
	testutil.RequireErrorIs(t, errcode.Unauthorized, err)
	unauthorized, err := requester.BuildRecoveryQuery(desktop.key, options)
	testutil.RequireNoError(t, err)
	for _, invalid := range [][]byte{nil, query[:len(query)-1], unauthorized} {
		_, err = responder.AnswerRecoveryQuery(desktop.Device, invalid, m.readClaim)
		testutil.RequireErrorIs(t, errcode.Unauthorized, err)
	}
	for _, ref := range []blob.Ref{byOtherAuthor, later} {
		signed, _ := m.readClaim(ref)
		_, err = requester.VerifyRecoveryAnswer(options, appendClaims(nil, [][]byte{signed.Data}))
		testutil.RequireErrorIs(t, errcode.Invalid, err)
	}
}
