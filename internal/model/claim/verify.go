package claim

import (
	"runtime"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519/extra/cache"
	"golang.org/x/sync/errgroup"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
)

const (
	// expandedKeyCount bounds the cache of expanded public keys, which take 1.5 kB each.
	expandedKeyCount = 128
	// verifyBatchSize is the least number of signatures that is worth a goroutine.
	verifyBatchSize = 512
)

// Verifier checks signatures by the rules of ZIP-215, under which single and batch verification
// agree. It is safe for concurrent use.
type Verifier struct {
	keys    *cache.Verifier
	options *ed25519.Options
}

// NewVerifier returns a verifier with an empty key cache.
func NewVerifier() *Verifier {
	return &Verifier{
		keys:    cache.NewVerifier(cache.NewLRUCache(expandedKeyCount)),
		options: &ed25519.Options{Verify: ed25519.VerifyOptionsZIP_215},
	}
}

// VerifyClaims returns an error of class errcode.Invalid if any claim has a bad signature.
func (v *Verifier) VerifyClaims(claims ...*Claim) error {
	workerCount := min(len(claims)/verifyBatchSize, runtime.GOMAXPROCS(0)-1)
	if workerCount <= 1 {
		return v.verifyBatch(claims)
	}
	var group errgroup.Group
	for batch := range slices.Chunk(claims, len(claims)/workerCount+1) {
		group.Go(func() error { return v.verifyBatch(batch) })
	}
	return group.Wait()
}

func (v *Verifier) verifyBatch(claims []*Claim) error {
	if len(claims) > 3 && checkBatchEquation(claims) {
		return nil
	}
	for _, claim := range claims {
		message, signature := claim.splitSignature()
		if !v.keys.VerifyWithOptions(claim.Author[:], message, signature, v.options) {
			return errcode.Invalid.Errorf("claim %s has a bad signature for author %s", claim.Ref, claim.Author)
		}
	}
	return nil
}

func (c *Claim) splitSignature() (message, signature []byte) {
	offset := len(c.Data) - ed25519.SignatureSize
	return c.Data[:offset], c.Data[offset:]
}
