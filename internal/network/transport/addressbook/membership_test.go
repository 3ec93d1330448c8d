package addressbook

import (
	"bytes"
	"crypto/ed25519"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/base/endpoint"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestRecordsOfRevokedDevicesAreBounded(t *testing.T) {
	const deviceCount = MaxNonMemberCount + 100
	directory, isRevoked := t.TempDir(), false
	isMember := func(claim.DeviceID) bool { return !isRevoked }
	book, err := Open(directory, isMember)
	testutil.RequireNoError(t, err)
	for index := range deviceCount {
		_, err = book.Merge(createList(index, 1))
		testutil.RequireNoError(t, err)
	}
	testutil.RequireNoError(t, book.Save())
	isRevoked = true
	book.UpdateMembership()
	reopened, err := Open(directory, isMember)
	testutil.RequireNoError(t, err)
	for _, actual := range []*Book{book, reopened} {
		testutil.RequireIdentical(t, "records", MaxNonMemberCount, len(actual.records))
		testutil.RequireIdentical(t, "members", 0, len(actual.ListMembers()))
		requireLocation(t, actual, deviceCount-1, createLocation(1))
	}
}

func TestOverlongRecordListIsRefused(t *testing.T) {
	_, err := openBook(t, t.TempDir()).Merge(bytes.Repeat(createList(0, 1), maxRecordCount+1))
	testutil.RequireErrorIs(t, codec.ErrMalformed, err)
}

func TestRecordKeepsLaterFields(t *testing.T) {
	key, expected := createKey(0), createLocation(1)
	expected.HostName, expected.Reported = endpoint.Endpoint{Host: "nas.example.org", Port: 1}, endpoint.Endpoint{Host: "2001:db8::2", Port: 2}
	data := signRecord(key, 1, expected)
	data = codec.AppendField(data[:len(data)-ed25519.SignatureSize], 77, "later")
	list := codec.AppendBytes(nil, append(data, ed25519.Sign(key, append([]byte(signaturePrefix), data...))...))
	book := openBook(t, t.TempDir(), list)
	requireLocation(t, book, 0, expected)
	testutil.RequireEqual(t, list, book.EncodeRecords(claim.GetDeviceID(key)))
}

func TestCacheOfVersion1GivesItsAddresses(t *testing.T) {
	book, err := Open("../../../tools/compatibility/testdata/format1/peer", AcceptAll)
	testutil.RequireNoError(t, err)
	devices := book.ListDevices()
	testutil.RequireIdentical(t, "has records", true, len(devices) > 0)
	for _, device := range devices {
		testutil.RequireIdentical(t, "record version", 1, book.records[device].data[0])
		testutil.RequireIdentical(t, "has an address", true, len(book.Lookup(device).Addresses) > 0)
	}
}
