package catalog

import (
	"crypto/ed25519"
	"encoding/binary"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// A recovery statement voids each claim of the stolen device that it does not list. With a recovery query, the holder
// of the recovery key first gets those that its device lacks, even from a device that refuses it as revoked.

const (
	recoveryQueryDomain = "pmesh recovery query\x00"
	// A query names at most maxKnownClaimCount claims that the answer can omit, each by a prefix of its ref.
	maxKnownClaimCount = 1500
	refPrefixSize      = 8
	// maxAnswerSize bounds the claims of an answer in bytes.
	maxAnswerSize = 8 << 20
)

// listEarlierClaims returns the revocations, admissions and settings of copies and access by author that are dated before cutoff,
// and the admissions of author by the recovery key, under which it may have written them.
func (c *Catalog) listEarlierClaims(author claim.DeviceID, cutoff time.Time) (refs []blob.Ref) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	addClaim := func(o origin) {
		if o.author == author && o.isBefore(cutoff) {
			refs = append(refs, o.ref)
		}
	}
	for _, revocations := range c.revocationsByTarget {
		for _, r := range revocations {
			addClaim(r.origin)
		}
	}
	for _, g := range c.orderedGrants {
		if addClaim(g.origin); g.Device == author && g.author == c.mesh.RecoveryKey {
			refs = append(refs, g.ref)
		}
	}
	for _, settings := range c.copySettings {
		for _, setting := range settings {
			addClaim(setting.origin)
		}
	}
	return append(refs, c.listAccessSettingsBefore(author, cutoff)...)
}

// isEarlierClaim reports whether listEarlierClaims selects signed for options.
func (c *Catalog) isEarlierClaim(signed *claim.Claim, options RecoveryOptions) bool {
	key := getMembershipKey(signed)
	if signed.Author == c.mesh.RecoveryKey {
		return key == keyAdmit && claim.DeviceID(signed.Operations[0].Permanode) == options.Device
	}
	isRetainable := key == keyAdmit || key == keyRevoke || key == keyCopies || hasAccessSetting(signed)
	return signed.Author == options.Device && isRetainable && origin{timestamp: signed.Timestamp}.isBefore(options.Since)
}

// encodeSignedQuery returns the bytes that the recovery key signs. They name the requester, so that no other device can replay the query.
func (c *Catalog) encodeSignedQuery(requester claim.DeviceID, body []byte) []byte {
	return slices.Concat([]byte(recoveryQueryDomain), c.meshID[:], requester[:], body)
}

// BuildRecoveryQuery returns this device's request for the claims that a recovery with options can keep in force.
func (c *Catalog) BuildRecoveryQuery(recoveryKey ed25519.PrivateKey, options RecoveryOptions) ([]byte, error) {
	since, err := options.Since.UTC().MarshalText()
	if err != nil {
		return nil, errcode.Invalid.Errorf("encode the time of the theft: %w", err)
	}
	known := c.listEarlierClaims(options.Device, options.Since)
	known = known[:min(len(known), maxKnownClaimCount)]
	body := binary.AppendUvarint(codec.AppendBytes(options.Device[:], since), uint64(len(known)))
	for _, ref := range known {
		body = append(body, ref[:refPrefixSize]...)
	}
	return append(ed25519.Sign(recoveryKey, c.encodeSignedQuery(c.self.id, body)), body...), nil
}

// AnswerRecoveryQuery answers the result of BuildRecoveryQuery on the device requester. It omits the claims for which
// readClaim fails.
func (c *Catalog) AnswerRecoveryQuery(requester claim.DeviceID, query []byte, readClaim func(blob.Ref) (*claim.Claim, error)) ([]byte, error) {
	if len(query) < ed25519.SignatureSize ||
		!ed25519.Verify(c.mesh.RecoveryKey[:], c.encodeSignedQuery(requester, query[ed25519.SignatureSize:]), query[:ed25519.SignatureSize]) {
		return nil, errcode.Unauthorized.Errorf("the recovery key has not signed this query for device %s", requester)
	}
	decoder := codec.NewDecoder(query[ed25519.SignatureSize:])
	author := claim.DeviceID(decoder.ReadRef())
	var since time.Time
	if err := since.UnmarshalText(decoder.ReadBytes()); err != nil {
		decoder.Fail(err.Error())
	}
	isKnown := map[string]bool{}
	for range decoder.ReadCount(refPrefixSize) {
		isKnown[string(decoder.ReadFixed(refPrefixSize))] = true
	}
	if err := decoder.Finish(); err != nil {
		return nil, err
	}
	var claims [][]byte
	size := 0
	for _, ref := range c.listEarlierClaims(author, since) {
		if isKnown[string(ref[:refPrefixSize])] {
			continue
		}
		if stored, err := readClaim(ref); err == nil && size+len(stored.Data) <= maxAnswerSize {
			claims, size = append(claims, stored.Data), size+len(stored.Data)
		}
	}
	return appendClaims(nil, claims), nil
}

// VerifyRecoveryAnswer returns the claims of an answer to the query for options. It fails if the query did not ask for
// one of them, because the answering device may be revoked.
func (c *Catalog) VerifyRecoveryAnswer(options RecoveryOptions, answer []byte) ([]*claim.Claim, error) {
	decoder := codec.NewDecoder(answer)
	encoded := readClaims(decoder)
	if err := decoder.Finish(); err != nil {
		return nil, err
	}
	claims, err := Credentials{Claims: encoded}.VerifyClaims()
	if err != nil {
		return nil, err
	}
	for _, signed := range claims {
		if signed.Project != c.projectID || !c.isEarlierClaim(signed, options) {
			return nil, errcode.Invalid.Errorf("the recovery query did not ask for claim %s", signed.Ref)
		}
	}
	return claims, nil
}
