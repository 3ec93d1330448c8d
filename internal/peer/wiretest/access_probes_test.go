package wiretest_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/peer/wiretest"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// probe is one message or call of the scripted member.
type probe struct {
	// constants has the product's constants that the probe covers, each as PACKAGE.NAME.
	constants []string
	// service is empty for a message.
	service string
	request []byte
	// isDisclosure reports whether a received message, or the response of a successful call, tells something of the
	// project. It is nil if the request has no such answer even with access.
	isDisclosure func(answer []byte) bool
	// namesSecret is set if the answer concerns a ref, and so must be withheld in every other project too.
	namesSecret bool
	// isOpenToFormerMembers is set for the confirmation of a version whose claim the caller names.
	isOpenToFormerMembers bool
}

// probeSubject is what the probes ask for. The secrets are those of project, except in a probe of the boundary.
type probeSubject struct {
	*secrets
	project claim.ProjectID
	// firstID starts a range of 100 ids of exchanges, requests and watches.
	firstID uint64
	// ownClaim is the member's claim in project that names the root of secrets.file.
	ownClaim                     *claim.Claim
	host                         claim.DeviceID
	claimOpening, contentOpening []byte
}

func hasPrefix(parts ...[]byte) func([]byte) bool {
	return func(answer []byte) bool { return bytes.HasPrefix(answer, slices.Concat(parts...)) }
}

func containsText(text string) func([]byte) bool {
	return func(answer []byte) bool { return bytes.Contains(answer, []byte(text)) }
}

func isAnyResponse([]byte) bool { return true }

func isNonempty(answer []byte) bool { return len(answer) > 0 }

// listMessageProbes starts with the messages that have no answer, because some of them end a selection or the link.
func (s probeSubject) listMessageProbes() []probe {
	withID := func(messageType byte, offset uint64, fields ...[]byte) []byte {
		return wiretest.EncodeWithID(messageType, s.firstID+offset, fields...)
	}
	withProject := func(messageType byte, body ...[]byte) []byte {
		return wiretest.EncodeWithProject(messageType, s.project, slices.Concat(body...)...)
	}
	hasReply := func(offset uint64) func([]byte) bool {
		header := withID(wiretest.TypeReply, offset)
		return func(answer []byte) bool { return bytes.HasPrefix(answer, header) && len(answer) > len(header) }
	}
	requestBlob := func(offset uint64, ref blob.Ref) []byte {
		const maxSize = 1 << 20
		return withID(wiretest.TypeRequestBlobs, offset, s.project[:], []byte{1, 0, 0, 0, 0}, binary.AppendUvarint(nil, maxSize), []byte{1}, ref[:])
	}
	root, claimRef := s.file.Content.Root, s.file.Claim
	treeKey := wiretest.EncodeTreeKey(s.project, root)
	unknownRoot := tree.ComputeChunkRoot(bytes.Repeat(withID(0, 0), 4<<10))
	unknownRank := slices.Concat(make([]byte, 7), []byte{1}, unknownRoot.Ref[:])
	cover := func(constant string, request []byte) probe {
		return probe{constants: []string{constant}, request: request}
	}
	expect := func(constant string, request []byte, isDisclosure func([]byte) bool) probe {
		return probe{constants: []string{constant}, request: request, isDisclosure: isDisclosure}
	}
	expectSecret := func(constant string, request []byte, isDisclosure func([]byte) bool) probe {
		return probe{constants: []string{constant}, request: request, isDisclosure: isDisclosure, namesSecret: true}
	}
	return []probe{
		cover("replication.typeCredit", withProject(wiretest.TypeCredit, []byte{0})),
		cover("replication.typeExchangeStep", withID(wiretest.TypeExchangeStep, 1, []byte{1, 0})),
		cover("replication.typeExchangeRefuse", withID(wiretest.TypeExchangeRefuse, 1)),
		cover("replication.typeContentRefs", withID(wiretest.TypeContentRefs, 1, root.Ref[:])),
		cover("replication.typeDigest", withProject(wiretest.TypeDigest)),
		cover("replication.typeDecline", withProject(wiretest.TypeDeclineProject)),
		cover("replication.typeStoreFailure", withProject(wiretest.TypeStoreFailure)),
		cover("fetch.typeReply", withID(wiretest.TypeReply, 2)),
		cover("fetch.typeCancel", withID(wiretest.TypeCancel, 2)),
		cover("fetch.typeUnwatch", withID(wiretest.TypeUnwatch, 2)),
		cover("fetch.typeOffer", withID(wiretest.TypeOffer, 2, []byte{1})),
		cover("fetch.typeBusy", withID(wiretest.TypeBusy, 2)),
		cover("fetch.typeGrant", wiretest.EncodeWithID(wiretest.TypeGrant, 0)),
		cover("fetch.typeDecline", wiretest.EncodeWithID(wiretest.TypeDeclineGrant, 0)),
		cover("push.typeOverload", withProject(wiretest.TypeOverload)),
		cover("push.typeBlock", slices.Concat([]byte{wiretest.TypePush}, treeKey, []byte{8, 0, 0, 0, 0})),
		cover("push.typeNotice", slices.Concat([]byte{wiretest.TypePushNotice}, treeKey, []byte{1, 0})),

		// Each probe follows an announcement of the correct access digests, and a selection of the project.
		{
			constants: []string{"replication.typeSelect", "replication.typeAccess"},
			request:   withProject(wiretest.TypeSelect, []byte{1}), isDisclosure: containsText(s.liveName),
		},
		expect("push.typeSubscribe", withProject(wiretest.TypeSubscribe, []byte{1}), hasPrefix(withProject(wiretest.TypePush))),
		expect("push.typeNotice", slices.Concat([]byte{wiretest.TypePushNotice}, wiretest.EncodeTreeKey(s.project, unknownRoot), []byte{0, 100}),
			hasPrefix([]byte{wiretest.TypePushNotice}, wiretest.EncodeTreeKey(s.project, unknownRoot))),
		cover("replication.typeClaims", wiretest.EncodePush(s.ownClaim.Data)),
		expect("replication.typeAnnounce", withProject(wiretest.TypeAnnounce, unknownRank), hasPrefix(withProject(wiretest.TypeRequestClaims))),
		expect("replication.typeExchangeStart", withID(wiretest.TypeExchangeStart, 3, s.project[:], []byte{0, 1}, s.claimOpening),
			hasPrefix(withID(wiretest.TypeExchangeStep, 2))),
		expect("replication.typeExchangeStart", withID(wiretest.TypeExchangeStart, 5, s.project[:], []byte{1, 1}, s.contentOpening),
			func(answer []byte) bool {
				return hasPrefix(withID(wiretest.TypeExchangeStep, 4))(answer) || hasPrefix(withID(wiretest.TypeContentRefs, 4))(answer)
			}),
		expectSecret("replication.typeRequestClaims", withProject(wiretest.TypeRequestClaims, claimRef[:]), containsText(s.file.Name)),
		expectSecret("fetch.typeRequestTree", withID(wiretest.TypeRequestTree, 10, treeKey, []byte{1, 0, 0}), hasReply(10)),
		expectSecret("fetch.typeRequestBlobs", requestBlob(11, root.Ref), hasReply(11)),
		expectSecret("fetch.typeRequestBlobs", requestBlob(12, claimRef), hasReply(12)),
		expectSecret("fetch.typeWatch", withID(wiretest.TypeWatch, 13, treeKey, []byte{1, 0}), hasPrefix(withID(wiretest.TypeOffer, 13))),
	}
}

func (s probeSubject) listCopiesProbes() (probes []probe) {
	const statusMissing = 0
	isConfirmed := func(answer []byte) bool { return answer[len(answer)-1] != statusMissing }
	buildProbe := func(constant string, kind byte, claimRef blob.Ref) probe {
		var zero blob.Ref
		request := tree.AppendRoot(slices.Concat([]byte{kind}, s.project[:], zero[:], []byte{1}, claimRef[:], zero[:]), s.file.Content.Root)
		return probe{constants: []string{"copies.serviceName", constant}, service: "copies/3", request: request, isDisclosure: isConfirmed, namesSecret: true}
	}
	for kind, constant := range []string{"copies.queryStored", "copies.queryVerified"} {
		byClaim := buildProbe(constant, byte(kind), s.file.Claim)
		byClaim.isOpenToFormerMembers = true
		probes = append(probes, byClaim, buildProbe(constant, byte(kind), s.ownClaim.Ref))
	}
	wholeProject := buildProbe("copies.queryProject", 2, s.file.Claim)
	wholeProject.isDisclosure, wholeProject.namesSecret = isAnyResponse, false
	return append(probes, wholeProject, buildProbe("copies.querySource", 3, blob.Ref{}))
}

func (s probeSubject) listPoolProbes() []probe {
	buildProbe := func(constant string, kind byte, isDisclosure func([]byte) bool, fields ...[]byte) probe {
		request := append([]byte{kind}, slices.Concat(fields...)...)
		return probe{constants: []string{"pool.serviceName", constant}, service: "pool/2", request: request, isDisclosure: isDisclosure}
	}
	hasRecords := func(answer []byte) bool { return len(answer) > 1 }
	logStart := slices.Concat([]byte{1}, s.project[:8], []byte{1}, s.host[:8], []byte{0, 0})
	maxSize := binary.AppendUvarint(nil, 64<<10)
	root := s.file.Content.Root
	rootHash := blob.ComputeRef(tree.AppendRoot(nil, root))
	locate := buildProbe("pool.requestLocate", 3, isNonempty, s.project[:], []byte{0}, root.Ref[:8], rootHash[:8])
	locate.namesSecret = true
	return []probe{
		buildProbe("pool.requestRecords", 1, hasRecords, maxSize, logStart),
		buildProbe("pool.requestNotify", 2, nil, logStart),
		locate,
		buildProbe("pool.requestHealth", 4, isAnyResponse, s.project[:], []byte{0, 0, 0}),
		buildProbe("pool.requestHosts", 5, nil),
		buildProbe("pool.requestStatuses", 6, nil, []byte{1}),
		buildProbe("pool.requestRedirect", 7, isAnyResponse, s.project[:]),
		buildProbe("pool.requestSummary", 8, nil),
		buildProbe("pool.requestClaims", 9, isAnyResponse, s.project[:]),
		buildProbe("pool.requestSubscribe", 10, hasRecords, maxSize, logStart, s.project[:8], []byte{1}),
		buildProbe("pool.requestJoin", 11, isAnyResponse, s.project[:], []byte{1}),
	}
}

// namesClaim reports whether a search has found a version. In another project the member's own version tells it nothing.
func (s probeSubject) namesClaim(answer []byte) bool {
	isOwnVersionSecret := s.project == s.secrets.project
	return bytes.Contains(answer, []byte(s.file.Claim.String())) || (isOwnVersionSecret && bytes.Contains(answer, []byte(s.ownClaim.Ref.String())))
}

func (s probeSubject) listOtherCallProbes() []probe {
	buildProbe := func(constant, service string, namesSecret bool, isDisclosure func([]byte) bool, request []byte) probe {
		return probe{constants: []string{constant}, service: service, request: request, isDisclosure: isDisclosure, namesSecret: namesSecret}
	}
	project, file, root := blob.Ref(s.project), s.file, s.file.Content.Root
	isAge := func(answer []byte) bool { return !bytes.Contains(answer, []byte("-")) } // An absent claim has a negative age.
	return []probe{
		buildProbe("purge.serviceName", "purges/1", false, containsText(s.purgedName), fmt.Appendf(nil, `{"purges":["%s"]}`, s.purge.ID)),
		buildProbe("purge.listServiceName", "purge-lists/1", true, isAnyResponse, slices.Concat(project[:], s.purge.Lists[0][:])),
		buildProbe("purge.ageServiceName", "claim-ages/1", true, isAge, fmt.Appendf(nil, `{"project":"%s","claims":["%s"]}`, project, file.Claim)),
		buildProbe("purge.searchServiceName", "tree-search/1", true, s.namesClaim,
			fmt.Appendf(nil, `{"project":"%s","roots":[{"Ref":"%s","Depth":%d,"Size":%d}]}`, project, root.Ref, root.Depth, root.Size)),
		buildProbe("locking.serviceName", "locks/1", true, containsText(`"Holder"`),
			fmt.Appendf(nil, `{"Project":"%s","Permanodes":["%s"]}`, project, file.Permanode)),
		buildProbe("forwarding.lookupService", "lookup/1", false, isAnyResponse,
			fmt.Appendf([]byte{0}, `{"Project":"%s","Lookup":{"Children":{}},"Purges":"%s"}`, project, s.purge.ID)),
		buildProbe("forwarding.claimService", "claims/1", true, isNonempty, slices.Concat(project[:], file.Claim[:])),
		buildProbe("peer.progressServiceName", "progress/1", false, containsText(`"`+s.projectName+`"`), nil),
		buildProbe("thumbnail.serviceName", "thumbnail/1", true, isAnyResponse, codec.AppendBytes(slices.Concat(project[:], root.Ref[:]), file.Name)),
		buildProbe("thumbnail.serviceName", "thumbnail/1", true, isAnyResponse, codec.AppendBytes(slices.Concat(project[:], root.Ref[:]), ownFileName)),
	}
}

func (s probeSubject) listProbes() []probe {
	return slices.Concat(s.listMessageProbes(), s.listCopiesProbes(), s.listPoolProbes(), s.listOtherCallProbes())
}
