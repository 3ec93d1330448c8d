package claim

import (
	"bytes"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
)

// listEdgeEncodings returns the points of small order, and every encoding whose y is not reduced.
func listEdgeEncodings() (encodings [][]byte) {
	for _, point := range curve.EIGHT_TORSION {
		encodings = append(encodings, new(curve.CompressedEdwardsY).SetEdwardsPoint(point)[:])
	}
	for lowByte := 0xed; lowByte <= 0xff; lowByte++ {
		for _, highByte := range []byte{0x7f, 0xff} {
			encodings = append(encodings, slices.Concat([]byte{byte(lowByte)}, bytes.Repeat([]byte{0xff}, 30), []byte{highByte}))
		}
	}
	return encodings
}

func TestBatchEquationAgreesWithTheLibraryOnEdgeCases(t *testing.T) {
	verifier, valid := NewVerifier(), signBody(t, newTestBody(1), 1)
	message, signature := valid.splitSignature()
	// The group order: equal to zero, but not canonical.
	order := slices.Concat([]byte("\xed\xd3\xf5\x5c\x1a\x63\x12\x58\xd6\x9c\xf7\xa2\xde\xf9\xde\x14"), make([]byte, 15), []byte{0x10})
	verdictCounts := map[bool]int{}
	for _, author := range append(listEdgeEncodings(), valid.Author[:]) {
		for _, encodedR := range append(listEdgeEncodings(), signature[:32]) {
			for _, encodedS := range [][]byte{make([]byte, 32), order, signature[32:]} {
				edge := &Claim{Author: DeviceID(author), Data: slices.Concat(message, encodedR, encodedS)}
				expected := verifier.VerifyClaims(edge) == nil
				if actual := checkBatchEquation([]*Claim{valid, edge, valid, edge}); actual != expected {
					t.Fatalf("A=%x R=%x S=%x: expected %v, actual %v", author, encodedR, encodedS, expected, actual)
				}
				verdictCounts[expected]++
			}
		}
	}
	if verdictCounts[true] < 64 || verdictCounts[false] < 64 {
		t.Fatalf("the cases do not cover both verdicts: %v", verdictCounts)
	}
}
