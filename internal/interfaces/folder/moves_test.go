//go:build linux

package folder_test

import (
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// signDirectory returns a new directory in the root, and the claim that creates it.
func (d *device) signDirectory(name string) (blob.Ref, *claim.Claim) {
	nonce := claim.NewNonce()
	directory := claim.ComputePermanodeRef(nonce)
	return directory, d.signClaim(1, []claim.Nonce{nonce},
		setLocation(directory, blob.Ref{}, name), claim.Operation{Permanode: directory, Key: claim.KeyDirectory, Value: []byte{}})
}

// signRepresentative returns the creation of a directory that a record names instead of other, if the two merge.
func (d *device) signRepresentative(name string, other blob.Ref) *claim.Claim {
	for {
		if directory, creation := d.signDirectory(name); directory.Compare(other) < 0 {
			return creation
		}
	}
}

func TestOrphanLeavesADirectoryWithItsConflictName(t *testing.T) {
	devices, _ := startDevices(t, linux)
	a := devices[0]
	a.setClaimTimeout(time.Millisecond)
	orphan, creation := a.signDirectory("ignored.tmp")
	conflictName := fold.FormatOrphanName(orphan)
	a.importClaims(a.signRepresentative(conflictName, orphan))
	a.WriteFiles(snapshot{"clip": "v1", conflictName + "/copy": "v2"})
	a.scanFolder()
	clip := a.getEntry("clip")
	a.importClaims(a.signClaim(2, nil, setLocation(clip.Permanode, orphan, "clip", clip.Claim)))
	expectFiles(snapshot{conflictName + "/clip": "v1", conflictName + "/copy": "v2"}, a)

	a.importClaims(creation)
	expectFiles(snapshot{conflictName + "/copy": "v2"}, a)
}

// No claim that forms or dissolves the cycle names its cycle root, and the cycle root's path is recorded throughout.
func TestCycleCycleRootJoinsAndLeavesADirectoryWithItsConflictName(t *testing.T) {
	devices, _ := startDevices(t, linux)
	a := devices[0]
	cycleRoot, cycleRootCreation := a.signDirectory("day1")
	member, memberCreation := a.signDirectory("ignored.tmp")
	conflictName := fold.FormatConflictName("day1", cycleRoot)
	a.importClaims(cycleRootCreation, memberCreation, a.signRepresentative(conflictName, cycleRoot))
	a.WriteFiles(snapshot{"day1/clip": "v1", conflictName + "/copy": "v2"})
	a.scanFolder()
	a.importClaims(a.signClaim(3, nil, setLocation(cycleRoot, member, "day1", cycleRootCreation.Ref)))
	expectFiles(snapshot{conflictName + "/copy": "v2"}, a)

	earlierMove := a.signClaim(2, nil, setLocation(member, cycleRoot, "ignored.tmp", memberCreation.Ref))
	a.importClaims(earlierMove)
	expectFiles(snapshot{conflictName + "/clip": "v1", conflictName + "/copy": "v2"}, a)

	a.importClaims(a.signClaim(4, nil, setLocation(member, blob.Ref{}, "ignored.tmp", earlierMove.Ref)))
	expectFiles(snapshot{conflictName + "/copy": "v2"}, a)
}

// The conflict copy takes over the source path of the move, so that path is replaced and not removed.
func TestConflictingVersionsStayUntilAnOrphanIsWritten(t *testing.T) {
	devices, _ := startDevices(t, linux)
	a, nonce, orphan := devices[0], claim.NewNonce(), blob.Ref{1}
	a.setClaimTimeout(150 * time.Millisecond)
	a.WriteFiles(snapshot{"cut": "newer", "source": "older"})
	a.scanFolder()
	cut, other := a.getEntry("cut"), claim.ComputePermanodeRef(nonce)
	a.importClaims(a.signClaim(1, []claim.Nonce{nonce},
		setLocation(other, blob.Ref{}, "cut"), claim.Operation{Permanode: other, Key: claim.KeyContent, Value: a.getEntry("source").Content.Encode()}))
	expected := snapshot{"cut": "newer", formatConflictName("cut", "older"): "older", "source": "older"}
	expectFiles(expected, a)

	var compareErr error
	hasCompared := a.runBefore("CreateDirectory", fold.FormatOrphanName(orphan), func() { compareErr = a.Compare(expected) })
	a.importClaims(a.signClaim(2, nil, setLocation(cut.Permanode, orphan, "final", cut.Claim)))
	expectFiles(snapshot{"cut": "older", fold.FormatOrphanName(orphan) + "/final": "newer", "source": "older"}, a)
	<-hasCompared
	a.requireNoError(compareErr)
}
