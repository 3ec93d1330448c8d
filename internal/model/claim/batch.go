package claim

import (
	"crypto/rand"
	"crypto/sha512"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// coefficientSize is the length in bytes of the random factor of each signature in a batch.
const coefficientSize = 16

// batchEquation is the sum, over all signatures (R, S) by keys A, of z(R + kA - SB), where z is
// random, k is SHA-512(R, A, message) and B is the base point. By ZIP-215 every signature is good if
// eight times the sum is the identity.
//
// The library's batch verifier has one term for each kA. Here all claims of one author share a term,
// which leaves mostly the terms of R, whose factors have half the length.
type batchEquation struct {
	factors       []*scalar.Scalar
	points        []*curve.EdwardsPoint
	authorFactors map[DeviceID]*scalar.Scalar
	baseFactor    scalar.Scalar
}

// checkBatchEquation reports whether all claims have good signatures.
func checkBatchEquation(claims []*Claim) bool {
	equation := batchEquation{authorFactors: map[DeviceID]*scalar.Scalar{}}
	randomBytes := make([]byte, coefficientSize*len(claims))
	_, _ = rand.Read(randomBytes) // Documented never to return an error.
	factors, points := make([]scalar.Scalar, len(claims)), make([]curve.EdwardsPoint, len(claims))
	for index, claim := range claims {
		var coefficient [scalar.ScalarSize]byte
		copy(coefficient[:coefficientSize], randomBytes[index*coefficientSize:])
		if _, err := factors[index].SetBits(coefficient[:]); err != nil || !equation.addClaim(claim, &factors[index], &points[index]) {
			return false
		}
	}
	equation.factors = append(equation.factors, scalar.New().Neg(&equation.baseFactor))
	equation.points = append(equation.points, curve.ED25519_BASEPOINT_POINT)
	return curve.NewEdwardsPoint().MultiscalarMulVartime(equation.factors, equation.points).IsSmallOrder()
}

// addClaim returns false if R or A is not on the curve, or S is not canonical. It decodes R into point.
func (e *batchEquation) addClaim(claim *Claim, coefficient *scalar.Scalar, point *curve.EdwardsPoint) bool {
	message, signature := claim.splitSignature()
	encodedR, encodedS := signature[:curve.CompressedPointSize], signature[curve.CompressedPointSize:]
	authorFactor := e.authorFactors[claim.Author]
	if authorFactor == nil {
		authorFactor = scalar.New()
		e.authorFactors[claim.Author] = authorFactor
		if !e.addTerm(authorFactor, curve.NewEdwardsPoint(), claim.Author[:]) {
			return false
		}
	}
	var digest [sha512.Size]byte
	hash := sha512.New()
	hash.Write(encodedR)
	hash.Write(claim.Author[:])
	hash.Write(message)
	var s, k scalar.Scalar
	if _, err := s.SetCanonicalBytes(encodedS); err != nil {
		return false
	}
	if _, err := k.SetBytesModOrderWide(hash.Sum(digest[:0])); err != nil {
		return false
	}
	e.baseFactor.Add(&e.baseFactor, s.Mul(&s, coefficient))
	authorFactor.Add(authorFactor, k.Mul(&k, coefficient))
	return e.addTerm(coefficient, point, encodedR)
}

// addTerm accepts non-canonical encodings of a point, as ZIP-215 requires.
func (e *batchEquation) addTerm(factor *scalar.Scalar, point *curve.EdwardsPoint, encodedPoint []byte) bool {
	_, err := point.SetCompressedY((*curve.CompressedEdwardsY)(encodedPoint))
	e.factors, e.points = append(e.factors, factor), append(e.points, point)
	return err == nil
}
