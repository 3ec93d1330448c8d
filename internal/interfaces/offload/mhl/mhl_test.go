package mhl

import (
	"fmt"
	"maps"
	"slices"
	"testing"
)

func buildManifest(hashes string) string {
	return `<m:hashlist version="2.0" xmlns:m="urn:ASC:MHL:v2.0" xmlns="urn:ASC:MHL:v2.0"><hashes>` + hashes + `</hashes></m:hashlist>`
}

// listValidManifests returns a manifest of each hash type for the file "A/caf\u00e9" with the content "abc".
// The digests are those of md5sum, sha1sum, xxhsum and, for C4, the ASC MHL reference implementation.
func listValidManifests() (manifests []string) {
	for _, element := range []string{
		"<c4>c45S4rnaTNWonxss1u8LzsaJdEph1AJhWUF4sh2waXKMsutyfAxg4ybUeuXVWS9HdNcEypmeXn8FZGonD4w1rj9DZp</c4>",
		"<md5>900150983cd24fb0d6963f7d28e17f72</md5>",
		"<sha1>a9993e364706816aba3e25717850c26c9cd0d89d</sha1>",
		"<xxh128>06b05ab6733a618578af5f94892f3950</xxh128>",
		"<xxh3>78af5f94892f3950</xxh3>",
		"<xxh64>\r\n 44BC2CF5AD770999 </xxh64><metadata><camera/></metadata>",
	} {
		manifests = append(manifests, "\ufeff"+buildManifest("<hash><path>./A/cafe\u0301</path>"+element+"</hash>"))
	}
	for _, element := range []string{
		"<md5>900150983cd24fb0d6963f7d28e17f72</md5>",
		"<sha1>a9993e364706816aba3e25717850c26c9cd0d89d</sha1>",
		"<xxhash>0852579327</xxhash>",
		"<xxhash64>990977adf52cbc44</xxhash64>",
		"<xxhash64>44bc2cf5ad770999</xxhash64>",
		"<xxhash64be>44bc2cf5ad770999</xxhash64be>",
		"<size>3</size><null/>",
	} {
		manifests = append(manifests, `<?xml version="1.0" encoding="ISO-8859-1"?><hashlist version="1.1">`+"<hash><file>A\\caf\xe9</file>"+element+"</hash></hashlist>")
	}
	return manifests
}

func verifyContent(record Record, content string) error {
	hasher := NewHasher([]Record{record})
	fmt.Fprint(hasher, content)
	return record.VerifyFile(int64(len(content)), hasher.ComputeDigests())
}

func TestEveryHashTypeAcceptsOnlyItsContent(t *testing.T) {
	for _, text := range listValidManifests() {
		manifest, err := ParseManifest([]byte(text))
		if err != nil || len(manifest.Records) != 1 || manifest.Records[0].Path != "A/caf\u00e9" {
			t.Fatalf("%s: expected one record, actual %+v and error %v", text, manifest, err)
		}
		if err := verifyContent(manifest.Records[0], "abc"); err != nil {
			t.Errorf("%s: expected a match, actual %v", text, err)
		}
		if verifyContent(manifest.Records[0], "abcd") == nil {
			t.Errorf("%s: expected a mismatch for other content", text)
		}
	}
}

func TestManifestThatCannotBeCheckedIsAnError(t *testing.T) {
	for _, text := range []string{
		"", "<html/>", `<hashlist version="3.0"/>`, buildManifest("<hash><path>a</path><crc32>1</crc32></hash>"),
		`<hashlist version="1.0"><hash><file>a</file><md5/></hash></hashlist>`,
		`<hashlist version="1.0"><hash><file>a</file><xxhash>ff</xxhash></hash></hashlist>`,
	} {
		if actual, err := ParseManifest([]byte(text)); err == nil {
			t.Errorf("%q: expected an error, actual %+v", text, actual)
		}
	}
}

func TestHistoryFollowsRenamesAndOmitsFailedRecords(t *testing.T) {
	history := NewHistory()
	for _, hashes := range []string{
		`<hash><path>A/1</path><xxh64 action="original">1</xxh64></hash><hash><path>AB/1</path><xxh64 action="original">2</xxh64></hash>`,
		`<hash><path>A/2</path><xxh64 action="failed">3</xxh64><previousPath>A/1</previousPath></hash>`,
		`<directoryhash><path>B</path><content/><structure/><previousPath>A</previousPath></directoryhash>`,
	} {
		data := []byte(buildManifest(hashes))
		if err := history.LoadGeneration(Generation{Reference: Reference{C4: ComputeC4(data)}}, data); err != nil {
			t.Fatal(err)
		}
	}
	expected, actual := []string{"AB/1", "B/2"}, slices.Sorted(maps.Keys(history.Records))
	if records := history.Records["B/2"]; !slices.Equal(expected, actual) || len(records) != 1 || records[0].Action != ActionOriginal {
		t.Fatalf("expected one original record for each of %q, actual %+v", expected, history.Records)
	}
}

func FuzzParseManifest(f *testing.F) {
	for _, text := range listValidManifests() {
		f.Add([]byte(text))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		history := NewHistory()
		_ = history.LoadGeneration(Generation{Reference: Reference{C4: ComputeC4(data)}}, data)
		for filePath, records := range history.Records {
			if record := records[0]; !history.IsIgnored(filePath, false) && len(record.Digests) > 0 && verifyContent(record, "abc") == nil && verifyContent(record, "abd") == nil {
				t.Fatalf("record %+v matches two contents", record)
			}
		}
	})
}

func FuzzParseChain(f *testing.F) {
	f.Add([]byte(`<ascmhldirectory xmlns="urn:ASC:MHL:DIRECTORY:v2.0"><hashlist sequencenr="1"><path>a &amp; b</path><c4>c4</c4></hashlist></ascmhldirectory>`))
	f.Fuzz(func(t *testing.T, data []byte) {
		expected, err := ParseChain(data)
		if err != nil {
			return
		}
		encoded, _ := expected.Encode()
		if actual, err := ParseChain(encoded); err != nil || !slices.Equal(expected, actual) {
			t.Fatalf("expected %+v, actual %+v and error %v", expected, actual, err)
		}
	})
}
