package forwarding_test

import (
	"bytes"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/network/replication/simtest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

var frameSuffix = strings.Repeat("-", 100)

// fixture has a project that source and lagging keep, with the files a/deleted, a/moved and a/script. lagging is
// stopped, and reader has not subscribed.
type fixture struct {
	*testing.T
	mesh                    *simtest.Mesh
	source, lagging, reader *simtest.Node
	project                 claim.ProjectID
}

func runFixture(t *testing.T, test func(f fixture)) {
	simtest.Run(t, 3, func(t *testing.T, mesh *simtest.Mesh) {
		f := fixture{T: t, mesh: mesh, source: mesh.Nodes[0], lagging: mesh.Nodes[1], reader: mesh.Nodes[2]}
		f.project = mesh.CreateProject("film", f.source, f.lagging)
		for _, name := range []string{"deleted", "moved", "script"} {
			f.source.PutFile(f.project, "a/"+name, []byte("old"))
		}
		mesh.WaitUntilSynced(f.project, f.source, f.lagging)
		f.lagging.Stop()
		test(f)
	})
}

// stallCatchUp drops the announcements and the steps of exchanges that sender sends to the reader.
func (f fixture) stallCatchUp(sender *simtest.Node) {
	const typeAnnounce, typeExchangeStart, typeExchangeStep = 0x03, 0x05, 0x06
	catalogID := f.reader.Catalog.ProjectID()
	f.mesh.SetConditions(sender, f.reader, simtest.Conditions{Delay: simtest.DefaultDelay, Filter: func(message []byte) []byte {
		isCatchUp := message[0] == typeAnnounce || message[0] == typeExchangeStart || message[0] == typeExchangeStep
		if isCatchUp && !bytes.Contains(message, catalogID[:]) {
			return nil
		}
		return message
	}})
}

// subscribe makes the reader follow the project, with a catch-up through source that does not advance.
func (f fixture) subscribe() {
	f.stallCatchUp(f.source)
	f.reader.Subscribe("film", catalog.ModeFollow)
}

// list returns the names in a directory, separated by spaces, and the device that has answered.
func (f fixture) list(path string) (names string, device claim.DeviceID, err error) {
	ctx, read := namespace.AllowForwarding(f.Context())
	page, err := f.reader.Namespace.ListEntries(ctx, f.project, path, namespace.ListOptions{})
	for _, entry := range page.Entries {
		names += " " + entry.Name
	}
	return strings.TrimSpace(names), read.Device, err
}

// requireListing expects the reader's own answer if answering is nil.
func (f fixture) requireListing(path, expected string, answering *simtest.Node) {
	f.Helper()
	actual, device, err := f.list(path)
	testutil.RequireNoError(f, err)
	testutil.RequireEqual(f, expected, actual)
	var expectedDevice claim.DeviceID
	if answering != nil {
		expectedDevice = answering.ID
	}
	testutil.RequireEqual(f, expectedDevice, device)
}

func (f fixture) requireRefusal(path string) error {
	f.Helper()
	_, _, err := f.list(path)
	testutil.RequireErrorIs(f, errcode.CatchingUp, err)
	return err
}

func (f fixture) requireContent(path, expected string) {
	f.Helper()
	ctx, _ := namespace.AllowForwarding(f.Context())
	file, err := f.reader.Namespace.OpenFile(ctx, f.project, path, namespace.OpenOptions{Wait: time.Second})
	testutil.RequireNoError(f, err)
	defer file.Close()
	actual, err := io.ReadAll(file)
	testutil.RequireNoError(f, err)
	testutil.RequireEqual(f, expected, string(actual))
}

func (f fixture) waitUntilReady() {
	f.Helper()
	f.mesh.WaitUntil(90*time.Second, "the reader is ready", func() bool { return f.reader.Engine.GetState(f.project) != apitype.StateCatchingUp })
}

// importFiles saves the directory path in one claim that is too large to be stored for a listing.
func (f fixture) importFiles(path string) {
	batch, err := f.source.Namespace.NewBatch(f.Context(), f.project, namespace.BatchOptions{})
	testutil.RequireNoError(f, err)
	defer batch.Close()
	for index := range 600 {
		testutil.RequireNoError(f, batch.AddFile(f.Context(), fmt.Sprintf("%s/%03d%s", path, index, frameSuffix), strings.NewReader("frame"), namespace.PutOptions{}))
	}
	_, err = batch.Commit(f.Context())
	testutil.RequireNoError(f, err)
}

func (f fixture) changeFiles() {
	f.source.PutFile(f.project, "a/script", []byte("new"))
	f.source.PutFile(f.project, "a/deleted", []byte("new"))
	_, err := f.source.Namespace.Delete(f.Context(), f.project, "a/deleted", namespace.DeleteOptions{})
	testutil.RequireNoError(f, err)
	_, err = f.source.Namespace.Move(f.Context(), f.project, "a/moved", f.project, "b/moved", namespace.MoveOptions{})
	testutil.RequireNoError(f, err)
}

func TestNewSubscriberListsAndReadsAtOnce(t *testing.T) {
	runFixture(t, func(f fixture) {
		f.importFiles("frames")
		f.subscribe()
		startTime := time.Now()
		f.requireListing("", "a frames", f.source)
		f.requireListing("a", "deleted moved script", f.source)
		f.requireContent("frames/599"+frameSuffix, "frame")
		if elapsed := time.Since(startTime); elapsed > time.Second {
			f.Fatalf("expected the answers within 1 s, actual %v", elapsed)
		}
		_, device, err := f.list("a/absent")
		testutil.RequireErrorIs(f, errcode.NotFound, err)
		testutil.RequireEqual(f, f.source.ID, device)

		_, err = f.reader.Namespace.Delete(f.Context(), f.project, "a/script", namespace.DeleteOptions{})
		testutil.RequireErrorIs(f, errcode.CatchingUp, err)
		_, err = f.reader.Namespace.GetEntry(f.Context(), f.project, "a/script")
		testutil.RequireErrorIs(f, errcode.CatchingUp, err)
	})
}

func TestPagesOfAForwardedListingCoverTheDirectory(t *testing.T) {
	runFixture(t, func(f fixture) {
		f.importFiles("frames")
		f.subscribe()
		entryCount := 0
		for options := (namespace.ListOptions{Limit: 30, Prefix: "1"}); entryCount == 0 || options.Cursor != ""; {
			ctx, _ := namespace.AllowForwarding(f.Context())
			page, err := f.reader.Namespace.ListEntries(ctx, f.project, "frames", options)
			testutil.RequireNoError(f, err)
			testutil.RequireEqual(f, fmt.Sprint(100+entryCount)+frameSuffix, page.Entries[0].Name)
			entryCount, options.Cursor = entryCount+len(page.Entries), page.NextCursor
		}
		testutil.RequireEqual(f, 100, entryCount)
	})
}

func TestClaimOfAListedFileIsFetchedOnDemand(t *testing.T) {
	runFixture(t, func(f fixture) {
		f.importFiles("frames")
		f.subscribe()
		ctx, _ := namespace.AllowForwarding(f.Context())
		page, err := f.reader.Namespace.ListEntries(ctx, f.project, "frames", namespace.ListOptions{Limit: 1})
		testutil.RequireNoError(f, err)
		listed := page.Entries[0]
		_, err = f.reader.Replica.ReadClaim(listed.Claim)
		testutil.RequireErrorIs(f, errcode.NotFound, err)

		testutil.RequireNoError(f, f.reader.Forwarding.RequireClaim(f.Context(), f.project, listed.Claim))
		_, err = f.reader.Replica.ReadClaim(listed.Claim)
		testutil.RequireNoError(f, err)
		testutil.RequireErrorIs(f, errcode.CatchingUp, f.reader.Forwarding.RequireClaim(f.Context(), f.project, listed.Permanode))
	})
}

func TestAnswerStaysWhenItsSubscriberVanishes(t *testing.T) {
	for name, isRestarted := range map[string]bool{"running": false, "restarted": true} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(f fixture) {
				f.changeFiles()
				f.subscribe()
				f.requireListing("a", "script", f.source)
				f.source.Stop()
				if isRestarted {
					f.reader.Restart()
				}
				f.lagging.Start()
				f.waitUntilReady()
				f.requireListing("a", "script", nil)
				entry, err := f.reader.Namespace.GetEntry(f.Context(), f.project, "a/script")
				testutil.RequireNoError(f, err)
				testutil.RequireEqual(f, int64(len("new")), entry.Content.Root.Size)
			})
		})
	}
}

func TestLaggingSubscriberNeitherAnswersNorEndsTheCatchUp(t *testing.T) {
	for name, end := range map[string]func(f fixture){
		"source returns": func(f fixture) {
			f.mesh.SetConditions(f.source, f.reader, simtest.Conditions{Delay: simtest.DefaultDelay})
			f.source.Start()
			f.waitUntilReady()
			f.requireListing("", "a frames", nil)
		},
		"user accepts": func(f fixture) {
			testutil.RequireNoError(f, f.reader.Engine.AcceptProject(f.project))
			f.requireListing("", "a", nil)
		},
		"reader is wiped": func(f fixture) {
			f.reader.WipeStore()
			f.reader.Start()
			f.mesh.Advance(90 * time.Second)
			f.requireListing("", "a", nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(f fixture) {
				f.importFiles("frames")
				f.subscribe()
				f.requireListing("", "a frames", f.source)
				f.source.Stop()
				f.reader.Restart()
				f.lagging.Start()
				f.mesh.Advance(5 * time.Minute)
				if err := f.requireRefusal(""); !strings.Contains(err.Error(), "pmesh project accept") {
					f.Fatalf("expected the error to name the remedy, actual %v", err)
				}
				end(f)
			})
		})
	}
}

func TestAnotherSubscriberAnswersForOneThatSleeps(t *testing.T) {
	runFixture(t, func(f fixture) {
		f.lagging.Start()
		f.mesh.WaitUntilSynced(f.project, f.source, f.lagging)
		f.stallCatchUp(f.lagging)
		f.subscribe()
		_, device, err := f.list("a")
		testutil.RequireNoError(f, err)
		first, second := f.source, f.lagging
		if device != first.ID {
			first, second = second, first
		}
		f.mesh.Advance(time.Second)
		first.FallAsleep()
		f.requireListing("a", "deleted moved script", second)
	})
}

func TestWipedSubscriberAnswersNothing(t *testing.T) {
	runFixture(t, func(f fixture) {
		f.subscribe()
		f.requireListing("a", "deleted moved script", f.source)
		f.source.WipeStore()
		f.source.Start()
		f.mesh.Advance(10 * time.Second)
		_ = f.requireRefusal("a")
	})
}

func TestWipedDeviceDoesNotForward(t *testing.T) {
	runFixture(t, func(f fixture) {
		f.reader.Subscribe("film", catalog.ModeFollow)
		f.waitUntilReady()
		f.mesh.Advance(5 * time.Second)
		f.reader.WipeStore()
		f.stallCatchUp(f.source)
		f.reader.Start()
		f.mesh.Advance(10 * time.Second)
		_ = f.requireRefusal("a")
	})
}

func TestSubscriberWithoutAnOwnWriteDoesNotAnswer(t *testing.T) {
	runFixture(t, func(f fixture) {
		const typeClaims = 0x02
		f.subscribe()
		f.reader.PutFile(f.project, "a/first", []byte("own"))
		f.requireListing("a", "deleted first moved script", f.source)

		f.mesh.SetConditions(f.reader, f.source, simtest.Conditions{Delay: simtest.DefaultDelay, Filter: func(message []byte) []byte {
			if message[0] == typeClaims {
				return nil
			}
			return message
		}})
		for _, name := range []string{"second", "third", "fourth"} {
			f.reader.PutFile(f.project, "a/"+name, []byte("own"))
		}
		_ = f.requireRefusal("a")
		f.requireContent("a/second", "own")
	})
}

func TestPutReplacesTheForwardedVersion(t *testing.T) {
	runFixture(t, func(f fixture) {
		f.changeFiles()
		f.subscribe()
		f.requireContent("a/script", "new")
		f.reader.PutFile(f.project, "a/script", []byte("edited"))
		f.requireListing("a", "script", f.source)
		f.requireContent("a/script", "edited")
	})
}

func TestSubscriberAnswersNoDeviceWithoutAccess(t *testing.T) {
	runFixture(t, func(f fixture) {
		f.subscribe()
		f.requireListing("a", "deleted moved script", f.source)
		f.source.CheckAccess = func(device claim.DeviceID, project claim.ProjectID) error {
			if project == f.project {
				return errcode.Forbidden.Errorf("device %s has no access", device)
			}
			return nil
		}
		f.source.Restart()
		f.mesh.Advance(5 * time.Second)
		_ = f.requireRefusal("a")
		_, err := f.reader.Call(f.Context(), f.source, "claims/1", f.project[:])
		testutil.RequireErrorIs(f, errcode.Forbidden, err)
	})
}
