package api

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/units"
	"github.com/permanode-mesh/pmesh/internal/model/bundle"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/merger"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

func convertTime(unixNanoseconds int64) time.Time { return time.Unix(0, unixNanoseconds).UTC() }

// formatRef returns "" for the zero ref.
func formatRef(ref blob.Ref) string {
	if ref.IsZero() {
		return ""
	}
	return ref.String()
}

func describeMutation(claimRef blob.Ref, err error) (apitype.Mutation, error) {
	return apitype.Mutation{Claim: formatRef(claimRef)}, err
}

func (s *Server) describeEntry(entry namespace.Entry) apitype.Entry {
	described := apitype.Entry{
		Name:       entry.Name,
		Type:       entry.Type,
		Permanode:  entry.Permanode.String(),
		Tags:       append([]string{}, entry.Tags...),
		Attributes: entry.Attributes,
		Conflict:   entry.IsConflict,
		Merged:     entry.IsMerged,
		Complete:   entry.IsComplete,
		Deleted:    entry.IsDeleted,
		Lock:       s.describeLock(entry.Lock),
	}
	for name, values := range entry.AttributeConflicts {
		if described.AttributeConflicts == nil {
			described.AttributeConflicts = map[string][]apitype.AttributeValue{}
		}
		described.AttributeConflicts[name] = describeAttributeValues(values, func(claim.DeviceID) string { return "" })
	}
	if described.Attributes == nil {
		described.Attributes = map[string]string{}
	}
	if entry.Type != apitype.TypeDirectory {
		described.Ref, described.Size, described.Depth = entry.Content.Root.Ref.String(), entry.Content.Root.Size, entry.Content.Root.Depth
		described.ModTime, described.Executable = convertTime(entry.Content.ModTime), entry.Content.IsExecutable
		described.Claim, described.Version, described.Author = entry.Claim.String(), entry.GetVersionID().String(), entry.Author.String()
	}
	if described.Bundle, described.BundlePath = entry.Content.IsBundle(), entry.BundlePath; described.Bundle {
		described.Type, described.Size = apitype.TypeDirectory, entry.Content.Bundle.Size
	}
	return described
}

func (s *Server) getEntry(call *call) (apitype.Entry, error) {
	query := call.parseQuery()
	options := namespace.ListOptions{
		Limit:     parseOption(query, "limit", parseLimit),
		Cursor:    query.values.Get("cursor"),
		Prefix:    query.values.Get("prefix"),
		IsDeleted: parseOption(query, "deleted", units.ParseBool),
	}
	deadline := parseOption(query, "wait", parseDeadline)
	if query.err != nil {
		return apitype.Entry{}, query.err
	}
	describe := s.describeEntry
	page, answeredBy, err := readWithForwarding(s, call, deadline, func(ctx context.Context, target location) (namespace.Page, error) {
		if !deadline.IsZero() { // The caller waits for the project itself.
			ctx = call.ctx
		}
		describe = s.newLocalDescriber(target.project.ID)
		return s.bundles.ListEntries(ctx, target.project.ID, target.path, options)
	})
	described := describe(page.Entry)
	if described.AnsweredBy = answeredBy; described.Type == apitype.TypeDirectory {
		described.NextCursor, described.Entries = page.NextCursor, make([]apitype.Entry, len(page.Entries))
		for index, child := range page.Entries {
			described.Entries[index] = describe(child)
			described.Entries[index].AnsweredBy = answeredBy
		}
	}
	return described, err
}

func (s *Server) createDirectory(call *call) (apitype.Mutation, error) {
	target, err := s.resolvePath(call.ctx, call.operand)
	if err != nil {
		return apitype.Mutation{}, err
	}
	return describeMutation(s.bundles.CreateDirectory(call.ctx, target.project.ID, target.path, call.buildCondition(false)))
}

func (s *Server) getSubtree(call *call) (apitype.Subtree, error) {
	target, err := s.resolvePath(call.ctx, call.operand)
	if err != nil {
		return apitype.Subtree{}, err
	}
	summary, err := s.peer.Namespace().SummarizeSubtree(call.ctx, target.project.ID, target.path)
	return summary, s.bundles.ExplainRefusal(call.ctx, target.project.ID, target.path, err)
}

func (s *Server) deleteEntry(call *call) (apitype.Mutation, error) {
	query := call.parseQuery()
	options := namespace.DeleteOptions{
		Base:        namespace.Base{Claim: parseOption(query, "base", parseID)},
		Fingerprint: parseOption(query, "fingerprint", parseID),
		IsRecursive: parseOption(query, "recursive", units.ParseBool),
		Expected:    namespace.Precondition{Permanode: parseOption(query, "permanode", parseID), Condition: call.buildCondition(true)},
	}
	sidecars := parseOption(query, "sidecars", parseSidecarMode)
	target, err := s.resolveOperand(call, query)
	if err == nil && sidecars != apitype.SidecarsOutdated && sidecars != apitype.SidecarsIgnore {
		err = s.bundles.CheckSidecarRemoval(call.ctx, target.project.ID, target.path)
	}
	if err != nil {
		return apitype.Mutation{}, err
	}
	if !options.Fingerprint.IsZero() { // A member of a bundle has no fingerprint.
		if _, err := s.peer.Namespace().GetEntry(call.ctx, target.project.ID, target.path); err != nil {
			return apitype.Mutation{}, s.bundles.ExplainRefusal(call.ctx, target.project.ID, target.path, err)
		}
	}
	claimRef, err := s.bundles.Delete(call.ctx, target.project.ID, target.path, options)
	return s.describeOutcome(call.ctx, target, claimRef, err)
}

func (s *Server) updateMetadata(call *call, update apitype.MetadataUpdate) (apitype.Mutation, error) {
	target, expected, err := s.resolveExpected(call.ctx, call.operand, update.Precondition)
	if err != nil {
		return apitype.Mutation{}, err
	}
	expected.Condition = call.buildCondition(true)
	for name, value := range update.Attributes {
		if value != nil && strings.Trim(target.path, "/") == "" {
			if err := cmp.Or(bundle.ValidateAttribute(name, *value), merger.ValidateAttribute(name, *value)); err != nil {
				return apitype.Mutation{}, err
			}
		}
	}
	claimRef, err := s.peer.Namespace().UpdateMetadata(call.ctx, target.project.ID, target.path, namespace.MetadataUpdate{
		AddTags: update.AddTags, RemoveTags: update.RemoveTags, Attributes: update.Attributes, Expected: expected,
	})
	return s.describeOutcome(call.ctx, target, claimRef, s.bundles.ExplainRefusal(call.ctx, target.project.ID, target.path, err))
}

func (s *Server) moveEntry(call *call, request apitype.MoveRequest) (apitype.Mutation, error) {
	source, expected, err := s.resolveExpected(call.ctx, request.Source, request.Precondition)
	if err != nil {
		return apitype.Mutation{}, fmt.Errorf("source: %w", err)
	}
	destination, err := s.resolvePath(call.ctx, request.Destination)
	if err != nil {
		return apitype.Mutation{}, fmt.Errorf("destination: %w", err)
	}
	if err := s.bundles.CheckDatabaseMove(call.ctx, source.project.ID, source.path, destination.project.ID, destination.path); err != nil {
		return apitype.Mutation{}, err
	}
	options := namespace.MoveOptions{Expected: expected, IsExclusive: request.Exclusive}
	claimRef, err := s.bundles.Move(call.ctx, source.project.ID, source.path, destination.project.ID, destination.path, options)
	return s.describeOutcome(call.ctx, destination, claimRef, err)
}
