package catalog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// maxProofSize bounds the claims of a proof in bytes. It leaves 12 KiB of a hello for the other fields.
const maxProofSize = 500 << 10

// ErrRevoked is the cause of the error of VerifyProof for a revoked device.
var ErrRevoked = errors.New("it is revoked")

// GetProof returns this device's proof of admission: the known recovery statements that fit, then the
// chain of admissions from the founder or the recovery key to the device.
func (c *Catalog) GetProof() []byte {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	chain, _ := c.selectOwnGrant().listChain()
	return appendClaims(appendClaims(nil, c.selectRecoveryClaims(chain)), chain)
}

// selectRecoveryClaims returns the recovery statements that fit in maxProofSize with chain. If not all do,
// each call selects a random subset. A verifier stores the statements even of a device that it refuses,
// so repeated handshakes deliver each one that the device needs.
func (c *Catalog) selectRecoveryClaims(chain [][]byte) (selected [][]byte) {
	statements := c.listRecoveryClaims()
	rand.Shuffle(len(statements), func(i, j int) { statements[i], statements[j] = statements[j], statements[i] })
	size := len(appendClaims(nil, chain))
	for _, data := range statements {
		if extended := size + len(data) + binary.MaxVarintLen32; extended <= maxProofSize {
			selected, size = append(selected, data), extended
		}
	}
	return selected
}

func newRefusal(id claim.DeviceID, cause error) error {
	return errcode.Unauthorized.Errorf("device %s is not a member: %w", id, cause)
}

// VerifyProof checks that remote, which has authenticated with its key, is a member. The error has the
// class errcode.Unauthorized.
//
// The proof's recovery statements are applied first, because they may void a revocation of remote.
// The chain is applied only if it admits remote, so a refused device adds nothing else to the catalog.
// The claims that were new are returned, even with an error. The caller must store them: a stored
// revocation counts only with the admission of its author.
func (c *Catalog) VerifyProof(remote claim.DeviceID, proof []byte) (newClaims []*claim.Claim, err error) {
	decoder := codec.NewDecoder(proof)
	statements, chain := readClaims(decoder), readClaims(decoder)
	if err = decoder.Finish(); err == nil {
		newClaims, err = c.applyRecoveryClaims(statements)
	}
	if err == nil && !c.IsMember(remote) {
		var admissions []*claim.Claim
		admissions, err = c.applyChain(remote, chain)
		newClaims = append(newClaims, admissions...)
	}
	if err != nil {
		return newClaims, newRefusal(remote, err)
	}
	return newClaims, nil
}

func (c *Catalog) listRecoveryClaims() [][]byte {
	var claims [][]byte
	for _, statement := range c.recoveries {
		claims = append(claims, statement.data)
	}
	return claims
}

func (c *Catalog) applyRecoveryClaims(statements [][]byte) (applied []*claim.Claim, err error) {
	for _, data := range statements {
		signed, err := c.decodeCatalogClaim(data)
		if err != nil {
			return applied, err
		}
		c.mutex.RLock()
		isKnown := c.recoveries[signed.Ref] != nil
		c.mutex.RUnlock()
		if isKnown {
			continue
		}
		if signed.Author != c.mesh.RecoveryKey || getMembershipKey(signed) != keyRecover {
			return applied, fmt.Errorf("claim %s is not a recovery statement", signed.Ref)
		}
		if err := verifySignatures(signed); err != nil {
			return applied, err
		}
		c.Apply([]*claim.Claim{signed})
		applied = append(applied, signed)
	}
	return applied, nil
}

func (c *Catalog) applyChain(remote claim.DeviceID, chain [][]byte) (applied []*claim.Claim, err error) {
	if len(chain) > maxChainLength {
		return nil, fmt.Errorf("chain of %d admissions exceeds the limit of %d", len(chain), maxChainLength)
	}
	claims := make([]*claim.Claim, len(chain))
	for index, data := range chain {
		if claims[index], err = c.decodeCatalogClaim(data); err != nil {
			return nil, err
		}
	}
	if err := c.evaluateChain(remote, claims); err != nil {
		return nil, err
	}
	if err := verifySignatures(claims...); err != nil {
		return nil, err
	}
	c.mutex.RLock()
	applied = slices.DeleteFunc(slices.Clone(claims), func(signed *claim.Claim) bool { return c.grants[signed.Ref] != nil })
	c.mutex.RUnlock()
	c.Apply(claims)
	return applied, nil
}

// evaluateChain checks, without modifying the catalog, that chain is a path of admissions from a root
// to remote that would be in force.
func (c *Catalog) evaluateChain(remote claim.DeviceID, chain []*claim.Claim) error {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	current := c.grants[c.meshID]
	if len(chain) > 0 && chain[0].Author == c.mesh.RecoveryKey {
		current = c.grants[blob.Ref{}]
	}
	for _, signed := range chain {
		child, isValid := decodeAdmission(signed)
		if !isValid || child.authority != current.ref || !c.linkGrant(child, current) {
			return fmt.Errorf("claim %s is not an admission that its author is entitled to", signed.Ref)
		}
		current = child
	}
	if current.Device != remote {
		return errors.New("its proof does not admit it")
	}
	if !current.isInForce() {
		return ErrRevoked
	}
	return nil
}

func (c *Catalog) decodeCatalogClaim(data []byte) (*claim.Claim, error) {
	signed, err := claim.Decode(data)
	if err == nil && signed.Project != c.projectID {
		return nil, fmt.Errorf("claim %s belongs to another mesh", signed.Ref)
	}
	return signed, err
}
