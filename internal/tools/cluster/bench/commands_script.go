package bench

import (
	"strconv"

	"github.com/dustin/go-humanize"
)

const (
	claimField = `"claim":`
	// loopbackFlags keep a new peer directory off the network.
	loopbackFlags = " --listen 127.0.0.1:0 --api 127.0.0.1:0 --no-mdns"
)

func listQuerySteps(fileCount int) []scriptStep {
	return []scriptStep{
		{"wait bench --json", `"synced"`, 1},
		{"version --json", `"go_version"`, 1},
		{"status", "bench", 1},
		{"project list", "bench", 1},
		{"peers", "peer-1", 1},
		{"stat $CLIP", "$REF", 1},
		{"stat bench/wide", "directory", 1},
		{"cat $CLIP", "$CONTENT", 1},
		{"blob get $REF", "$CONTENT", 1},
		{"ls bench", "wide", 1},
		{"ls -l bench/days/0/0", "clip-", filesPerDirectory},
		{"ls -l bench/wide", "clip-", fileCount / wideShare},
		{"ls --deleted bench/wide", "clip-", 0},
		{"__complete cat bench/wide/clip-00001", "clip-", filesPerDirectory / wideShare},
		{"find bench --tag selected", "clip-", taggedFileCount},
		{"find bench --name 0001234", "clip-", 1},
		{"find bench --name clip-00012*.mov", "clip-", 100},
		{"find bench/wide --name 0001240", "clip-", 1},
		{"find bench --min-size 1GB", "clip-", 0},
		{"find bench/days --min-size 1GB", "clip-", 0},
		{"find bench --author peer-1", "clip-", 0},
		{"conflicts", "clip-", 0},
		{"conflicts bench/wide", "clip-", 0},
	}
}

func listEditSteps(fileCount int) []scriptStep {
	return []scriptStep{
		{"mkdir $WORK/empty --json", claimField, 1},
		{"put $LOCAL/payload $WORK/tree", "100 files", 1},
		{"get $WORK/tree $LOCAL/copy --json", "409600", 1},
		{"put $LOCAL/payload/1/1 bench/wide/$NAME", "Saved", 1},
		{"put --copies 2 $LOCAL/payload/2/2 bench/wide/$NAME", "Saved", 1},
		{"get bench/wide/$NAME $LOCAL/file --json", "4096", 1},
		{"restore bench/wide/$NAME", "Changed 1 entry", 1},
		{"history bench/wide/$NAME --json", claimField, 3},
		{"tag add bench/wide/$NAME $NAME --json", claimField, 1},
		{"attr set bench/wide/$NAME run $NAME --json", claimField, 1},
		{"find bench --tag $NAME --attr run=$NAME", "wide/$NAME", 1},
		{"tag remove bench/wide/$NAME $NAME --json", claimField, 1},
		{"attr unset bench/wide/$NAME run --json", claimField, 1},
		{"mv bench/wide/$NAME $WORK/moved --json", claimField, 1},
		{"rm $WORK/moved --json", claimField, 1},
		{"device revert peer-0 bench --since $NOW", "Changed 203 entries", 1},
		{"mv bench/days bench/renamed --json", claimField, 1},
		{"mv bench/renamed bench/days --json", claimField, 1},
		{"rm -r bench/days/0/1 --json", claimField, 1},
		{"restore bench/days/0/1", "Changed 101 entries", 1},
		{"rm -r bench/wide --json", claimField, 1},
		{"restore bench/wide", "Changed " + humanize.Comma(int64(fileCount/wideShare+1)) + " entries", 1},
	}
}

func listRouteSteps(fileCount int) []scriptStep {
	return []scriptStep{
		{`POST /v1/wait {"projects":["bench"]}`, `"synced"`, 1},
		{"GET /v1/files/$CLIP", "$CONTENT", 1},
		{"GET /v1/blobs/$REF", "$CONTENT", 1},
		{"GET /v1/entries/$CLIP", "$REF", 1},
		{"GET /v1/entries/bench/wide?limit=100", "clip-", 100},
		{"GET /v1/find/bench?tag=selected", claimField, taggedFileCount},
		{"GET /v1/find/bench?name=0001234", claimField, 1},
		{"GET /v1/find/bench?name=clip&limit=100", claimField, 100},
		{"GET /v1/trees/bench/days/0/0", "frames of", filesPerDirectory},
		{"GET /v1/trees/bench/wide", "frames of", fileCount / wideShare},
		{"PUT /v1/directories/$WORK/routes", claimField, 1},
		{"PUT /v1/files/$WORK/routes/note $NAME", claimField, 1},
		{`PATCH /v1/entries/$WORK/routes/note {"add_tags":["draft"]}`, claimField, 1},
		{`POST /v1/move {"source":"$WORK/routes/note","destination":"$WORK/note"}`, claimField, 1},
		{"DELETE /v1/files/$WORK/note", claimField, 1},
		{"GET /v1/history/$WORK/note", claimField, 2},
		{`POST /v1/restore {"path":"$WORK/note"}`, `"changed_count":1`, 1},
		{"GET /v1/conflicts/bench", `"conflicts":[]`, 1},
		{"GET /v1/projects", `"bench"`, 1},
		{"GET /v1/projects/bench", `"incomplete_count":0`, 1},
		{"GET /v1/copies", `"min_copies":1`, 1},
		{"GET /v1/copies/$CLIP", `"copy_count":2`, 1},
		{"GET /v1/status", `"link_count":1`, 1},
		{"GET /v1/pending", `"pending":[]`, 1},
		{"GET /v1/peers", "peer-1", 1},
		{"GET /v1/devices", `"name":"peer-1"`, 1},
		{"GET /v1/network", `"paused":false`, 1},
		{"GET /metrics", "# TYPE go_goroutines", 1},
	}
}

func listInterfaceSteps() []scriptStep {
	return []scriptStep{
		{"offload $LOCAL/payload $WORK/card --copies 2", "safe to erase", 1},
		{"folder add bench/days/0/2 $LOCAL/synced --json", "bench/days/0/2", 1},
		{"wait bench --timeout 1m --json", `"synced"`, 1},
		{"put $LOCAL/synced $WORK/synced", "100 files", 1},
		{"folder rescan $LOCAL/synced --json", "bench/days/0/2", 1},
		{"folder list", "bench/days/0/2", 1},
		{"folder remove $LOCAL/synced --json", "bench/days/0/2", 1},
		{"web --no-browser", "http://", 1},
		{"GET /", "</html>", 1},
		{`POST /v1/web/links {"url":"/v1/files/$CLIP"}`, "$CLIP", 1},
		{"GET /v1/usage", `"bench"`, 1},
		{"POST /v1/invites {}", `"invite"`, 1},
		{"PUT /v1/files/$WORK/cut first", claimField, 1},
		{"PUT /v1/files/$WORK/cut second", claimField, 1},
		{"PUT /v1/files/$WORK/cut?base=$PREVIOUS_CLAIM third", claimField, 1},
		{"conflicts $WORK --json", `"copy"`, 1},
		{"conflicts --discard $ENTRY_PATH --json", claimField, 1},
	}
}

func listDeviceSteps() []scriptStep {
	return []scriptStep{
		{"init --dir $LOCAL/founder --name founder --json" + loopbackFlags, `"mesh_id"`, 1},
		{"invite", "\n", 1},
		{"join $OUTPUT --dir $LOCAL/joiner --name $NAME --json" + loopbackFlags, `"device_id"`, 1},
		{"device renew --dir $LOCAL/joiner --name renewed --json", `"device_id"`, 1},
		{"device list", "$NAME", 1},
		{"device revoke $NAME", "$NAME", 1},
		{"recover --json", "$NAME", 0},
		{"project create $NAME --json", claimField, 1},
		{"project follow $NAME --json", claimField, 1},
		{"project keep $NAME --json", claimField, 1},
		{"project accept bench --json", `"bench"`, 1},
		{"limit --json", `"upload_limit"`, 1},
		{"pause --json", "true", 1},
		{"resume --json", "false", 1},
		{"wait --json", `"bench"`, 1},
	}
}

func listStorageSteps(fileCount int) []scriptStep {
	return []scriptStep{
		{"copies $CLIP --verify --json", `"copy_count":2`, 1},
		{"copies bench/wide --json", `"file_count":` + strconv.Itoa(fileCount/wideShare), 3},
		{"compare bench peer-1", "0 blobs only here, 0 only on", 1},
		{"verify --against peer-1", ": 0 damaged", 1},
		{"reclaim --json", `"freed_bytes"`, 1},
		{"evict $CLIP --json", `"version_count":1`, 1},
		{"fetch $CLIP --json", `"file_count":1`, 1},
		{"verify", ": 0 damaged", 1}, // It waits for the background work of the fetch.
		{"put --copies 2 $LOCAL/footage $WORK/footage", "Saved", 1},
		{"evict $WORK/footage", "Freed 64 MiB", 1},
		{"evict $WORK/card --json", `"version_count":102`, 1},
		{"fetch $WORK/footage --json", `"file_count":1,`, 1},
		{"fetch $WORK/card --json", `"file_count":102`, 1},
	}
}

// listResubscriptionSteps returns the steps after a drop. A follower lacks the content of every file.
func listResubscriptionSteps() []scriptStep {
	return []scriptStep{
		{"project follow bench --json", claimField, 1},
		{"wait bench --timeout 1h --json", `"synced"`, 1},
		{"fetch $CLIP", "1 file", 1},
		{"evict $CLIP", "Evicted 1 file version", 1},
		{"project keep bench --json", claimField, 1},
		{"fetch bench --json", `"file_count"`, 1},
	}
}
