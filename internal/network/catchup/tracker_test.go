package catchup

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

var film, other = claim.ProjectID{1}, claim.ProjectID{2}

func openTracker(t *testing.T, directory string) *Tracker {
	t.Helper()
	tracker, err := Open(directory, slog.New(slog.NewTextHandler(t.Output(), nil)))
	testutil.RequireNoError(t, err)
	t.Cleanup(tracker.group.Close) // Like a crash, it saves nothing.
	return tracker
}

func openReconciled(t *testing.T, directory string) *Tracker {
	t.Helper()
	tracker := openTracker(t, directory)
	testutil.RequireNoError(t, tracker.MarkReconciled(tracker.Incarnation(), film))
	return tracker
}

func newClaim(author byte, timestamp int64) *claim.Claim {
	return &claim.Claim{Body: claim.Body{Project: film, Timestamp: timestamp}, Author: claim.DeviceID{author}}
}

// listMissing returns the timestamps of the missing claims, given those of the stored ones.
func listMissing(t *testing.T, tracker *Tracker, stored ...int64) (timestamps []int64) {
	t.Helper()
	_, err := tracker.CheckClaims(film, nil, func(rank claim.Rank) (bool, error) { return slices.Contains(stored, rank.Timestamp), nil })
	testutil.RequireNoError(t, err)
	for _, rank := range tracker.state.Projects[film].Missing {
		timestamps = append(timestamps, rank.Timestamp)
	}
	slices.Sort(timestamps)
	return timestamps
}

func TestIncarnationSurvivesStopsCrashesAndMoves(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "peer")
	testutil.RequireNoError(t, os.Mkdir(directory, 0o700))
	expected := openReconciled(t, directory).Incarnation()
	openTracker(t, directory).Close()
	testutil.RequireNoError(t, os.Rename(directory, directory+"-moved"))
	moved := openTracker(t, directory+"-moved")
	testutil.RequireEqual(t, expected, moved.Incarnation())
	testutil.RequireEqual(t, ProjectStatus{IsAuthoritative: true, WasReconciled: true}, moved.GetStatus(film))
}

func TestLossCopyAndDamageStartANewIncarnation(t *testing.T) {
	statePath := filepath.Join(directoryName, stateFileName)
	for name, cause := range map[string]func(t *testing.T, tracker *Tracker, directory string) string{
		"loss": func(t *testing.T, tracker *Tracker, directory string) string {
			previous := tracker.Incarnation()
			testutil.RequireNoError(t, tracker.RecordLoss())
			testutil.RequireNoError(t, tracker.MarkReconciled(previous, film))
			return directory
		},
		"loss that cannot be saved": func(t *testing.T, tracker *Tracker, directory string) string {
			testutil.RequireNoError(t, os.MkdirAll(filepath.Join(directory, statePath+".tmp", "obstacle"), 0o700))
			testutil.RequireNoError(t, tracker.RecordLoss())
			return directory
		},
		"copy": func(t *testing.T, tracker *Tracker, directory string) string {
			// The kernel's clock for file times may advance only every 10 ms.
			time.Sleep(time.Until(time.Unix(0, tracker.state.Witness.ChangeTime).Add(20 * time.Millisecond)))
			copied := t.TempDir()
			testutil.RequireNoError(t, os.CopyFS(copied, os.DirFS(directory)))
			return copied
		},
		"restore of only the changed file": func(t *testing.T, tracker *Tracker, directory string) string {
			saved, err := os.ReadFile(filepath.Join(directory, statePath))
			testutil.RequireNoError(t, err)
			tracker.Close()
			testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, statePath), saved, 0o600))
			return directory
		},
		"damage": func(t *testing.T, _ *Tracker, directory string) string {
			testutil.RequireNoError(t, os.Truncate(filepath.Join(directory, statePath), 20))
			return directory
		},
	} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			tracker := openReconciled(t, directory)
			previous, previousToken := tracker.Incarnation(), tracker.GetWriteToken(film)
			reopened := openTracker(t, cause(t, tracker, directory))
			if status := reopened.GetStatus(film); reopened.Incarnation() == previous || !status.IsCatchingUp || !status.MayHaveLostClaims {
				t.Fatalf("incarnation %s, before %s, status %+v", reopened.Incarnation(), previous, status)
			}
			testutil.RequireEqual(t, false, slices.Equal(previousToken, reopened.GetWriteToken(film)))
		})
	}
}

func TestDropChangesOnlyItsOwnProject(t *testing.T) {
	tracker := openReconciled(t, t.TempDir())
	testutil.RequireNoError(t, tracker.MarkReconciled(tracker.Incarnation(), other))
	token := tracker.GetWriteToken(film)
	testutil.RequireNoError(t, tracker.ForgetProjects(film))
	tracker.MarkSubscribed(film)
	testutil.RequireEqual(t, ProjectStatus{IsCatchingUp: true}, tracker.GetStatus(film))
	testutil.RequireEqual(t, false, slices.Equal(token, tracker.GetWriteToken(film)))
	testutil.RequireEqual(t, ProjectStatus{IsAuthoritative: true, WasReconciled: true}, tracker.GetStatus(other))
	testutil.RequireEqual(t, token, tracker.GetWriteToken(other))
}

func TestRecordKeepsQuietAuthorsAndSurvivesACrash(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := t.TempDir()
		tracker := openReconciled(t, directory)
		tracker.RecordClaims([]*claim.Claim{newClaim(9, 1), newClaim(9, 2), newClaim(9, 3)}, true)
		tracker.RecordClaims([]*claim.Claim{newClaim(1, 4)}, false)
		for timestamp := range int64(100) {
			tracker.RecordClaims([]*claim.Claim{newClaim(2, 100+timestamp)}, false)
		}
		time.Sleep(receivedFlushDelay)
		synctest.Wait()
		testutil.RequireEqual(t, []int64{2, 3, 4, 199}, listMissing(t, openTracker(t, directory)))
	})
}

func TestMissingClaimStaysUntilItReturnsOrIsAccepted(t *testing.T) {
	directory := t.TempDir()
	tracker := openReconciled(t, directory)
	tracker.RecordClaims([]*claim.Claim{newClaim(1, 1), newClaim(2, 2)}, false)
	testutil.RequireEqual(t, []int64{1, 2}, listMissing(t, tracker))
	tracker.RecordClaims([]*claim.Claim{newClaim(1, 3)}, false)
	tracker.Close()

	tracker = openTracker(t, directory)
	testutil.RequireEqual(t, []int64{1, 2}, listMissing(t, tracker, 3))
	tracker.RecordClaims([]*claim.Claim{newClaim(1, 1)}, false)
	testutil.RequireEqual(t, 1, tracker.GetStatus(film).MissingCount)
	testutil.RequireNoError(t, tracker.AcceptProject(film, true))
	testutil.RequireEqual(t, nil, listMissing(t, openTracker(t, directory), 1, 3))
}

func TestFormat1FilesMigrate(t *testing.T) {
	directory, token := t.TempDir(), "0123456789abcdef"
	for name, text := range map[string]string{
		caughtUpFileName:      fmt.Sprintf("%s\r\n%.63s\n", film, other),
		writeTokenFileName:    token,
		subscriptionsFileName: fmt.Sprintf(`{"kept_names":["film"],"other_devices":["%s"],"unsynced":{"modes":{"film":1}}}`, claim.DeviceID{7}),
	} {
		testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, name), []byte(text), 0o600))
	}
	// The first start cannot save, like one that crashes before it does.
	obstacle := filepath.Join(directory, directoryName, stateFileName+".tmp")
	testutil.RequireNoError(t, os.MkdirAll(filepath.Join(obstacle, "obstacle"), 0o700))
	for range 3 {
		tracker := openTracker(t, directory)
		testutil.RequireEqual(t, ProjectStatus{IsAuthoritative: true, WasReconciled: true}, tracker.GetStatus(film))
		testutil.RequireEqual(t, true, tracker.GetStatus(other).IsCatchingUp)
		testutil.RequireEqual(t, token, string(tracker.GetWriteToken(other)))
		testutil.RequireEqual(t, Subscriptions{
			KeptNames: []string{"film"}, OtherDevices: []claim.DeviceID{{7}}, Unsynced: RequestedModes{Modes: map[string]catalog.Mode{"film": catalog.ModeFollow}},
		}, tracker.GetSubscriptions())
		testutil.RequireNoError(t, os.RemoveAll(obstacle))
	}
	entries, err := os.ReadDir(directory)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, 1, len(entries))
}

func FuzzDecodeState(f *testing.F) {
	const prefix = `{"incarnation":"01000000000000000000000000000000","projects":{},"subscriptions":`
	f.Add([]byte(prefix + `{"kept_names":["film"],"unsynced":{"modes":{"film":1},"keep_all":true}}}`))
	f.Add([]byte(prefix + `{"kept_names":[""],"unsynced":{"modes":{"film":3}}}}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		decoded, err := decodeState(data)
		if err != nil {
			return
		}
		for _, mode := range decoded.Subscriptions.Unsynced.Modes {
			_ = mode.String() // It panics for an unknown mode.
		}
		if slices.Contains(decoded.Subscriptions.KeptNames, "") {
			t.Fatal("the empty name of the catalog was accepted as a project name")
		}
	})
}

func FuzzDecodeRecord(f *testing.F) {
	f.Add(record{film: {{rank: claim.Rank{Timestamp: 1}}, {author: claim.DeviceID{1}}}}.encode())
	f.Add([]byte{})
	f.Fuzz(func(t *testing.T, data []byte) {
		decoded, _ := decodeRecord(data)
		again, err := decodeRecord(decoded.encode())
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, decoded, again)
	})
}

func BenchmarkRecordClaims(b *testing.B) {
	tracker, err := Open(b.TempDir(), slog.New(slog.DiscardHandler))
	testutil.RequireNoError(b, err)
	defer tracker.Close()
	claims := make([]*claim.Claim, 100)
	for index := range claims {
		claims[index] = newClaim(byte(1+index), int64(index))
	}
	for b.Loop() {
		tracker.RecordClaims(claims, false)
	}
}

func TestSubscriptionThatReturnsWithTheCatalogIsNotNew(t *testing.T) {
	tracker := openReconciled(t, t.TempDir())
	tracker.RecordClaims([]*claim.Claim{newClaim(1, 1)}, false)
	testutil.RequireNoError(t, tracker.RecordLoss())
	tracker.MarkSubscribed(film)
	testutil.RequireEqual(t, true, tracker.GetStatus(film).MayHaveLostClaims)

	testutil.RequireNoError(t, tracker.ForgetProjects(film))
	tracker.MarkSubscribed(film)
	testutil.RequireEqual(t, []int64{1}, listMissing(t, tracker))
	testutil.RequireEqual(t, true, tracker.GetStatus(film).MayHaveLostClaims)
}

func TestCopyOfAFormat1DirectoryCatchesUp(t *testing.T) {
	directory := t.TempDir()
	for _, name := range []string{caughtUpFileName, "credentials", "device.key"} {
		testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, name), fmt.Appendln(nil, film), 0o600))
		testutil.RequireNoError(t, os.Chtimes(filepath.Join(directory, name), time.Time{}, time.Now().Add(-time.Hour)))
	}
	tracker := openTracker(t, directory)
	testutil.RequireEqual(t, []bool{true, true}, []bool{tracker.GetStatus(film).IsCatchingUp, tracker.CopyID() != ""})
}
