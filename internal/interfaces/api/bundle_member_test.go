package api_test

import (
	"context"
	"io"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestMembersAreFetchedWithoutAStoredManifestAndMakeTheirBundleReadable(t *testing.T) {
	t.Parallel()
	keeper, follower := apitest.StartKeeperAndFollower(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	events, err := follower.OpenEvents(ctx, client.EventOptions{Types: []apitype.EventType{apitype.EventReadable}})
	testutil.RequireNoError(t, err)
	defer events.Close()
	for index, route := range []string{"files", "content"} {
		bundlePath, expected := "film/"+route+".fcpbundle", apitest.GenerateContent(byte(index), 600_000)
		keeper.ImportFiles(bundlePath, "a", expected[:300_000], "b", expected[300_000:])
		follower.SyncProjects()
		var actual string
		var entry apitype.Entry
		for _, memberPath := range []string{bundlePath + "/a", bundlePath + "/b"} {
			entry, err = keeper.GetEntry(ctx, memberPath, client.ListOptions{})
			if testutil.RequireNoError(t, err); route == "files" {
				actual += follower.ReadFile(memberPath)
				continue
			}
			stream, err := follower.OpenContent(ctx, "film", entry, client.ContentOptions{IdleTimeout: time.Minute})
			testutil.RequireNoError(t, err)
			data, err := io.ReadAll(stream)
			stream.Close()
			testutil.RequireNoError(t, err)
			actual += string(data)
		}
		testutil.RequireEqual(t, true, actual == expected)
		for event := (apitype.Event{}); event.Claim != entry.Claim; {
			event, err = events.ReadEvent()
			testutil.RequireNoError(t, err)
		}
	}
}
