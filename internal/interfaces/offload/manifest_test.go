package offload_test

import (
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/interfaces/offload/mhl"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// The records are those of a file C001.mov with the content "abc".
const (
	md5Element     = `<md5 action="original">900150983cd24fb0d6963f7d28e17f72</md5>`
	clipHashes     = `<hashes><hash><path size="3">C001.mov</path>` + md5Element + `</hash></hashes>`
	legacyManifest = `<hashlist version="1.1"><hash><file>C001.mov</file><size>3</size>` + md5Element + `</hash></hashlist>`
)

func TestManifestHashesMatchXXHSum(t *testing.T) {
	server := startPeer(t)
	options := createCard(t, fileMap{"1.mov": apitest.GenerateContent(1, 3<<20+1), "2/short.xml": "abc", "3.bin": ""})
	manifest := server.ReadFile(requireSafe(t, server, options).Manifest)
	names := findSubmatches(`<path size[^>]+>([^<]+)</path>`, manifest)
	testutil.RequireEqual(t, []string{"1.mov", "2/short.xml", "3.bin"}, names)
	var expected []string
	for _, name := range names {
		expected = append(expected, strings.Fields(testutil.RunProgram(t, "xxhsum", "-q", "-H1", filepath.Join(options.CardDirectory, name)))[0])
	}
	testutil.RequireEqual(t, expected, findSubmatches(`">(\w+)</xxh64>`, manifest))
}

func TestManifestsValidateAgainstSchema(t *testing.T) {
	schemaDirectory := os.Getenv("PMESH_ASCMHL_SCHEMA_DIRECTORY")
	if schemaDirectory == "" {
		t.Skip("PMESH_ASCMHL_SCHEMA_DIRECTORY does not name the xsd directory of github.com/ascmitc/mhl")
	}
	server, outputDirectory := startPeer(t), t.TempDir()
	validateFile := func(schemaName, remotePath string) {
		writeFiles(t, outputDirectory, fileMap{"document.xml": server.ReadFile(remotePath)})
		testutil.RunProgram(t, "xmllint", "--nonet", "--noout", "--schema", filepath.Join(schemaDirectory, schemaName), filepath.Join(outputDirectory, "document.xml"))
	}
	for remotePath, files := range map[string]fileMap{
		"film/new":      {"a & b/caf\u00e9.mov": "abc", "empty": ""},
		"film/extended": fileMap{"C001.mov": "abc"}.addHistory("", clipHashes),
		"film/failed":   fileMap{"C001.mov": "abd"}.addHistory("", clipHashes),
		"film/nested":   fileMap{"A/C001.mov": "abc"}.addHistory("A/", clipHashes),
	} {
		options := createCard(t, files)
		options.RemotePath, options.AcceptsMismatches = remotePath, true
		validateFile("ASCMHL.xsd", requireSafe(t, server, options).Manifest)
		validateFile("ASCMHLDirectory__combined.xsd", remotePath+"/"+mhl.ChainPath)
	}
}

func TestNestedHistoriesAreExtended(t *testing.T) {
	server := startPeer(t)
	renamed := `<processinfo><ignore><pattern>*.RMD</pattern></ignore></processinfo>` +
		`<hashes><hash><path>C002.mov</path>` + md5Element + `<previousPath>C001.mov</previousPath></hash></hashes>`
	options := createCard(t, fileMap{"A/C002.mov": "abc", "A/C002.RMD": "ignored", "report.txt": "text"}.addHistory("A/", clipHashes, renamed))
	result := requireSafe(t, server, options)
	testutil.RequireEqual(t, 1, result.CheckedCount)

	root := server.ReadFile(result.Manifest)
	names := findSubmatches(`>([^<]+)</path>`, root)
	testutil.RequireContains(t, strings.Join(names, " "), "report.txt A A/ascmhl/0003_A_")
	nested := server.ReadFile(remoteDirectory + "/" + names[2])
	testutil.RequireContains(t, root, computeC4(nested))
	testutil.RequireContains(t, nested, `<md5 action="verified">`, `<xxh64 action="verified">`, "*.RMD")
	testutil.RequireEqual(t, []string{"C002.mov"}, findSubmatches(`>([^<]+)</path>`, nested))
	testutil.RequireEqual(t, "ignored", server.ReadFile(remoteDirectory+"/A/C002.RMD"))
	testutil.RequireContains(t, server.ReadFile(remoteDirectory+"/A/"+mhl.ChainPath), "0001_card", "0002_card", computeC4(nested))
	testutil.RequireEqual(t, result.Copies.Fingerprint, requireSafe(t, server, options).Copies.Fingerprint)
}

func TestLegacyManifestIsRelativeToItsDirectory(t *testing.T) {
	server := startPeer(t)
	result := requireSafe(t, server, createCard(t, fileMap{"A/C001.mov": "abc", "A/CARD.MHL": legacyManifest, "A/._CARD.MHL": "attributes"}))
	testutil.RequireEqual(t, 1, result.CheckedCount)
}

func TestMismatchIsUnsafeUnlessAccepted(t *testing.T) {
	server := startPeer(t)
	const manifestName = "ascmhl/0001_card_2026-01-02_030405Z.mhl"
	edited, absent := fileMap{"C001.mov": "abc"}.addHistory("", clipHashes), fileMap{"C001.mov": "abc"}.addHistory("", clipHashes)
	edited[manifestName] += "\n"
	delete(absent, manifestName)
	nested := fileMap{"A/C001.mov": "abc", "report.txt": "text"}.addHistory("A/", clipHashes)
	nested.addHistory("", "<references><hashlistreference><path>A/"+manifestName+"</path><c4>"+computeC4(nested["A/"+manifestName])+"</c4></hashlistreference></references>")
	withoutCard, withoutHistory, withoutChain := maps.Clone(nested), maps.Clone(nested), maps.Clone(nested)
	maps.DeleteFunc(withoutCard, func(name, _ string) bool { return strings.HasPrefix(name, "A/") })
	maps.DeleteFunc(withoutHistory, func(name, _ string) bool { return strings.HasPrefix(name, "A/ascmhl") })
	withoutHistory["A/C001.mov"] = "abd"
	delete(withoutChain, "A/"+mhl.ChainPath)
	withOtherHistory := maps.Clone(nested).addHistory("A/", "<hashes/>")
	for expectedMessage, files := range map[string]fileMap{
		"its md5 is":                          fileMap{"C001.mov": "abd"}.addHistory("", clipHashes),
		"not on the card":                     fileMap{"C002.mov": "abc"}.addHistory("", clipHashes),
		"its C4 id is":                        edited,
		"is absent":                           absent,
		"another manifest references it":      withoutCard,
		"references it, but it is not":        withoutHistory,
		"the manifest that references it has": withOtherHistory,
		`"EMPTY" failed`:                      fileMap{"C001.mov": "abc"}.addHistory("", "<hashes><directoryhash><path>EMPTY</path></directoryhash></hashes>"),
		"its size is":                         {"C001.mov": "ab", "card.mhl": legacyManifest},
		"syntax error":                        {"C001.mov": "abc", "card.mhl": legacyManifest[:50]},
		"outside.mov":                         {"card.mhl": strings.ReplaceAll(legacyManifest, "C001", "../outside")},
	} {
		options := createCard(t, files)
		options.RemotePath = "film/" + expectedMessage
		for range 2 {
			requireUnsafe(t, server, options, "differs from its MHL manifests")
		}
		options.AcceptsMismatches = true
		result := requireSafe(t, server, options)
		testutil.RequireEqual(t, 0, result.ImportedCount)
		testutil.RequireContains(t, strings.Join(result.Mismatches, "\n"), expectedMessage)
		testutil.RequireEqual(t, result.CheckedCount == 1, strings.Contains(server.ReadFile(result.Manifest), `action="failed"`))
	}
	requireUnsafe(t, server, createCard(t, withoutChain), "differs from its MHL manifests")
}

// The expected hashes are those of the ASC MHL reference implementation for the same tree.
func TestDirectoryHashesOmitSystemFiles(t *testing.T) {
	server := startPeer(t)
	options := createCard(t, fileMap{"A/C001.mov": "abc", "A/._C001.mov": "attributes", "A/B/empty": "", "report.txt": "text", "Thumbs.db": "cache"})
	manifest := server.ReadFile(requireSafe(t, server, options).Manifest)
	testutil.RequireEqual(t, []string{"A/B/empty", "A/C001.mov", "report.txt", "A/B", "A"}, findSubmatches(`>([^<]+)</path>`, manifest))
	testutil.RequireEqual(t, []string{"2355acea4a45bd70", "0c2f4cdc7ccc7b9b"}, findSubmatches(`<xxh64>(\w+)<`, manifest)[:2])
	testutil.RequireEqual(t, "cache", server.ReadFile(remoteDirectory+"/Thumbs.db"))
}

func TestSealedCardsOfOtherProgramsMatch(t *testing.T) {
	server := startPeer(t)
	utf16Manifest, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(`<?xml version="1.0" encoding="UTF-16"?>` + legacyManifest)
	testutil.RequireNoError(t, err)
	rename := func(name string) string { return strings.ReplaceAll(clipHashes, "C001.mov", name) }
	for expectedText, files := range map[string]fileMap{
		"<md5":                          {"C001.mov": "abc", "card.mhl": utf16Manifest},
		"<previousPath>cafe\u0301.mov<": fileMap{"cafe\u0301.mov": "abc"}.addHistory("", rename("cafe\u0301.mov")),
		">link.mov</path>":              fileMap{"C001.mov": "abc"}.addHistory("", rename("link.mov")),
		">Thumbs.db</path>":             fileMap{"Thumbs.db": "abc"}.addHistory("", rename("Thumbs.db")),
	} {
		options := createCard(t, files)
		options.RemotePath = "film/" + computeC4(expectedText)
		testutil.RequireNoError(t, os.Symlink("C001.mov", filepath.Join(options.CardDirectory, "link.mov")))
		result := requireSafe(t, server, options)
		testutil.RequireEqual(t, 1, result.CheckedCount)
		testutil.RequireContains(t, server.ReadFile(result.Manifest), expectedText)
		testutil.RequireEqual(t, result.Manifest, requireSafe(t, server, options).Manifest)
	}
}

func TestManifestOmitsWhatSyncedFoldersOmitOrRewrite(t *testing.T) {
	server, database := startPeer(t), "SQLite format 3\x00"+string(make([]byte, 496))
	files := fileMap{"C001.mov": "clip", "C002.TMP": "part", ".pmesh-tmp-1": "part", ".git/index.lock": "", "closed.db": database, "open.db": database, "open.db-wal": ""}
	manifest := server.ReadFile(requireSafe(t, server, createCard(t, files)).Manifest)
	testutil.RequireEqual(t, []string{"C001.mov", "closed.db"}, findSubmatches(`<path size[^>]+>([^<]+)</path>`, manifest))
	testutil.RequireEqual(t, "part", server.ReadFile(remoteDirectory+"/C002.TMP"))
}

func TestAbsentDirectoryOfAStandaloneManifestIsAMismatch(t *testing.T) {
	const manifest = `<hashlist version="2.0" xmlns="urn:ASC:MHL:v2.0"><hashes><directoryhash><path>EMPTY</path></directoryhash></hashes></hashlist>`
	server, options := startPeer(t), createCard(t, fileMap{"A/card.mhl": manifest})
	requireUnsafe(t, server, options, "differs from its MHL manifests")
	testutil.RequireNoError(t, os.Mkdir(filepath.Join(options.CardDirectory, "A/EMPTY"), 0o755))
	requireSafe(t, server, options)
}

func TestCardOfOnlyIgnoredFilesNamesNoManifest(t *testing.T) {
	testutil.RequireEqual(t, "", requireSafe(t, startPeer(t), createCard(t, fileMap{"C001.TMP": "part"})).Manifest)
}

func TestAbsentFileThatAManifestListsAsFailedIsAMismatch(t *testing.T) {
	t.Parallel()
	const hashes = `<hashes><hash><path size="4">C002.mov</path><xxh64 action="failed">0000000000000000</xxh64></hash></hashes>`
	for name, files := range map[string]fileMap{
		"stand-alone": {"card.mhl": `<hashlist version="2.0" xmlns="urn:ASC:MHL:v2.0">` + hashes + `</hashlist>`},
		"history":     fileMap{}.addHistory("", hashes),
	} {
		t.Run(name, func(t *testing.T) {
			server, options := startPeer(t), createCard(t, files)
			requireUnsafe(t, server, options, "differs from its MHL manifests")
			writeFiles(t, options.CardDirectory, fileMap{"C002.mov": "clip"})
			requireSafe(t, server, options)
		})
	}
}
