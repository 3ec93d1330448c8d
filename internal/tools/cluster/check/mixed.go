package check

import (
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

// purgedCopyReason is part of the problem that a folder reports for a file that equals a purged version and that it has no record of.
const purgedCopyReason = "purged or pruned"

// keptMergeReason starts the problem that a folder reports for a merged file whose input is a conflict copy without content.
const keptMergeReason = "kept until the content of its conflict copy"

// checkMixed judges a project whose files are in synced folders and the pool, and are merged, evicted, purged and pruned.
func (g *actionGroup) checkMixed() {
	g.checkPurges()
	g.checkFreedCopies()
	documents := map[string]*document{}
	for _, action := range g.actions {
		if action.Kind == history.ActionEditDocument && documents[action.Path] == nil {
			documents[action.Path] = g.collectDocument(action.Path)
			documents[action.Path].checkReads()
		}
	}
	if !g.checkEqualEntries() {
		return
	}
	for _, result := range g.results {
		g.checkSavedContents(result, documents)
		g.checkFolderEqualsProject(result)
		for _, d := range documents {
			if len(d.listAudited(result, "listed")) > 0 {
				d.checkResult(result)
			}
		}
	}
	for _, d := range documents {
		d.checkLocalEdits()
	}
	g.checkLocalFiles()
	g.checkHostedVersions()
}

// selectAudited returns the entries of the Files of result whose keys have prefix, without it.
func selectAudited(result *history.Action, prefix string) map[string]string {
	selected := map[string]string{}
	for key, value := range result.Files {
		if name, hasPrefix := strings.CutPrefix(key, prefix); hasPrefix {
			selected[name] = value
		}
	}
	return selected
}

// mergeAudited is the union of selectAudited over all results.
func (g *actionGroup) mergeAudited(prefix string) map[string]string {
	merged := map[string]string{}
	for _, result := range g.results {
		maps.Copy(merged, selectAudited(result, prefix))
	}
	return merged
}

// checkEqualEntries reports whether all peers list the same paths and refs at the end.
func (g *actionGroup) checkEqualEntries() bool {
	entries := &actionGroup{checker: g.checker, results: map[int]*history.Action{}}
	for peer, result := range g.results {
		listing := *result
		listing.Files = selectAudited(result, history.AuditedEntry)
		entries.results[peer] = &listing
	}
	return entries.checkEqualResults()
}

// mayBePurged reports a purge of filePath or of its directory that can have selected a version saved at saveTime, and erased it.
func (g *actionGroup) mayBePurged(filePath string, saveTime history.Time) bool {
	return slices.ContainsFunc(g.actions, func(order *history.Action) bool {
		return order.Kind == history.ActionPurge && g.mayErase(order, saveTime) && (order.Path == filePath || order.Path == path.Dir(filePath))
	})
}

// mayBeErased is mayBePurged for a version that can have been moved or replaced, which any purge or prune can select.
func (g *actionGroup) mayBeErased(saveTime history.Time) bool {
	return slices.ContainsFunc(g.actions, func(order *history.Action) bool { return isPurgeOrder(order) && g.mayErase(order, saveTime) })
}

func (g *actionGroup) mayErase(order *history.Action, saveTime history.Time) bool {
	return mayHaveRun(order) && order.End > saveTime && !g.isCanceledInTime(order)
}

// checkSavedContents requires bytes that a client saved, or those of a document, which checkReads judges.
func (g *actionGroup) checkSavedContents(result *history.Action, documents map[string]*document) {
	isKnown := map[string]bool{}
	for _, action := range g.actions {
		if action.Kind != history.ActionRemoveLocal && (action.Kind != history.ActionReadDocument || documents[action.Path] != nil) {
			isKnown[action.SHA256] = true
		}
	}
	for _, prefix := range []string{history.AuditedContent, history.AuditedLocal} {
		for filePath, hash := range selectAudited(result, prefix) {
			if !isKnown[hash] {
				g.rejectAction(Integrity, result, fmt.Sprintf("has %q with SHA-256 %.12s, which nobody had saved", prefix+filePath, hash))
			}
		}
	}
}

func (g *actionGroup) hasFolder(peer int) bool {
	return slices.ContainsFunc(g.actions, func(action *history.Action) bool { return action.Peer == peer && action.IsLocal })
}

// countRestoredEdits counts the restores of peers whose folder can have had an edit of the document that no other peer had. The base of
// that edit is lost with the folder's state, so it is published as a new file, which does not merge.
func (d *document) countRestoredEdits() (restoreCount int) {
	for _, fault := range d.history.Faults {
		if fault.Operation == schedule.RestoreDisk && slices.ContainsFunc(slices.Collect(maps.Values(d.edits)), func(edit *history.Action) bool {
			return edit.IsLocal && edit.Peer == fault.Peer && !slices.ContainsFunc(d.reads, func(read *history.Action) bool {
				return read.End <= fault.Start && d.survivesFrom(read.Peer, edit.Start) && read.SHA256 == edit.SHA256 &&
					!d.faults.wasUnreachable(fault.Peer, read.Peer, fault.End, fault.End)
			})
		}) {
			restoreCount++
		}
	}
	return restoreCount
}

// mayLackMergeBase reports a prune of the document, unless the history in result has the common base of each pair of versions.
// A prune cannot spare the base of an edit that its device does not have yet, and only the newest version is merged with others.
func (d *document) mayLackMergeBase(result *history.Action, versions []*history.Action) bool {
	lacksBase := false
	for index, first := range versions {
		lacksBase = lacksBase || slices.ContainsFunc(versions[:index], func(second *history.Action) bool { return !d.hasCommonBase(result, first, second) })
	}
	return lacksBase && slices.ContainsFunc(d.actions, func(prune *history.Action) bool {
		return prune.Kind == history.ActionPrune && (prune.Outcome == history.OutcomeIndeterminate || hasKey(prune.Files, prune.Project+"/"+d.path))
	})
}

// hasCommonBase reports whether result has a readable version with exactly the rows that first and second share.
func (d *document) hasCommonBase(result, first, second *history.Action) bool {
	rows := maps.Clone(first.Files)
	maps.DeleteFunc(rows, func(row, value string) bool { return second.Files[row] != value })
	return slices.ContainsFunc(slices.AppendSeq(slices.Clone(d.reads), maps.Values(d.edits)), func(base *history.Action) bool {
		return maps.Equal(base.Files, rows) && containsHash(result, base.SHA256)
	})
}

func hasProblem(result *history.Action, filePath, reason string) bool {
	return slices.ContainsFunc(result.Problems, func(problem apitype.FolderProblem) bool {
		return problem.Path == filePath && strings.Contains(problem.Reason, reason)
	})
}

// checkFolderEqualsProject allows only differences that the folder reports: a version that no peer has, and after the
// loss of the peer's disk a file whose claim is lost or whose version is purged. The project's file of that name can have a substitute.
func (g *actionGroup) checkFolderEqualsProject(result *history.Action) {
	if !g.hasFolder(result.Peer) {
		return
	}
	actual, expected := selectAudited(result, history.AuditedLocal), g.mergeAudited(history.AuditedContent)
	isSubstituted := map[string]bool{}
	for _, problem := range result.Problems {
		if substitutePath, hasSubstitute := parseSubstitutePath(problem); hasSubstitute && g.isReportedLeftover(result, problem.Path, actual[problem.Path]) {
			actual[problem.Path], isSubstituted[problem.Path] = actual[substitutePath], true
			delete(actual, substitutePath)
		}
	}
	paths := maps.Clone(expected)
	maps.Copy(paths, actual)
	for filePath := range paths {
		switch {
		case actual[filePath] == expected[filePath]:
		case expected[filePath] == "" && hasKey(result.Files, history.AuditedEntry+filePath) && hasProblem(result, filePath, missingContentReason) &&
			(g.countLostDisks(0) > 0 || isInPurgedDirectory(filePath) && slices.ContainsFunc(g.actions, isPurgeOrder)):
		case g.keepsMergeOfLostVersion(result, filePath, expected):
		case !isSubstituted[filePath] && g.isReportedLeftover(result, filePath, actual[filePath]):
		default:
			g.rejectAction(Convergence, result, fmt.Sprintf("has %q with SHA-256 %.12q in its folder, and the project has %.12q", filePath, actual[filePath], expected[filePath]))
		}
	}
}

// keepsMergeOfLostVersion reports whether the folder says that it keeps the document at filePath for the changes of a conflict copy,
// and no peer has the content of that copy after the loss of a disk. contents has the listed files that some peer can read.
func (g *actionGroup) keepsMergeOfLostVersion(result *history.Action, filePath string, contents map[string]string) bool {
	copyPrefix := strings.TrimSuffix(filePath, path.Ext(filePath)) + ".conflict-"
	return hasProblem(result, filePath, keptMergeReason) && g.countLostDisks(0) > 0 && g.collectDocument(filePath).includesLostVersion(result.Files[history.AuditedLocal+filePath]) &&
		slices.ContainsFunc(result.Problems, func(problem apitype.FolderProblem) bool {
			return strings.HasPrefix(problem.Path, copyPrefix) && strings.Contains(problem.Reason, missingContentReason) &&
				hasKey(result.Files, history.AuditedEntry+problem.Path) && contents[problem.Path] == ""
		})
}

// includesLostVersion reports whether the version with hash has all changes of another one that the audit could not read.
func (d *document) includesLostVersion(hash string) bool {
	index := slices.IndexFunc(d.reads, func(read *history.Action) bool { return read.SHA256 == hash })
	return index >= 0 && slices.ContainsFunc(slices.AppendSeq(slices.Clone(d.reads), maps.Values(d.edits)), func(input *history.Action) bool {
		isReadable := slices.ContainsFunc(d.reads, func(read *history.Action) bool { return read.SHA256 == input.SHA256 && read.Start >= d.auditStart })
		return len(input.Files) > 0 && !isReadable &&
			!slices.ContainsFunc(slices.Collect(maps.Values(input.Files)), func(value string) bool { return !d.hasChange(d.reads[index], value) })
	})
}

// isReportedLeftover reports whether the folder says why the project lacks its file with hash, and the faults and purges since the file's save confirm that.
func (g *actionGroup) isReportedLeftover(result *history.Action, filePath, hash string) bool {
	saveTime := history.Time(0) // No action saves a merge.
	if index := slices.IndexFunc(g.actions, func(action *history.Action) bool {
		return action.SHA256 == hash && action.Kind != history.ActionReadDocument
	}); index >= 0 {
		saveTime = g.actions[index].Start
	}
	return hash != "" && g.hasLostDisk(result.Peer, saveTime, result.End) &&
		(hasProblem(result, filePath, purgedCopyReason) && g.mayBeErased(saveTime) || hasProblem(result, filePath, orphanReason) && g.countLostDisks(saveTime) > 1)
}

// checkLocalEdits requires each row that was saved in a folder in some final version, whichever disks were lost.
func (d *document) checkLocalEdits() {
	for value, edit := range d.edits {
		if edit.IsLocal && edit.Outcome == history.OutcomeOK && !d.mayBePurged(d.path, edit.Start) && !slices.ContainsFunc(d.reads, func(read *history.Action) bool {
			return d.results[read.Peer] != nil && read.Start >= d.results[read.Peer].Start && d.hasChange(read, value)
		}) {
			d.rejectAction(Folders, edit, "changed a row that no version and no folder has at the end")
		}
	}
}

// checkLocalFiles uses that nobody removes a file outside history.PurgedDirectory. A file that a request replaces or deletes there stays in a history.
func (g *actionGroup) checkLocalFiles() {
	localFiles, removals := g.mergeAudited(history.AuditedLocal), g.listSuccessful(history.ActionRemoveLocal)
	for _, creation := range g.listSuccessful(history.ActionCreateLocal) {
		if !isInPurgedDirectory(creation.Path) && localFiles[creation.Path] != creation.SHA256 {
			g.rejectAction(Folders, creation, "saved bytes that are in no folder at the end, although nobody removed them")
		} else if !g.hasFinalValue(creation.SHA256) && !g.mayBeErased(creation.Start) && g.survivesFrom(creation.Peer, creation.Start) &&
			!slices.ContainsFunc(removals, func(removal *history.Action) bool { return removal.SHA256 == creation.SHA256 }) {
			g.rejectAction(Folders, creation, "saved bytes that are in no folder and no history at the end, although nobody removed or purged them")
		}
	}
}

// checkFreedCopies requires other holders of each version that an eviction freed. A cached copy needs only one.
func (g *actionGroup) checkFreedCopies() {
	for _, eviction := range g.listSuccessful(history.ActionEvict) {
		if !eviction.IsFreed {
			continue
		}
		holders := slices.DeleteFunc(slices.Clone(g.keepers), func(peer int) bool {
			return peer == eviction.Peer || g.faults.wasUnreachable(eviction.Peer, peer, eviction.Start, eviction.End) ||
				!slices.Contains(eviction.Devices, peer) && !g.hasLostDisk(peer, eviction.Start, eviction.End)
		})
		if len(holders) == 0 {
			g.rejectAction(Copies, eviction, "freed a version that no other peer in reach had")
		} else if len(holders) < minCopyCount && !g.mayFreeCache(eviction) {
			g.rejectAction(Copies, eviction, fmt.Sprintf("freed a required version that only the peers %v in reach had", holders))
		}
	}
}

// mayFreeCache reports whether the peer of eviction is a follower, or can have evicted that version before and read it again.
func (g *actionGroup) mayFreeCache(eviction *history.Action) bool {
	return slices.Contains(g.followers, eviction.Peer) || slices.ContainsFunc(g.actions, func(earlier *history.Action) bool {
		mayBeSameFile := earlier.Path == eviction.Path || isInPurgedDirectory(earlier.Path) && isInPurgedDirectory(eviction.Path)
		return earlier.Kind == history.ActionEvict && earlier.Peer == eviction.Peer && earlier.Start < eviction.Start && mayHaveRun(earlier) &&
			(earlier.Ref == eviction.Ref || earlier.Ref == "" && mayBeSameFile)
	})
}

// checkHostedVersions requires the pool's copies of each listed file that is complete on some peer, and
// the tree of each version in a history that some peer can read (P9).
func (g *actionGroup) checkHostedVersions() {
	var keys []string
	for filePath := range g.mergeAudited(history.AuditedContent) {
		keys = append(keys, history.AuditedContent+filePath)
	}
	for _, result := range g.results {
		for ref, hash := range selectAudited(result, history.AuditedRef) {
			if hash != "" && hasKey(result.Files, history.AuditedRoot+ref) { // The members of a bundle can be readable without its root.
				keys = append(keys, history.AuditedRoot+ref)
			}
		}
	}
	joins := g.listSuccessful(history.ActionJoinPool)
	for _, key := range slices.Compact(slices.Sorted(slices.Values(keys))) {
		lacking := slices.DeleteFunc(slices.Clone(joins), func(join *history.Action) bool {
			return g.results[join.Peer] != nil && hasKey(g.results[join.Peer].Files, key)
		})
		if count := len(joins) - len(lacking); count < poolCopyCount {
			g.addViolation(Convergence, g.auditStart, fmt.Sprintf("%q of %s has %d copies on hosts at the end, expected %d (P9)", key, g.actions[0].Project, count, poolCopyCount))
		}
	}
}
