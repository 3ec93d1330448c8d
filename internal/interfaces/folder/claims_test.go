//go:build linux

package folder_test

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/foldertest"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// Equal files that were added apart are one entry, whose claim need not be one of its own permanode.
func TestChangesToMergedEntries(t *testing.T) {
	a, b := startPair(t, linux, nil)
	runApart := func(changeA, changeB func(path string)) {
		b.setConnected(false)
		for path := range foldertest.GenerateFiles("clip", 20) {
			changeA(path)
			changeB(path)
		}
		a.scanFolder()
		b.scanFolder()
		b.setConnected(true)
		syncDevices(a, b)
	}
	runApart(func(path string) { a.WriteFile(path, "v1") }, func(path string) { b.WriteFile(path, "v1") })
	runApart(func(path string) { a.WriteFile(path, "v2") }, func(string) {})
	expectContents(slices.Repeat([]string{"v2"}, 20), a, b)
}

// signClaim returns a claim of another device that no peer has yet.
func (d *device) signClaim(timestamp int64, nonces []claim.Nonce, operations ...claim.Operation) *claim.Claim {
	body := claim.Body{Project: d.project, Timestamp: timestamp, Permanodes: nonces, Operations: operations}
	signed, err := claim.Sign(body, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
	d.requireNoError(err)
	return signed
}

func setLocation(permanode, parent blob.Ref, name string, superseded ...blob.Ref) claim.Operation {
	return claim.Operation{Permanode: permanode, Key: claim.KeyLocation, Value: claim.Location{Parent: parent, Name: name}.Encode(), Supersedes: superseded}
}

func (d *device) importClaims(claims ...*claim.Claim) {
	d.requireNoError(d.node.Replica().ImportClaims(d.T.Context(), claims))
}

func (d *device) setClaimTimeout(timeout time.Duration) {
	d.stopSync()
	d.claimTimeout = timeout
	d.startSync()
}

func TestEntriesOfAbsentClaimsAreWrittenOnlyAfterATimeout(t *testing.T) {
	devices, _ := startDevices(t, linux)
	a := devices[0]
	a.setClaimTimeout(time.Hour)
	a.WriteFiles(snapshot{"moved": "v0", "edited": "v1", "other": "v2"})
	a.scanFolder()
	nonce, edited, newValue := claim.NewNonce(), a.getEntry("edited"), a.getEntry("other").Content.Encode()
	directory := claim.ComputePermanodeRef(nonce)
	mkdir := a.signClaim(1, []claim.Nonce{nonce},
		claim.Operation{Permanode: directory, Key: claim.KeyLocation, Value: claim.Location{Name: "day1"}.Encode()},
		claim.Operation{Permanode: directory, Key: claim.KeyDirectory, Value: []byte{}})
	move := a.signClaim(2, nil, claim.Operation{
		Permanode: a.getEntry("moved").Permanode, Key: claim.KeyLocation, Value: claim.Location{Parent: directory, Name: "moved"}.Encode(),
		Supersedes: []blob.Ref{a.getEntry("moved").Claim},
	})
	signEdit := func(offset int64, value []byte, superseded blob.Ref) *claim.Claim {
		return a.signClaim(edited.Timestamp+offset, nil, claim.Operation{Permanode: edited.Permanode, Key: claim.KeyContent, Value: value, Supersedes: []blob.Ref{superseded}})
	}
	firstEdit := signEdit(1, newValue, edited.Claim)
	a.importClaims(move, signEdit(2, newValue, firstEdit.Ref))
	a.waitForScan()
	a.waitForStatus(apitype.FolderSyncing, "directory whose claim has not arrived", "may end this conflict", "kept until its version is written")
	a.requireNoError(a.Compare(snapshot{"moved": "v0", "edited": "v1", "other": "v2"}))

	a.setClaimTimeout(time.Millisecond)
	orphanName := fold.FormatConflictName("recovered", directory)
	expectFiles(snapshot{orphanName + "/moved": "v0", "edited": "v2", formatConflictName("edited", "v1"): "v1", "other": "v2"}, a)
	a.WriteFiles(snapshot{orphanName + "/moved": "v3", orphanName + "/added": "v4"})
	a.scanFolder()
	a.importClaims(mkdir, firstEdit)
	expected := snapshot{"day1/moved": "v3", "day1/added": "v4", "edited": "v2", "other": "v2"}
	expectFiles(expected, a)

	// A superseded claim that has arrived holds nothing back, even if it never wrote to the register.
	a.setClaimTimeout(time.Hour)
	a.importClaims(signEdit(0, edited.Content.Encode(), mkdir.Ref))
	expected[formatConflictName("edited", "v1")] = "v1"
	expectFiles(expected, a)
}

func TestWaitForContentEndsWhenTheFileMovesAway(t *testing.T) {
	devices, _ := startDevices(t, linux)
	a, nonce := devices[0], claim.NewNonce()
	setName := func(name string, superseded ...blob.Ref) claim.Operation {
		return claim.Operation{Permanode: claim.ComputePermanodeRef(nonce), Key: claim.KeyLocation, Value: claim.Location{Name: name}.Encode(), Supersedes: superseded}
	}
	add := a.signClaim(1, []claim.Nonce{nonce}, setName("clip"), claim.Operation{
		Permanode: claim.ComputePermanodeRef(nonce), Key: claim.KeyContent, Value: claim.Content{Root: tree.ComputeChunkRoot([]byte("absent"))}.Encode(),
	})
	a.importClaims(add)
	a.waitForStatus(apitype.FolderSyncing, "waiting for its content")
	a.importClaims(a.signClaim(2, nil, setName("ignored.tmp", add.Ref)))
	a.waitForStatus(apitype.FolderSynced)
}

func TestChildrenLeaveWithOneMemberOfAMergedDirectory(t *testing.T) {
	devices, _ := startDevices(t, linux)
	a := devices[0]
	a.WriteFile("source", "v1")
	a.scanFolder()
	expected, creations := snapshot{"source": "v1"}, map[blob.Ref]*claim.Claim{}
	for range 2 {
		nonces := []claim.Nonce{claim.NewNonce(), claim.NewNonce()}
		directory, file := claim.ComputePermanodeRef(nonces[0]), claim.ComputePermanodeRef(nonces[1])
		creations[directory] = a.signClaim(1, nonces, setLocation(directory, blob.Ref{}, "day1"), setLocation(file, directory, directory.String()),
			claim.Operation{Permanode: directory, Key: claim.KeyDirectory, Value: []byte{}},
			claim.Operation{Permanode: file, Key: claim.KeyContent, Value: a.getEntry("source").Content.Encode()})
		a.importClaims(creations[directory])
		expected["day1/"+directory.String()] = "v1"
	}
	expectFiles(expected, a)
	delete(creations, a.getEntry("day1").Permanode)
	for directory, creation := range creations {
		a.importClaims(a.signClaim(2, nil, setLocation(directory, blob.Ref{}, "ignored.tmp", creation.Ref)))
		delete(expected, "day1/"+directory.String())
	}
	expectFiles(expected, a)
}

func TestEditOfAFileInAnUnwritableOrphanIsPublished(t *testing.T) {
	devices, _ := startDevices(t, linux)
	a := devices[0]
	a.setClaimTimeout(time.Millisecond)
	a.WriteFiles(snapshot{".pmeshignore": "recovered.*", "cut": "v1"})
	a.scanFolder()
	a.stopSync()
	entry := a.getEntry("cut")
	a.importClaims(a.signClaim(2, nil, claim.Operation{
		Permanode: entry.Permanode, Key: claim.KeyLocation, Value: claim.Location{Parent: blob.Ref{1}, Name: "cut"}.Encode(), Supersedes: []blob.Ref{entry.Claim},
	}))
	a.WriteFile("cut", "v2")
	a.startSync()
	a.node.WaitForFile(a.project, "cut", []byte("v2"))
}
