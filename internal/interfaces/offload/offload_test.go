package offload_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/interfaces/offload"
	"github.com/permanode-mesh/pmesh/internal/interfaces/offload/mhl"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestSafeCardIsOnThreeDevicesAndUnmodified(t *testing.T) {
	t.Parallel()
	servers := apitest.StartMesh(t, 3)
	files := fileMap{"CLIP/C001.mov": apitest.GenerateContent(1, 3<<20), "CLIP/cafe\u0301.xml": "text", "CLIP.bin": "", ".DS_Store": "hidden"}
	options := createCard(t, files)
	options.CopyCount = offload.DefaultCopyCount
	testutil.RequireNoError(t, os.Mkdir(filepath.Join(options.CardDirectory, "EMPTY"), 0o755))
	expectedCard := describeCard(t, options.CardDirectory)

	result := requireSafe(t, servers[0], options)
	testutil.RequireEqual(t, []int{4, 4, 3}, []int{result.FileCount, result.ImportedCount, result.Copies.CopyCount})
	testutil.RequireEqual(t, expectedCard, describeCard(t, options.CardDirectory))
	for _, server := range servers {
		for name, content := range files {
			testutil.RequireEqual(t, content, server.ReadFile(remoteDirectory+"/"+name))
		}
		_, err := server.GetEntry(t.Context(), remoteDirectory+"/EMPTY", client.ListOptions{})
		testutil.RequireNoError(t, err)
		server.Stop()
	}
}

func TestOffloadWaitsForTheThirdDevice(t *testing.T) {
	t.Parallel()
	servers := apitest.StartMesh(t, 3)
	servers[2].Stop()
	options := createCard(t, fileMap{"C001.mov": "clip"})
	ctx, cancel := context.WithCancel(t.Context())
	options.CopyCount, options.Observer = 3, hooks{"copies": cancel}
	_, err := offload.Run(ctx, servers[0].Client, options)
	testutil.RequireEqual(t, context.Canceled, err)

	options.Observer = hooks{"copies": func() { servers[2].Restart() }}
	testutil.RequireEqual(t, 3, requireSafe(t, servers[0], options).Copies.CopyCount)
}

func TestDamagedCopyIsRepairedBeforeItCounts(t *testing.T) {
	t.Parallel()
	servers := apitest.StartMesh(t, 2)
	content := apitest.GenerateContent(1, 1<<20)
	options := createCard(t, fileMap{"C001.mov": content})
	options.CopyCount = 2
	requireSafe(t, servers[0], options)
	servers[1].Node.FlipStoredBit([]byte(content[:16]), 0)
	requireSafe(t, servers[0], options)
	servers[0].Stop()
	testutil.RequireEqual(t, content, servers[1].ReadFile(remoteDirectory+"/C001.mov"))
}

func TestDamageFoundByReadBackIsRepairedFromTheCard(t *testing.T) {
	server, content := startPeer(t), apitest.GenerateContent(1, 1<<20)
	options := createCard(t, fileMap{"C001.mov": content})
	options.Observer = hooks{"reading back": func() { server.Node.FlipStoredBit([]byte(content[:16]), 0) }}
	requireUnsafe(t, server, options, "back from the store")
	testutil.RequireEqual(t, 1, requireSafe(t, server, options).ImportedCount)
}

func TestInterruptedOffloadResumes(t *testing.T) {
	server := startPeer(t)
	options := createCard(t, fileMap{"C001.mov": "first", "C002.mov": "second"})
	options.Observer = hooks{"reading back": server.Stop}
	requireUnsafe(t, server, options, "request to the peer")
	server = server.Restart()
	deleteFile := func(name string) {
		_, err := server.Delete(t.Context(), remoteDirectory+"/"+name, client.DeleteOptions{})
		testutil.RequireNoError(t, err)
	}

	deleteFile("C002.mov") // The state after an interruption between two files.
	result := requireSafe(t, server, options)
	testutil.RequireEqual(t, 1, result.ImportedCount)

	deleteFile(mhl.ChainPath) // The state after an interruption between the manifest and the chain.
	options.ToolVersion = "later"
	testutil.RequireEqual(t, result.Copies.Fingerprint, requireSafe(t, server, options).Copies.Fingerprint)

	expectedClaimCount := countClaims(t, server) + 1 // One claim protects all files from a delete that has yet to arrive.
	testutil.RequireEqual(t, result.Manifest, requireSafe(t, server, options).Manifest)
	testutil.RequireEqual(t, expectedClaimCount, countClaims(t, server))

	writeFiles(t, options.CardDirectory, fileMap{"C003.mov": "third"})
	manifest := server.ReadFile(requireSafe(t, server, options).Manifest)
	testutil.RequireEqual(t, []string{"verified", "verified", "original"}, findSubmatches(`action="(\w+)"`, manifest))
}

func TestRepeatedOffloadSurvivesADeleteThatItDidNotSee(t *testing.T) {
	t.Parallel()
	servers := apitest.StartMesh(t, 2)
	options := createCard(t, fileMap{"C001.mov": "clip"})
	options.CopyCount = 2
	manifest := requireSafe(t, servers[0], options).Manifest
	servers[0].Stop()
	_, err := servers[1].Delete(t.Context(), remoteDirectory, client.DeleteOptions{Recursive: true})
	testutil.RequireNoError(t, err)
	servers[1].Stop()

	first := servers[0].Restart()
	options.CopyCount = 1
	requireSafe(t, first, options)
	expectedClaimCount := countClaims(t, first) + 1
	servers[1].Restart()
	testutil.WaitUntil(t, func() error {
		if actual := countClaims(t, first); actual != expectedClaimCount {
			return fmt.Errorf("expected %d claims, actual %d", expectedClaimCount, actual)
		}
		return nil
	})
	testutil.RequireEqual(t, "clip", first.ReadFile(remoteDirectory+"/C001.mov"))
	testutil.RequireContains(t, first.ReadFile(manifest), "C001.mov")
}

func TestPeerGivesNoSafeVerdictForARefusedCard(t *testing.T) {
	server := startPeer(t)
	options := createCard(t, fileMap{"C001.mov": "abd"}.addHistory("", clipHashes))
	for _, expected := range []bool{false, true} {
		options.AcceptsMismatches = expected
		result, _ := offload.Run(t.Context(), server.Client, options)
		verdicts, err := server.ListVerdicts(t.Context(), remoteDirectory)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, []bool{expected, expected}, []bool{result.SafeToErase, verdicts.SafeToErase})
	}
}

func TestDifferentCardIsRefusedBeforeAnyWrite(t *testing.T) {
	server := startPeer(t)
	requireSafe(t, server, createCard(t, fileMap{"CLIP/C001.mov": "card 1"}))
	expectedClaimCount := countClaims(t, server)
	for _, files := range []fileMap{
		{"A.mov": "new", "CLIP/C001.mov": "card 2"}, {"CLIP/C001.mov": "other size"}, {"C002.mov": "other name"}, {"CLIP": "other type"},
	} {
		requireUnsafe(t, server, createCard(t, files), "its own directory")
	}
	testutil.RequireEqual(t, expectedClaimCount, countClaims(t, server))
}

func TestConcurrentOffloadsOverwriteNothing(t *testing.T) {
	server := startPeer(t)
	for round := range 10 {
		directory := fmt.Sprint("film/card", round)
		var results [4]offload.Result
		var runs errgroup.Group
		start, listed := make(chan struct{}), make(chan struct{})
		for index := range results {
			options := createCard(t, fileMap{"C001.mov": fmt.Sprint("card ", index)})
			options.RemotePath, options.Observer = directory, hooks{"importing": func() { listed <- struct{}{}; <-start }}
			runs.Go(func() (err error) {
				results[index], err = offload.Run(t.Context(), server.Client, options)
				return err
			})
			<-listed
		}
		close(start)
		testutil.RequireContains(t, fmt.Sprint(runs.Wait()), "already has different content")
		var safeContents []string
		for index, result := range results {
			if result.SafeToErase {
				safeContents = append(safeContents, fmt.Sprint("card ", index))
			}
		}
		testutil.RequireEqual(t, []string{server.ReadFile(directory + "/C001.mov")}, safeContents)
		versions, err := server.ListHistory(t.Context(), directory+"/C001.mov")
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, 1, len(versions))
	}
}

func TestOffloadsOnSeparatedDevicesKeepBothCards(t *testing.T) {
	t.Parallel()
	servers := apitest.StartMesh(t, 2)
	servers[1].Stop()
	requireSafe(t, servers[0], createCard(t, fileMap{"C001.mov": "card 1"}))
	servers[0].Stop()
	second := servers[1].Restart()
	requireSafe(t, second, createCard(t, fileMap{"C001.mov": "card 2"}))
	servers[0].Restart()
	testutil.WaitUntil(t, func() error {
		var contents []string
		for entry, err := range second.ListEntries(t.Context(), remoteDirectory, client.ListOptions{}) {
			testutil.RequireNoError(t, err)
			if entry.Type == apitype.TypeFile && entry.Complete {
				contents = append(contents, second.ReadFile(remoteDirectory+"/"+entry.Name))
			}
		}
		if actual := fmt.Sprint(contents); actual != "[card 2 card 1]" { // The later version is listed before its conflict copy.
			return fmt.Errorf("expected both cards, actual %s", actual)
		}
		return nil
	})
}

func TestChangeDuringOffloadIsUnsafe(t *testing.T) {
	server := startPeer(t)
	deleteClip := func(options offload.Options) {
		_, err := server.Delete(t.Context(), options.RemotePath+"/C001.mov", client.DeleteOptions{})
		testutil.RequireNoError(t, err)
	}
	for index, testCase := range []struct {
		phase, expectedMessage string
		applyChange            func(offload.Options)
	}{
		{"reading back", "second read", func(options offload.Options) { writeFiles(t, options.CardDirectory, fileMap{"C001.mov": "clop"}) }},
		{"reading back", "deleted during", deleteClip},
		{"copies", "deleted during", deleteClip},
		{"copies", "was replaced", func(options offload.Options) { server.WriteFile(options.RemotePath+"/C001.mov", "clop") }},
		{"copies", "added or changed", func(options offload.Options) { writeFiles(t, options.CardDirectory, fileMap{"C002.mov": "new"}) }},
		{"copies", "cannot confirm", func(options offload.Options) { testutil.RequireNoError(t, os.RemoveAll(options.CardDirectory)) }},
	} {
		options := createCard(t, fileMap{"C001.mov": "clip"})
		options.RemotePath, options.Observer = fmt.Sprint("film/card", index), hooks{testCase.phase: func() { testCase.applyChange(options) }}
		requireUnsafe(t, server, options, testCase.expectedMessage)
	}
}

func TestInvalidArgumentsAreRefused(t *testing.T) {
	server := startPeer(t)
	requireUnsafe(t, server, createCard(t, nil), "has no files")
	server.WriteFile("film/file", "content")
	options := createCard(t, fileMap{"C001.mov": "clip"})
	for remotePath, expectedMessage := range map[string]string{"film/file": "not a directory", "unknown/A001": "unknown", "film/../A001": "..", "": "project name"} {
		options.RemotePath = remotePath
		requireUnsafe(t, server, options, expectedMessage)
	}
}

func TestStoredFilesAndConflictCopiesGetNoNewVersion(t *testing.T) {
	server := startPeer(t)
	base := server.WriteFile(remoteDirectory+"/take.wav", "\x00base")
	for _, content := range []string{"\x00first", "\x00second"} {
		_, err := server.PutFile(t.Context(), remoteDirectory+"/take.wav", strings.NewReader(content), client.PutOptions{Base: base.Claim})
		testutil.RequireNoError(t, err)
	}
	listTakes := func() []apitype.Entry {
		page, err := server.GetEntry(t.Context(), remoteDirectory, client.ListOptions{Prefix: "take"})
		testutil.RequireNoError(t, err)
		return page.Entries
	}
	expected := listTakes()
	requireSafe(t, server, createCard(t, fileMap{expected[0].Name: "\x00second", expected[1].Name: "\x00first"}))
	testutil.RequireEqual(t, expected, listTakes())
	requirePeerVerdict(t, server, remoteDirectory, true)
}
