package check

import (
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

func TestMonotonicityOfFiles(t *testing.T) {
	runScenarios(t, []scenario{
		{"own put not found", Monotonicity, func(r *recorder) { r.refuseRead(0, r.putFile(0, "a").Path, apitype.CodeNotFound) }},
		{"own overwrite not shown", Monotonicity, func(r *recorder) {
			old := r.putEverywhere("a")
			r.putFile(1, "a")
			r.readBytes(1, old)
		}},
		{"own move not shown", Monotonicity, func(r *recorder) {
			r.putEverywhere("d/a")
			r.movePath(1, "d", "e")
			r.refuseRead(1, "e", apitype.CodeNotFound)
		}},
		{"delete refused for a file that the peer has", Monotonicity, func(r *recorder) {
			refuseRequest(r.deletePath(1, r.putEverywhere("a").Path), apitype.CodeNotFound)
		}},
		{"step back across a restart", Monotonicity, func(r *recorder) {
			old := r.putEverywhere("a")
			r.readEntry(1, "a", r.putFile(0, "a").Entry)
			r.addFaults(1, schedule.Kill, schedule.Restart)
			r.readEntry(1, "a", old.Entry)
		}},
		{"stale read on another peer", "", func(r *recorder) {
			old := r.putEverywhere("a")
			r.readEntry(1, "a", r.putFile(0, "a").Entry)
			r.readEntry(2, "a", old.Entry)
		}},
		{"deleted file is back", Monotonicity, func(r *recorder) {
			put := r.putEverywhere("a")
			r.deletePath(0, "a")
			r.listDirectory(1, "", put.Entry)
			r.listDirectory(1, "")
			r.listDirectory(1, "", put.Entry)
		}},
		{"file of a deleted directory stays", Monotonicity, func(r *recorder) {
			put := r.putEverywhere("d/a")
			r.applyClaims(2, r.deletePath(1, "d"))
			r.readEntry(2, "d/a", put.Entry)
		}},
		{"opposite resolutions of a conflict bring a version back", "", func(r *recorder) {
			first, second := r.putFile(0, "a"), r.putFile(1, "a")
			r.applyClaims(1, first)
			r.readEntry(0, "a", first.Entry)
			r.deletePath(0, "a")
			r.listDirectory(0, "")
			r.applyClaims(0, second, r.deletePath(1, "a"))
			r.listDirectory(0, "", first.Entry)
		}},
		{"delete arrives before the repetition that it supersedes", "", func(r *recorder) {
			first, second := r.putFile(0, "a"), r.putFile(1, "a")
			r.applyClaims(1, first)
			r.deletePath(1, "a")
			r.readEntry(1, "a", first.Entry)
			r.applyClaims(2, first, second, r.deletePath(1, "a"))
			r.listDirectory(2, "", second.Entry, newConflictCopy(first))
		}},
		{"overwrite arrives before the claim that names the file", "", func(r *recorder) {
			r.putFile(0, "a")
			r.applyClaims(1, r.putFile(0, "a"))
			r.refuseRead(1, "a", apitype.CodeNotFound)
		}},
		{"file arrives before its directory", "", func(r *recorder) {
			r.putFile(0, "d/a")
			r.applyClaims(1, r.putFile(0, "d/b"))
			r.refuseRead(1, "d/b", apitype.CodeNotFound)
		}},
		{"overwrite arrives before its predecessor", "", func(r *recorder) {
			first := r.putEverywhere("a")
			r.putFile(0, "a")
			third := r.putFile(0, "a")
			r.applyClaims(1, third)
			r.listDirectory(1, "", third.Entry, newConflictCopy(first))
		}},
		{"claim count falls", Monotonicity, func(r *recorder) {
			setClaimState(r.listDirectory(0, ""), apitype.StateSynced, 2, "first")
			r.addFaults(0, schedule.SnapshotDisk, schedule.Restart)
			setClaimState(r.listDirectory(0, ""), apitype.StateSynced, 1, "second")
		}},
	})
}

func TestMonotonicityOfTags(t *testing.T) {
	runScenarios(t, []scenario{
		{"own tag not shown", Monotonicity, func(r *recorder) {
			r.putEverywhere("a/file")
			r.changeTag(1, schedule.Tag)
			r.readEntry(1, "a", newDirectory("a")).Entry.NextCursor = "more"
		}},
		{"removed tag is back", Monotonicity, func(r *recorder) {
			put := r.putEverywhere("a")
			r.applyClaims(2, r.changeTag(1, schedule.Tag), r.changeTag(1, schedule.Untag))
			r.readEntry(2, "a", put.Entry).Entry.Tags = []string{"raw"}
		}},
		{"untag removes a concurrent tag", Monotonicity, func(r *recorder) { recordTagRace(r, nil) }},
		{"tag survives a concurrent untag", "", func(r *recorder) { recordTagRace(r, []string{"raw"}) }},
		{"file added again has no tags", "", func(r *recorder) {
			r.putEverywhere("a")
			r.changeTag(0, schedule.Tag)
			r.deletePath(0, "a")
			r.readEntry(0, "a", r.putFile(0, "a").Entry)
		}},
	})
}

func recordTagRace(r *recorder, shownTags []string) {
	put := r.putEverywhere("a")
	r.changeTag(1, schedule.Tag)
	tag := r.changeTag(0, schedule.Tag)
	r.changeTag(1, schedule.Untag)
	r.applyClaims(1, tag)
	r.readEntry(1, "a", put.Entry).Entry.Tags = shownTags
}
