package wiretest_test

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/transport"
	"github.com/permanode-mesh/pmesh/internal/peer/wiretest"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestMalformedMessagesCloseOnlyTheirLink(t *testing.T) {
	t.Parallel()
	member := wiretest.NewMember(t)
	forged, valid := member.SignFile("forged", tree.GetEmptyRoot()).Data, member.SignFile("valid", tree.GetEmptyRoot()).Data
	forged[len(forged)-40] ^= 1
	largeKey := wiretest.EncodeTreeKey(member.Project, tree.Root{Size: 1 << 30})
	messages := map[string][]byte{
		"empty":                    {},
		"unknown claim message":    {0x0f},
		"unknown content message":  {0x1f, 0},
		"bad signature":            wiretest.EncodePush(forged),
		"truncated claim":          wiretest.EncodePush(valid[:len(valid)-1]),
		"oversized claim":          wiretest.EncodePush(slices.Concat(valid, make([]byte, claim.MaxSize))),
		"too many claims":          append([]byte{wiretest.TypeClaims, 1}, bytes.Repeat(wiretest.EncodePush(valid)[2:], 4097)...),
		"oversized announcement":   wiretest.EncodeWithProject(wiretest.TypeAnnounce, member.Project, make([]byte, 400_000*claim.RankSize)...),
		"oversized claim request":  wiretest.EncodeWithProject(wiretest.TypeRequestClaims, member.Project, make([]byte, 4097*blob.RefSize)...),
		"oversized exchange":       wiretest.EncodeWithID(wiretest.TypeExchangeStart, 3, member.Project[:], make([]byte, 1<<20)),
		"malformed exchange":       wiretest.EncodeWithID(wiretest.TypeExchangeStart, 3, member.Project[:], []byte{0, 1, 0xff}),
		"exchange with a wrong id": wiretest.EncodeWithID(wiretest.TypeExchangeStart, 2, member.Project[:], []byte{0, 1}),
		"request of a large tree":  wiretest.EncodeWithID(wiretest.TypeRequestTree, 1, largeKey, []byte{0, 0, 0}),
		"request of 1 TiB":         wiretest.EncodeWithID(wiretest.TypeRequestBlobs, 1, member.Project[:], binary.AppendUvarint([]byte{0, 0, 0, 0, 0}, 1<<40), []byte{1}, make([]byte, blob.RefSize)),
		"request of 2^40 blobs":    wiretest.EncodeWithID(wiretest.TypeRequestBlobs, 1, member.Project[:], binary.AppendUvarint([]byte{0, 0, 0, 0, 0, 0}, 1<<40)),
		"block beyond its body":    slices.Concat([]byte{wiretest.TypePush}, largeKey, []byte{4, 1, 0, 0, 0}, []byte("text")),
		"offer of part 2^40":       wiretest.EncodeWithID(wiretest.TypeOffer, 1, binary.AppendUvarint([]byte{0}, 1<<40)),
		"reply without a request":  wiretest.EncodeWithID(wiretest.TypeReply, 1<<40, wiretest.EncodeBlobs([]byte("unrequested"))),
	}
	neighborLink, err := member.Target.Transport().Connect(t.Context(), member.Neighbor.DeviceID())
	testutil.RequireNoError(t, err)
	for _, name := range slices.Sorted(maps.Keys(messages)) {
		t.Run(name, func(t *testing.T) {
			link := member.Connect(t)
			link.Send(transport.ClassControl, messages[name])
			requireClosed(t, link)
		})
	}
	member.RequireReplication()
	testutil.RequireNoError(t, neighborLink.Err())
	requireAbsent(t, member, forged, valid, []byte("unrequested"))
}

func signAsNonMember(t testing.TB, project claim.ProjectID, name string) []byte {
	t.Helper()
	signed, err := claim.Sign(wiretest.BuildFileBody(project, name, tree.GetEmptyRoot()), ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
	testutil.RequireNoError(t, err)
	return signed.Data
}

func TestClaimOfUnknownAuthorIsNeitherStoredNorForwarded(t *testing.T) {
	t.Parallel()
	member := wiretest.NewMember(t)
	link, unknown := member.Connect(t), signAsNonMember(t, member.Project, "unknown")
	link.Send(transport.ClassControl, wiretest.EncodePush(unknown))
	pushFile(member, link, "valid", tree.GetEmptyRoot())
	member.Neighbor.WaitForFile(member.Project, "valid", nil)
	member.RequireReplication()
	waitForSynced(t, member)
	requireAbsent(t, member, unknown)
}

func TestUnsafeNamesAreListedUnderDerivedNames(t *testing.T) {
	t.Parallel()
	member, names := wiretest.NewMember(t), []string{"..", ".", "", "../outside", "/absolute", "a/b", "a\x00b", "valid"}
	link := member.Connect(t)
	for _, name := range names {
		pushFile(member, link, name, tree.GetEmptyRoot())
	}
	member.Target.WaitForFile(member.Project, "valid", nil)
	root, err := apitest.StartServer(t, member.Target).GetEntry(t.Context(), "film", client.ListOptions{})
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, len(names), len(root.Entries))
	for _, entry := range root.Entries {
		if !filepath.IsLocal(entry.Name) || entry.Name == "." || strings.ContainsAny(entry.Name, "/\x00") {
			t.Errorf("the listing has the unsafe name %q", entry.Name)
		}
	}
	member.RequireReplication()
}
