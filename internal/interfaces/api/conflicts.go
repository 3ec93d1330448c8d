package api

import (
	"cmp"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
)

func (s *Server) listConflicts(call *call, emit func(apitype.Conflict) error) error {
	return s.visitScope(call, func(scope location) error {
		directory, err := namespace.NormalizePath(scope.path)
		if err != nil {
			return err
		}
		return s.peer.Namespace().ListConflicts(call.ctx, scope.project.ID, func(conflict namespace.Conflict) error {
			entry := conflict.Entry
			realPath := getRealPath(entry)
			if realPath != directory && !slashpath.Contains(directory, entry.Path) {
				return nil
			}
			described := apitype.Conflict{
				Entry: s.describeEntryWithPath(scope.project, entry), Kind: conflict.Kind, RealPath: formatRemotePath(scope.project, realPath),
				Resolutions: append([]apitype.Resolution{}, conflict.Resolutions...), Attribute: conflict.Attribute, Tag: conflict.Tag, Change: conflict.Change,
				OtherValues: describeAttributeValues(entry.AttributeConflicts[conflict.Attribute], s.getDeviceName),
			}
			if conflict.Author != (claim.DeviceID{}) {
				described.AuthorName = s.getDeviceName(conflict.Author)
			}
			if conflict.OtherProject != (claim.ProjectID{}) {
				other, _ := s.peer.Catalog().GetProject(conflict.OtherProject)
				described.OtherPath = formatRemotePath(other, conflict.OtherPath)
			}
			return emit(described)
		})
	})
}

func (s *Server) resolveConflict(call *call, request apitype.ResolveRequest) (apitype.Mutation, error) {
	if request.Resolution != apitype.ResolutionKeep && request.Resolution != apitype.ResolutionDiscard {
		return apitype.Mutation{}, errcode.Invalid.Errorf(`field resolution is %.80q, not "keep" or "discard"`, request.Resolution)
	}
	primaryBase, primaryErr := parseField("primary_base", request.PrimaryBase, parseID)
	wait, waitErr := parseField("wait", request.Wait, parseWait)
	target, expected, err := s.resolveExpected(call.ctx, request.Path, request.Precondition)
	if err := cmp.Or(primaryErr, waitErr, err); err != nil {
		return apitype.Mutation{}, err
	}
	realTarget := s.findRealLocation(call.ctx, target)
	claimRef, err := s.peer.Namespace().ResolveConflict(call.ctx, target.project.ID, target.path, namespace.ResolveOptions{
		Resolution: request.Resolution, Kind: request.Kind, Attribute: request.Attribute, Tag: request.Tag,
		Expected: expected, ExpectedPrimary: namespace.Precondition{Claim: primaryBase}, Wait: wait,
	})
	return s.describeOutcome(call.ctx, realTarget, claimRef, err)
}

func describeAttributeValues(values []namespace.AttributeValue, getDeviceName func(claim.DeviceID) string) (described []apitype.AttributeValue) {
	for _, value := range values {
		described = append(described, apitype.AttributeValue{
			Name: value.Name, Value: value.Value, Claim: value.Claim.String(), Author: value.Author.String(), AuthorName: getDeviceName(value.Author),
			Timestamp: convertTime(value.WriteTime), Conflict: value.IsConflict,
		})
	}
	return described
}
