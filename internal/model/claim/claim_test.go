package claim

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"math"
	"reflect"
	"slices"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

func newTestKey(seed byte) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{seed}, ed25519.SeedSize))
}

func newTestBody(timestamp int64) Body {
	file := ComputePermanodeRef(Nonce{1})
	content := Content{Root: tree.Root{Ref: blob.Ref{7}, Depth: 2, Size: 1 << 30}, IsExecutable: true, ModTime: -5}
	return Body{Project: ProjectID{9}, Timestamp: timestamp, Nonce: Nonce{2}, Permanodes: []Nonce{{1}}, Operations: []Operation{
		{Permanode: file, Key: KeyLocation, Value: Location{Name: "cut.mov"}.Encode()},
		{Permanode: file, Key: KeyContent, Value: content.Encode(), Rank: &Rank{Timestamp: -1, Ref: blob.Ref{4}}},
		{Permanode: blob.Ref{3}, Key: KeyPrefixTag + "select", Value: []byte{}, Supersedes: []blob.Ref{{4}, {5}}},
		{Permanode: blob.Ref{3}, Key: "unknown", Supersedes: []blob.Ref{{5}}},
	}}
}

func signBody(t testing.TB, body Body, keySeed byte) *Claim {
	t.Helper()
	claim, err := Sign(body, newTestKey(keySeed))
	if err != nil {
		t.Fatal(err)
	}
	return claim
}

func TestEncodingRoundTrips(t *testing.T) {
	expected := newTestBody(42)
	actual := signBody(t, expected, 1)
	if !reflect.DeepEqual(expected, actual.Body) || actual.Author != GetDeviceID(newTestKey(1)) {
		t.Fatalf("expected %+v, actual %+v", expected, actual)
	}
	if project, rank, err := PeekRank(actual.Data); err != nil || project != expected.Project || rank != actual.Rank() {
		t.Fatalf("PeekRank returned %v, %v, %v", project, rank, err)
	}
	if references := actual.ListReferences(); len(references) != 1 || references[0].Root.Size != 1<<30 {
		t.Fatalf("unexpected references %+v", references)
	}
}

func TestFormatVersion1IsPinned(t *testing.T) {
	const expected = "79703279f7e1a1623cc3c960f93d59c913d61ecc43504c102530cc4553e178ee"
	body := newTestBody(42)
	body.IsVersion1 = true
	if actual := signBody(t, body, 1).Ref.String(); actual != expected {
		t.Fatalf("expected ref %s, actual %s", expected, actual)
	}
}

func TestFormatVersion2RoundTripsItsFields(t *testing.T) {
	for _, times := range [][2]int64{{42, 42}, {42, 1e18}, {math.MinInt64, math.MaxInt64}} {
		expected := newTestBody(times[0])
		expected.RaiseTimestamp(times[1])
		expected.Operations[1].Repeats = []blob.Ref{{6}, {4}}
		actual := signBody(t, expected, 1)
		if !reflect.DeepEqual(expected, actual.Body) || actual.WriteTime() != times[0] || actual.Timestamp != times[1] {
			t.Fatalf("expected %+v, actual %+v", expected, actual.Body)
		}
	}
	if _, err := Sign(Body{Timestamp: math.MinInt64, TimestampOffset: 1}, newTestKey(1)); !errors.Is(err, errcode.Invalid) {
		t.Fatalf("expected invalid for a write time that underflows, actual %v", err)
	}
}

func TestWorkLimitAppliesOnlyToFormatVersion2(t *testing.T) {
	body := Body{Operations: []Operation{{Supersedes: make([]blob.Ref, MaxWork-1)}}}
	if actual := signBody(t, body, 1).CountWork(); actual != MaxWork {
		t.Fatalf("expected work %d, actual %d", MaxWork, actual)
	}
	body.Operations = append(body.Operations, Operation{})
	if _, err := Sign(body, newTestKey(1)); !errors.Is(err, errcode.Invalid) {
		t.Fatalf("expected invalid, actual %v", err)
	}
	body.IsVersion1 = true
	signBody(t, body, 1)
}

func TestContentTakesLaterFields(t *testing.T) {
	file := Content{Root: tree.Root{Ref: blob.Ref{7}, Size: 9}, ModTime: 3}
	bundle := file
	bundle.Bundle = BundleInfo{Manifest: tree.Root{Ref: blob.Ref{8}, Size: 40}, Size: 5}
	for _, expected := range []Content{file, bundle} {
		const optionalField, requiredField = "\x10\x01", "\x18\x01"
		if actual, err := DecodeContent(append(expected.Encode(), optionalField...)); err != nil || actual != expected {
			t.Fatalf("expected %+v, actual %+v, error %v", expected, actual, err)
		}
		value := append(expected.Encode(), requiredField...)
		if actual, err := DecodeContent(value); !errors.Is(err, ErrLaterVersion) || !actual.IsUnsupported || actual.Root == expected.Root {
			t.Fatalf("expected an unsupported value with a placeholder root, actual %+v, error %v", actual, err)
		}
		if version1, version2 := (Body{IsVersion1: true}), (Body{}); !version1.IgnoresContent(value) || version2.IgnoresContent(value) {
			t.Fatal("expected only format version 1 to ignore the value")
		}
	}
}

func TestEstimateSizeIsAnUpperBound(t *testing.T) {
	body := newTestBody(1)
	estimate := len(signBody(t, Body{}, 1).Data)
	for _, operation := range body.Operations {
		estimate += EstimateSize(operation)
	}
	if actual := len(signBody(t, body, 1).Data); actual > estimate {
		t.Fatalf("actual size %d exceeds the estimate %d", actual, estimate)
	}
}

func TestOversizedClaimIsRefused(t *testing.T) {
	_, err := Sign(Body{Operations: []Operation{{Value: make([]byte, MaxSize)}}}, newTestKey(1))
	if !errors.Is(err, errcode.TooLarge) {
		t.Fatalf("expected too_large, actual %v", err)
	}
}

func TestEveryFlippedByteIsRefusedSinglyAndInABatch(t *testing.T) {
	verifier, valid := NewVerifier(), signBody(t, newTestBody(1), 1)
	if err := verifier.VerifyClaims(slices.Repeat([]*Claim{valid}, verifyBatchSize+3)...); err != nil {
		t.Fatal(err)
	}
	for offset := range valid.Data {
		data := bytes.Clone(valid.Data)
		data[offset] ^= 1
		if damaged, err := Decode(data); err == nil {
			if verifier.VerifyClaims(damaged) == nil || verifier.VerifyClaims(valid, valid, damaged, valid) == nil {
				t.Fatalf("a flipped bit at offset %d was accepted", offset)
			}
		}
	}
}

func TestEncodedRanksSortLikeRanks(t *testing.T) {
	ranks := []Rank{{Timestamp: math.MinInt64}, {Timestamp: -1, Ref: blob.Ref{9}}, {}, {Ref: blob.Ref{1}}, {Timestamp: math.MaxInt64}}
	for index, rank := range ranks[1:] {
		lower, upper := AppendRank(nil, ranks[index]), AppendRank(nil, rank)
		if bytes.Compare(lower, upper) >= 0 || ranks[index].Compare(rank) >= 0 || DecodeRank([RankSize]byte(upper)) != rank {
			t.Fatalf("rank %v does not sort before %v", ranks[index], rank)
		}
	}
}

func TestInvalidNamesAreRefused(t *testing.T) {
	for _, name := range []string{"", ".", "..", "a/b", "a\x00"} {
		if _, err := DecodeLocation(Location{Name: name}.Encode()); err == nil {
			t.Errorf("name %q was accepted", name)
		}
	}
}

func FuzzDecodeAcceptsOnlyCanonicalClaims(f *testing.F) {
	f.Add(signBody(f, newTestBody(1), 1).Data)
	f.Add(signBody(f, Body{}, 2).Data)
	f.Fuzz(func(t *testing.T, data []byte) {
		project, rank, peekErr := PeekRank(data)
		if claim, err := Decode(data); err == nil {
			if project != claim.Project || rank != claim.Rank() || peekErr != nil {
				t.Fatalf("PeekRank: expected %v, actual %v, error %v", claim.Rank(), rank, peekErr)
			}
			if expected, _ := claim.splitSignature(); !bytes.Equal(expected, encodeBody(claim.Body, claim.Author)) {
				t.Fatalf("accepted the non-canonical encoding %x", data)
			}
		}
	})
}

func FuzzDecodeValues(f *testing.F) {
	for _, operation := range newTestBody(1).Operations {
		f.Add(operation.Value)
	}
	f.Fuzz(func(t *testing.T, value []byte) {
		if location, err := DecodeLocation(value); err == nil && !bytes.Equal(value, location.Encode()) {
			t.Fatalf("location %x does not round-trip", value)
		}
		if content, err := DecodeContent(value); err == nil {
			if actual, err := DecodeContent(content.Encode()); err != nil || actual != content {
				t.Fatalf("content %x does not round-trip", value)
			}
		} else if !content.IsUnsupported {
			t.Fatalf("content %x has error %v but is not marked as unsupported", value, err)
		}
	})
}

func BenchmarkVerifyBatch(b *testing.B) {
	verifier, claims := NewVerifier(), make([]*Claim, verifyBatchSize)
	for index := range claims {
		claims[index] = signBody(b, newTestBody(int64(index)), byte(index%100))
	}
	for b.Loop() {
		if err := verifier.VerifyClaims(claims...); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(claims)), "ns/claim")
}
