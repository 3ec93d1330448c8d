package store

import (
	"bytes"
	"encoding/hex"
	"slices"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/compression"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func appendTestRecord(pack []byte, record Record, salt uint64) []byte {
	header := recordHeader{kind: record.Kind, size: int64(len(record.Data)), durableLength: packHeaderSize, ref: record.Ref}
	return append(appendRecordHeader(pack, header, salt, int64(len(pack))), record.Data...)
}

func TestEncodingOfVersions1To4(t *testing.T) {
	name := packName{id: packID{sequence: 300, generation: 2}, packClass: PackClassSmall, salt: 0x0123456789abcdef}
	requireEqual(t, "name", "00000300-2-small-0123456789abcdef.pack", name.String())
	const record = "b10be5010000000300000010ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ade3d8874c527a0d3e616263"
	pack := appendTestRecord(encodeEnvelope(packMagic, nil), wrapData(KindClaim, []byte("abc")), name.salt)
	requireEqual(t, "pack", "504d455348504b04a4ac5c4d66ed1134"+record, hex.EncodeToString(pack))
	entries := map[packName]manifestEntry{name: {intactLength: 16, isClosed: true, closedLength: 71}}
	requireEqual(t, "manifest", "504d4553484d4604ad02ac0202000123456789abcdef10014700ba1eb659e2111efd", hex.EncodeToString(encodeManifest(manifestContents{301, entries})))
	scoped := recordHeader{size: 3, durableLength: packHeaderSize, ref: blob.ComputeRef([]byte("abc")), scope: Scope{1, 15: 2}}
	requireEqual(t, "scoped header", "b10be5800000000300000010ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad010000000000000000000000000000025c6978bf5831d0e2", hex.EncodeToString(appendRecordHeader(nil, scoped, name.salt, packHeaderSize)))

	version1Header, _ := hex.DecodeString("504d455348504b013446e0dcc0d77431")
	_, err := decodeEnvelope(packMagic, version1Header)
	testutil.RequireNoError(t, err)
	version1Manifest, _ := hex.DecodeString("504d4553484d4601ac0202000123456789abcdef100147a66d6cc53ec81965")
	actual, err := decodeManifest(version1Manifest)
	testutil.RequireNoError(t, err)
	requireEqual(t, "entries of version 1", entries, actual.entries)
	version2Header, _ := hex.DecodeString("504d455348504b0286036107fa09c040")
	_, err = decodeEnvelope(packMagic, version2Header)
	testutil.RequireNoError(t, err)
	version2Manifest, _ := hex.DecodeString("504d4553484d4602ac0202000123456789abcdef100147a2e2b90b757932a7")
	actual, err = decodeManifest(version2Manifest)
	testutil.RequireNoError(t, err)
	requireEqual(t, "entries of version 2", entries, actual.entries)
	version3Header, _ := hex.DecodeString("504d455348504b0309c335a7dad817b4")
	_, err = decodeEnvelope(packMagic, version3Header)
	testutil.RequireNoError(t, err)
	version3Manifest, _ := hex.DecodeString("504d4553484d4603ad02ac0202000123456789abcdef100147009c391fa86d1e6f9a")
	actual, err = decodeManifest(version3Manifest)
	testutil.RequireNoError(t, err)
	requireEqual(t, "contents of version 3", manifestContents{301, entries}, actual)
}

// Arbitrary bytes between two records must hide neither of them.
func FuzzScanSpans(f *testing.F) {
	const salt = 0x5a17
	records := makeRecords(KindClaim, 0, 2, 30)
	prefix := appendTestRecord(encodeEnvelope(packMagic, nil), records[0], salt)
	f.Add(prefix, uint32(0))
	f.Add([]byte(recordMagic+recordMagic), uint32(1))
	for shift := range uint32(2 * recordHeaderSize) { // puts the second header across the end of the read buffer
		f.Add([]byte{}, readAheadSize-uint32(len(prefix))+30-shift)
	}
	f.Fuzz(func(t *testing.T, inserted []byte, zeroCount uint32) {
		pack := appendTestRecord(slices.Concat(prefix, inserted, make([]byte, zeroCount%(2*readAheadSize))), records[1], salt)
		pack = append(pack, inserted...)
		var actual []Record
		window := packWindow{codec: &compression.Codec{}, file: bytes.NewReader(pack), salt: salt, end: int64(len(pack))}
		testutil.RequireNoError(t, window.scanSpans(packHeaderSize, func(current *span) error {
			if current.isIntact() {
				actual = append(actual, wrapData(current.header.kind, bytes.Clone(current.payload)))
			}
			return nil
		}))
		requireEqual(t, "records", records, actual)
	})
}

func FuzzDecodeManifest(f *testing.F) {
	seed := encodeManifest(manifestContents{6, map[packName]manifestEntry{{id: packID{1, 2}, salt: 3}: {4, true, 5, true}}})
	f.Add(seed)
	f.Add(seed[len(manifestMagic)+1 : len(seed)-checksumSize])
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, file := range [][]byte{data, encodeEnvelope(manifestMagic, data)} {
			if expected, err := decodeManifest(file); err == nil {
				actual, err := decodeManifest(encodeManifest(expected))
				testutil.RequireNoError(t, err)
				requireEqual(t, "entries", expected, actual)
			}
		}
	})
}

func FuzzDecodeRows(f *testing.F) {
	name := packName{id: packID{1, 2}, packClass: PackClassBulk, salt: 3}
	f.Add(appendPackName(nil, name), appendPackRow(nil, packRow{cursor: 1000, blobCount: 2}))
	f.Add([]byte(name.String()), appendLocation(nil, location{position: position{name.id, 16}, size: 100, kind: KindClaim}))
	f.Add([]byte{}, appendLocation(nil, location{position: position{name.id, 16}, size: 100, encoding: 1, plainSize: 900}))
	f.Fuzz(func(t *testing.T, key, value []byte) {
		if decoded, err := decodeLocation(value); err == nil {
			requireEqual(t, "location", value, appendLocation(nil, decoded))
		}
		if row, err := decodePackRow(append([]byte{tablePacks}, key...), value); err == nil {
			requireEqual(t, "pack row", slices.Concat(key, value), appendPackRow(appendPackName(nil, row.name), row))
		}
		if parsed, isValid := parsePackName(string(key)); isValid {
			requireEqual(t, "pack name", string(key), parsed.String())
		}
	})
}
