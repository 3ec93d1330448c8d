package api

import (
	"cmp"
	"slices"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/archive/copies"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/units"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

func (s *Server) countCopies(call *call) (apitype.Copies, error) {
	query := call.parseQuery()
	options := copies.CountOptions{Minimum: parseOption(query, "minimum", parseLimit), NeedsVerification: parseOption(query, "verify", units.ParseBool)}
	target, err := s.resolveOperand(call, query)
	if err != nil {
		return apitype.Copies{}, err
	}
	result, err := s.peer.Copies().CountCopies(call.ctx, target.project.ID, target.path, options)
	return result, s.bundles.ExplainRefusal(call.ctx, target.project.ID, target.path, err)
}

func (s *Server) countVersionCopies(call *call, request apitype.VersionCopiesRequest) (report apitype.Copies, err error) {
	if request.Minimum < 0 {
		return report, errcode.Invalid.Errorf("field minimum is %d, which is negative", request.Minimum)
	}
	options := copies.CountOptions{Minimum: request.Minimum, NeedsVerification: request.Verify}
	versions, err := s.parseSavedVersions(request.Versions)
	if err != nil {
		return report, err
	}
	for _, text := range request.Devices {
		id, err := blob.ParseRef(text)
		if err != nil {
			return report, errcode.Invalid.Errorf("field devices: %w", err)
		}
		options.PreferredDevices = append(options.PreferredDevices, claim.DeviceID(id))
	}
	project, err := s.resolveProject(call.ctx, request.Project)
	if err == nil {
		err = s.peer.Retention().RequestCopies(call.ctx, project.ID, versions, request.Minimum)
	}
	if err != nil {
		return report, err
	}
	return s.peer.Copies().CountVersionCopies(call.ctx, project.ID, versions, options)
}

func (s *Server) parseSavedVersions(requested []apitype.SavedVersion) ([]copies.SavedVersion, error) {
	if len(requested) > apitype.MaxRequestVersions {
		return nil, errcode.TooLarge.Errorf("field versions has %d elements, and the limit is %d", len(requested), apitype.MaxRequestVersions)
	}
	versions := make([]copies.SavedVersion, len(requested))
	sources := map[blob.Ref]*claim.Claim{}
	for index, version := range requested {
		claimRef, claimErr := blob.ParseRef(version.Claim)
		ref, err := blob.ParseRef(version.Ref)
		if err := cmp.Or(claimErr, err); err != nil {
			return nil, errcode.Invalid.Errorf("element %d of field versions: %w", index, err)
		}
		if _, isRead := sources[claimRef]; !isRead {
			sources[claimRef] = s.readBundleClaim(claimRef)
		}
		// A member has the copies of the version of its bundle.
		if source := sources[claimRef]; source != nil {
			if owner, _ := s.bundles.FindMemberByRef(source, ref); owner.IsBundle() {
				ref = owner.Root.Ref
			}
		}
		versions[index] = copies.SavedVersion{Path: version.Path, Claim: claimRef, Ref: ref}
	}
	return versions, nil
}

// readBundleClaim returns the claim if it saves one tree, as that of a change of a member does, or else nil.
func (s *Server) readBundleClaim(ref blob.Ref) *claim.Claim {
	source, err := s.peer.Replica().ReadClaim(ref)
	if err != nil {
		return nil // The count reports it.
	}
	references := source.ListReferences()
	if slices.ContainsFunc(references, func(reference claim.Reference) bool { return reference.Root != references[0].Root }) {
		return nil
	}
	return source
}

func (s *Server) summarizeCopies(call *call) (apitype.CopiesSummary, error) {
	return s.peer.Copies().SummarizeProjects(call.ctx)
}
