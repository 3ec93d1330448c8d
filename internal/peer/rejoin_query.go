package peer

import (
	"context"
	"encoding/binary"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

// maxQueryRankCount, which also bounds the devices of a query without ranks, keeps it within the 16 KiB of an invite request.
const maxQueryRankCount = 384

// rejoinQuery asks an invite's issuer which of devices are members, and which claims of project it has. It is
// a join request with an empty device name, and takes no use of the invite.
type rejoinQuery struct {
	secret  claim.Nonce
	devices []claim.DeviceID
	project claim.ProjectID
	ranks   []claim.Rank
}

// rejoinAnswer has elements for each device and each rank of its query. An unknown device is neither a member nor revoked.
type rejoinAnswer struct {
	isMember, isRevoked []bool
	hasClaim            []bool
}

func isRejoinQuery(request []byte) bool {
	const nameLengthOffset = len(claim.Nonce{})
	return len(request) > nameLengthOffset && request[nameLengthOffset] == 0
}

func (q rejoinQuery) encode() []byte {
	data := binary.AppendUvarint(encodeJoinRequest(q.secret, ""), uint64(len(q.devices)))
	for _, device := range q.devices {
		data = append(data, device[:]...)
	}
	data = binary.AppendUvarint(append(data, q.project[:]...), uint64(len(q.ranks)))
	for _, rank := range q.ranks {
		data = claim.AppendRank(data, rank)
	}
	return data
}

func decodeRejoinQuery(request []byte) (query rejoinQuery, err error) {
	decoder := codec.NewDecoder(request)
	query.secret = readSecret(decoder)
	decoder.ReadBytes()
	for range decoder.ReadCount(len(claim.DeviceID{})) {
		query.devices = append(query.devices, claim.DeviceID(decoder.ReadRef()))
	}
	query.project = claim.ProjectID(decoder.ReadRef())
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

func (p *Peer) answerRejoinQuery(ctx context.Context, remote claim.DeviceID, request []byte) ([]byte, error) {
	query, err := decodeRejoinQuery(request)
	if err != nil {
		return nil, err
	}
	if err := p.checkInvite(ctx, query.secret, remote); err != nil {
		return nil, err
	}
	var answer []byte
	for _, device := range query.devices {
		answer = codec.AppendBool(codec.AppendBool(answer, p.catalog.IsMember(device)), p.catalog.CheckNotRevoked(device) != nil)
	}
	for _, rank := range query.ranks {
		hasClaim, err := p.replica.HasClaim(query.project, rank)
		if err != nil {
			return nil, err
		}
		answer = codec.AppendBool(answer, hasClaim)
	}
	return answer, nil
}

func decodeRejoinAnswer(response []byte, query rejoinQuery) (answer rejoinAnswer, err error) {
	decoder := codec.NewDecoder(response)
	for range query.devices {
		answer.isMember = append(answer.isMember, decoder.ReadBool())
		answer.isRevoked = append(answer.isRevoked, decoder.ReadBool())
	}
	for range query.ranks {
		answer.hasClaim = append(answer.hasClaim, decoder.ReadBool())
	}
	if err := decoder.Finish(); err != nil {
		return answer, errcode.Invalid.Errorf("decode the issuer's answer: %w", err)
	}
	return answer, nil
}
