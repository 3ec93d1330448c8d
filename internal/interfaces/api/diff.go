package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/model/textmerge"
)

// maxDiffLineCount bounds the memory of a response.
const maxDiffLineCount = 1_000_000

func (s *Server) getDiff(call *call) (apitype.Diff, error) {
	options := call.parseQuery()
	oldID, newID := parseOption(options, "version", parseID), parseOption(options, "new_version", parseID)
	limit := min(cmp.Or(parseOption(options, "limit", parseLimit), maxDiffLineCount), maxDiffLineCount)
	wait := cmp.Or(parseOption(options, "wait", parseWait), namespace.OnDemandTimeout)
	target, err := s.resolveOperand(call, options)
	if err != nil {
		return apitype.Diff{}, err
	}
	oldVersion, newVersion, err := s.peer.Namespace().SelectComparison(call.ctx, target.project.ID, target.path, oldID, newID)
	if err != nil {
		return apitype.Diff{}, s.bundles.ExplainRefusal(call.ctx, target.project.ID, target.path, err)
	}
	diff := apitype.Diff{New: s.describeDiffVersion(target.project, newVersion), Hunks: []apitype.Hunk{}}
	if oldVersion != nil {
		diff.Old = new(s.describeDiffVersion(target.project, oldVersion))
		if diff.Identical = oldVersion.Entry.Content.Root == newVersion.Entry.Content.Root; diff.Identical {
			return diff, nil
		}
	}
	comparison, err := s.compareVersions(call.ctx, target.project, [2]*namespace.ComparedVersion{oldVersion, newVersion}, wait)
	if errors.Is(err, textmerge.ErrNotText) {
		diff.NotCompared = err.Error()
		return diff, nil
	}
	if err == nil {
		addComparison(&diff, comparison, limit)
	}
	return diff, err
}

func (s *Server) describeDiffVersion(project catalog.Project, version *namespace.ComparedVersion) apitype.DiffVersion {
	entry := version.Entry
	return apitype.DiffVersion{
		Path: formatRemotePath(project, entry.Path), Claim: version.ID.String(), Size: entry.Content.GetSize(),
		Timestamp: convertTime(version.WriteTime), Merged: entry.IsMerged, Authorship: s.describeAuthor(entry.Author),
	}
}

// compareVersions takes a nil version as empty. It fetches nothing if either version is a bundle or too large.
func (s *Server) compareVersions(ctx context.Context, project catalog.Project, versions [2]*namespace.ComparedVersion, wait time.Duration) (_ textmerge.Comparison, err error) {
	for _, version := range versions {
		switch {
		case version == nil || err != nil:
		case version.Entry.Content.IsBundle():
			err = fmt.Errorf("%w: it is a bundle", textmerge.ErrNotText)
		default:
			err = textmerge.CheckSize(version.Entry.Content.GetSize())
		}
	}
	var contents [2][]byte
	for index, version := range versions {
		if version != nil && err == nil {
			contents[index], err = s.readVersion(ctx, project, version.Entry, wait)
		}
	}
	if err != nil {
		return textmerge.Comparison{}, err
	}
	return textmerge.Compare(contents[0], contents[1])
}

func (s *Server) readVersion(ctx context.Context, project catalog.Project, entry namespace.Entry, wait time.Duration) ([]byte, error) {
	file, err := s.peer.Namespace().OpenEntry(ctx, project.ID, entry, namespace.OpenOptions{Wait: wait})
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

func addComparison(diff *apitype.Diff, comparison textmerge.Comparison, limit int) {
	prefixes := [...]string{textmerge.LineUnchanged: " ", textmerge.LineRemoved: "-", textmerge.LineAdded: "+"}
	hunks, isTruncated := comparison.GetHunks(limit)
	for _, hunk := range hunks {
		described := apitype.Hunk{OldStart: hunk.OldIndex + 1, NewStart: hunk.NewIndex + 1, Lines: make([]string, len(hunk.Lines))}
		for index, line := range hunk.Lines {
			described.Lines[index] = prefixes[line.Kind] + line.Text
		}
		diff.Hunks = append(diff.Hunks, described)
	}
	diff.Truncated = isTruncated
	diff.RemovedCount, diff.AddedCount = comparison.CountLines()
}
