package peer

import (
	"encoding/binary"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

// maxQueryRankCount keeps a rejoinQuery within the 16 KiB of an invite request.
const maxQueryRankCount = 384

// rejoinQuery asks an invite's issuer whether device is a member, and which claims of project it has. It is
// a join request with an empty device name, and takes no use of the invite.
type rejoinQuery struct {
	secret  claim.Nonce
	device  claim.DeviceID
	project claim.ProjectID
	ranks   []claim.Rank
}

// rejoinAnswer has one element of hasClaim for each rank of its query.
type rejoinAnswer struct {
	isMember bool
	hasClaim []bool
}

func isRejoinQuery(request []byte) bool {
	const nameLengthOffset = len(claim.Nonce{})
	return len(request) > nameLengthOffset && request[nameLengthOffset] == 0
}

func (q rejoinQuery) encode() []byte {
	data := binary.AppendUvarint(slices.Concat(encodeJoinRequest(q.secret, ""), q.device[:], q.project[:]), uint64(len(q.ranks)))
	for _, rank := range q.ranks {
		data = claim.AppendRank(data, rank)
	}
	return data
}

func decodeRejoinQuery(request []byte) (query rejoinQuery, err error) {
	decoder := codec.NewDecoder(request)
	query.secret = readSecret(decoder)
	decoder.ReadBytes()
	query.device, query.project = claim.DeviceID(decoder.ReadRef()), claim.ProjectID(decoder.ReadRef())
	for range decoder.ReadCount(claim.RankSize) {
		var encoded [claim.RankSize]byte
		copy(encoded[:], decoder.ReadFixed(len(encoded)))
		query.ranks = append(query.ranks, claim.DecodeRank(encoded))
	}
	if err := decoder.Finish(); err != nil {
		return query, errcode.Invalid.Errorf("decode rejoin query: %w", err)
	}
	return query, nil
}

func (p *Peer) answerRejoinQuery(remote claim.DeviceID, request []byte) ([]byte, error) {
	query, err := decodeRejoinQuery(request)
	if err != nil {
		return nil, err
	}
	if err := p.invites.checkUse(query.secret, remote, p.catalog, p.Now()); err != nil {
		return nil, err
	}
	answer := codec.AppendBool(nil, p.catalog.IsMember(query.device))
	for _, rank := range query.ranks {
		hasClaim, err := p.replica.HasClaim(query.project, rank)
		if err != nil {
			return nil, err
		}
		answer = codec.AppendBool(answer, hasClaim)
	}
	return answer, nil
}

func decodeRejoinAnswer(response []byte, rankCount int) (answer rejoinAnswer, err error) {
	decoder := codec.NewDecoder(response)
	answer.isMember = decoder.ReadBool()
	for range rankCount {
		answer.hasClaim = append(answer.hasClaim, decoder.ReadBool())
	}
	if err := decoder.Finish(); err != nil {
		return answer, errcode.Invalid.Errorf("decode the issuer's answer: %w", err)
	}
	return answer, nil
}
