package check

import (
	"fmt"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"

	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

// tagCheck judges the tags of one path.
type tagCheck struct {
	*scope
	// isPermanent reports that the path always names the same directory or the same file permanode.
	isPermanent bool
}

func normalizeTag(tag string) string { return norm.NFC.String(strings.TrimSpace(tag)) }

func (s *scope) checkTags() {
	if s.mayHaveFileAncestor || s.mayBeDirectory && len(s.puts) > 0 {
		return
	}
	t := tagCheck{s, len(s.removals) == 0 && !slices.ContainsFunc(s.puts, func(put *view) bool {
		return put.Entry == nil || put.Entry.Permanode != s.puts[0].Entry.Permanode || !s.contents.isUnique(put)
	})}
	writesByTag := s.groupTagWrites()
	for _, current := range s.listAnswers() {
		entry := current.getPrimary()
		if entry == nil || current.ReadKind != history.ReadEntry {
			continue
		}
		isShown := make(map[string]bool, len(entry.Tags))
		for _, tag := range entry.Tags {
			tag = normalizeTag(tag)
			isShown[tag] = true
			t.checkShownTag(current.view, tag, writesByTag[tag])
		}
		for tag, writes := range writesByTag {
			if !isShown[tag] {
				t.checkAbsentTag(current.view, listStartedBy(writes, current.latest))
			}
		}
	}
}

func (s *scope) groupTagWrites() map[string][]*view {
	var writes []*view
	for _, alias := range s.aliases {
		writes = append(writes, filterViews(s.paths.requests[alias], func(v *view) bool {
			return v.isWrite() && (v.Operation == schedule.Tag || v.Operation == schedule.Untag)
		})...)
	}
	groups := map[string][]*view{}
	for _, write := range sortWrites(writes) {
		groups[normalizeTag(write.Tag)] = append(groups[normalizeTag(write.Tag)], write)
	}
	return groups
}

// sharesEntry reports whether v has write, and lists under the path the permanodes that write changed.
func (t tagCheck) sharesEntry(v, write *view) bool {
	if write.path != t.path || !v.mustHave(write) {
		return false
	}
	if t.isPermanent {
		return t.locatesWrite(v, write, t.puts)
	}
	return !t.mayBeDirectory && v.agreesWith(write, t.related)
}

// findLastHeld returns the last of writes with an operation that v must have, or nil.
func findLastHeld(v *view, writes []*view, operation schedule.Operation) *view {
	for _, write := range slices.Backward(writes) {
		if write.Operation == operation && v.mustHave(write) {
			return write
		}
	}
	return nil
}

// checkShownTag rejects a tag that nobody added, or whose every addition an untag has superseded.
func (t tagCheck) checkShownTag(v *view, tag string, writes []*view) {
	started := listStartedBy(writes, v.latest)
	if !slices.ContainsFunc(started, func(write *view) bool { return write.Operation == schedule.Tag }) {
		t.rejectRequest(Integrity, v.Request, fmt.Sprintf("shows %q with the tag %q, which no client had added", t.path, tag))
		return
	}
	untag := findLastHeld(v, started, schedule.Untag)
	if untag == nil || len(t.moves) > 0 || !t.sharesEntry(v, untag) {
		return
	}
	for _, write := range slices.Backward(started) {
		if write.Operation == schedule.Tag && v.mayHave(write) && !t.sharesEntry(untag, write) {
			return
		}
	}
	if v.includes(untag, writes) {
		t.rejectRequest(v.selectPromise(untag), v.Request, fmt.Sprintf("shows the tag %q, which %s removed", tag, t.describeRequest(untag.Request)))
	}
}

// checkAbsentTag requires an untag that can have superseded the last addition, directly or through another addition.
func (t tagCheck) checkAbsentTag(v *view, writes []*view) {
	addition := findLastHeld(v, writes, schedule.Tag)
	if addition == nil || !t.sharesEntry(v, addition) {
		return
	}
	isSuperseded, hasLaterUntag := false, false
	for _, write := range slices.Backward(writes) {
		if write == addition || write.latest < addition.earliest || !v.mayHave(write) {
			continue
		}
		isSuperseded = isSuperseded || write.mayHave(addition)
		if hasLaterUntag = hasLaterUntag || write.Operation == schedule.Untag; isSuperseded && hasLaterUntag {
			return
		}
	}
	t.rejectRequest(v.selectPromise(addition), v.Request,
		fmt.Sprintf("lacks the tag %q of %s, which no untag can have removed", addition.Tag, t.describeRequest(addition.Request)))
}
