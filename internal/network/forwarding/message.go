package forwarding

import (
	"encoding/json"
	"fmt"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/compression"
)

// A request and a response of lookupService are a flag, and then JSON that is compressed if the flag is set. A request of
// claimService is a project and refs, and its response is the bytes of each claim.
const (
	lookupService = "lookup/1"
	claimService  = "claims/1"
	// maxClaimBytes bounds the claims that a device stores for one answer.
	maxClaimBytes = 8 << 20
)

type lookupRequest struct {
	Project claim.ProjectID
	Lookup  namespace.Lookup
	// Purges is the result of computePurgeDigest, which both devices must share.
	Purges blob.Ref
	// Required lists claims that the subscriber must have. It omits those that Instance, unless zero, is known to have.
	Required []blob.Ref
	Instance blob.Ref
}

type lookupResponse struct {
	// Instance changes whenever the subscriber may have lost a claim. If it is not that of the request, there is no answer.
	Instance blob.Ref
	Page     *namespace.Page
	Support  []supportClaim
}

type supportClaim struct {
	Ref       blob.Ref
	Timestamp int64
	Size      int
}

// computePurgeDigest identifies the purges that are in force in a project.
func computePurgeDigest(known *catalog.Catalog, project claim.ProjectID) (digest blob.Ref) {
	for _, purge := range known.ListPurges(project) {
		for index := range digest {
			if !purge.IsCanceled {
				digest[index] ^= purge.ID[index]
			}
		}
	}
	return digest
}

// listPurgeLists returns the claims that name the versions of the purges in force. A prune hides no listed version.
func listPurgeLists(known *catalog.Catalog, project claim.ProjectID) (lists []blob.Ref) {
	for _, purge := range known.ListPurges(project) {
		if !purge.IsCanceled && !purge.IsPrune {
			lists = append(lists, purge.Lists...)
		}
	}
	return lists
}

func encodeMessage[Message lookupRequest | lookupResponse](coder *compression.Codec, message Message) ([]byte, error) {
	plain, err := json.Marshal(message)
	if err != nil {
		return nil, err
	} else if len(plain) > blob.MaxSize {
		return nil, fmt.Errorf("the message has %d bytes; the limit is %d", len(plain), blob.MaxSize)
	}
	if compressed := coder.Compress(plain); compressed != nil {
		defer compression.Release(compressed)
		return append(codec.AppendBool(nil, true), compressed...), nil
	}
	return append(codec.AppendBool(nil, false), plain...), nil
}

func decodeMessage[Message lookupRequest | lookupResponse](coder *compression.Codec, encoded []byte) (message Message, err error) {
	decoder := codec.NewDecoder(encoded)
	payload := compression.Payload{IsCompressed: decoder.ReadBool()}
	payload.Data = decoder.ReadFixed(decoder.Len())
	plain, err := coder.AppendPlain(nil, payload)
	if err == nil {
		err = json.Unmarshal(plain, &message)
	}
	return message, err
}
