package api

import (
	"cmp"
	"context"
	"strings"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// resolveExpected resolves a remote path, and parses what the caller expects there.
func (s *Server) resolveExpected(ctx context.Context, remotePath string, precondition apitype.Precondition) (location, namespace.Precondition, error) {
	base, baseErr := parseField("base", precondition.Base, parseID)
	permanode, permanodeErr := parseField("permanode", precondition.Permanode, blob.ParseRef)
	if err := cmp.Or(baseErr, permanodeErr); err != nil {
		return location{}, namespace.Precondition{}, err
	}
	target, err := s.resolvePath(ctx, remotePath)
	if err == nil && strings.Trim(target.path, "/") != "" {
		// Only the root of a project has the zero permanode.
		_, err = parseField("permanode", precondition.Permanode, parseID)
	}
	return target, namespace.Precondition{Claim: base, Permanode: permanode}, err
}

// describeOutcome is describeMutation with the entry that target lists now. The change is saved, so a failed
// lookup only omits the entry.
func (s *Server) describeOutcome(ctx context.Context, target location, claimRef blob.Ref, err error) (apitype.Mutation, error) {
	if err != nil {
		return apitype.Mutation{}, err
	}
	mutation := apitype.Mutation{Claim: formatRef(claimRef)}
	if entry, err := s.peer.Namespace().GetEntry(ctx, target.project.ID, target.path); err == nil {
		mutation.Entry = new(s.describeEntryWithPath(target.project, entry))
	}
	return mutation, nil
}

// findRealLocation returns the real name behind target if that is a conflict copy, and otherwise target.
func (s *Server) findRealLocation(ctx context.Context, target location) location {
	if entry, err := s.peer.Namespace().GetEntry(ctx, target.project.ID, target.path); err == nil {
		target.path = getRealPath(entry)
	}
	return target
}

func getRealPath(entry namespace.Entry) string {
	return strings.TrimSuffix(entry.Path, entry.Name) + entry.RealName
}
