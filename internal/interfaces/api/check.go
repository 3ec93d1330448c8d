package api

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/archive/copies"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/model/bundle"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

const (
	maxCheckRequestSize = 16 << 20
	// maxVersionsPerContent bounds the versions of one project that a check counts for equal bytes. It takes the latest.
	maxVersionsPerContent = 8
)

// contentSearch finds the versions of one project that have given bytes.
type contentSearch struct {
	server  *Server
	project catalog.Project
	// isRequested has the refs to find.
	isRequested map[blob.Ref]bool
	versions    map[blob.Ref][]copies.SavedVersion
}

func (s *Server) checkContents(call *call) (result apitype.CheckResult, err error) {
	request, err := readLargeJSON[apitype.CheckRequest](call, maxCheckRequestSize)
	switch {
	case err != nil:
		return result, err
	case len(request.Contents) > apitype.MaxCheckedContents:
		return result, errcode.TooLarge.Errorf("field contents has %d elements, and the limit is %d", len(request.Contents), apitype.MaxCheckedContents)
	case request.Minimum < 0:
		return result, errcode.Invalid.Errorf("field minimum is %d, which is negative", request.Minimum)
	}
	refs, isRequested := make([]blob.Ref, len(request.Contents)), map[blob.Ref]bool{}
	for index, text := range request.Contents {
		if refs[index], err = blob.ParseRef(text); err != nil {
			return result, errcode.Invalid.Errorf("element %d of field contents: %w", index, err)
		}
		isRequested[refs[index]] = true
	}
	best := map[blob.Ref]apitype.ContentCopies{}
	var unreadyErr error
	for _, project := range s.peer.Catalog().ListSubscribedProjects() {
		if err := s.peer.Replication().WaitUntilReady(call.ctx, project.ID); err != nil {
			unreadyErr = fmt.Errorf("cannot search project %q for the files that have too few copies in the others: %w", project.Name, err)
			continue
		}
		search := contentSearch{server: s, project: project, isRequested: isRequested, versions: map[blob.Ref][]copies.SavedVersion{}}
		if err := search.findVersions(call.ctx); err != nil {
			return result, err
		}
		if err := search.countCopies(call.ctx, request.Minimum, best); err != nil {
			return result, err
		}
	}
	result.Contents = make([]apitype.ContentCopies, len(refs))
	for index, ref := range refs {
		result.Contents[index] = best[ref]
		if unreadyErr != nil && best[ref].CopyCount < max(1, request.Minimum) {
			return apitype.CheckResult{}, unreadyErr
		}
	}
	return result, nil
}

// findVersions reads all claims of the project.
func (c *contentSearch) findVersions(ctx context.Context) error {
	_, err := c.server.peer.Content().ScanClaims(ctx, c.project.ID, func(source *claim.Claim) (err error) {
		for _, operation := range source.Operations {
			if operation.Key != claim.KeyContent {
				continue
			}
			value, decodeErr := claim.DecodeContent(operation.Value)
			switch {
			case decodeErr != nil: // It is a delete, or a value that this version does not list.
			case value.IsBundle():
				err = c.addMembers(ctx, source, operation.Permanode, value)
			case c.isRequested[value.Root.Ref]:
				err = c.addVersion(source, operation.Permanode, value.Root.Ref, value.Root.Ref, "")
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
	return err
}

// addMembers fetches the manifest of a current bundle. It skips any other version whose manifest is not here.
func (c *contentSearch) addMembers(ctx context.Context, source *claim.Claim, permanode blob.Ref, value claim.Content) error {
	isCurrent, err := c.server.peer.Fold().IsCurrent(c.project.ID, permanode, value.Root)
	if err != nil {
		return err
	}
	var manifest bundle.Manifest
	if isCurrent {
		manifest, err = c.server.bundles.FetchManifest(ctx, c.project.ID, namespace.Version{Claim: source.Ref, Permanode: permanode, Author: source.Author, Content: value})
	} else {
		manifest, err = c.server.bundles.ReadManifest(c.project.ID, value.Bundle)
	}
	if errors.Is(err, errcode.Incomplete) {
		return nil
	}
	for index := 0; index < len(manifest) && err == nil; index++ {
		if member := manifest[index]; !member.IsDirectory && c.isRequested[member.Content.Root.Ref] {
			err = c.addVersion(source, permanode, member.Content.Root.Ref, value.Root.Ref, member.Path)
		}
	}
	return err
}

// addVersion records that the version with the tree versionRef has the bytes ref, at memberPath if it is a bundle.
func (c *contentSearch) addVersion(source *claim.Claim, permanode, ref, versionRef blob.Ref, memberPath string) error {
	files := c.server.peer.Fold()
	if isPurged, err := files.IsPurged(c.project.ID, permanode, source.Ref); isPurged || err != nil {
		return err
	}
	path, _, err := files.GetPath(c.project.ID, permanode)
	found := c.versions[ref]
	found = append(found, copies.SavedVersion{Path: slashpath.Join(slashpath.Join(c.project.Name, path), memberPath), Claim: source.Ref, Ref: versionRef})
	c.versions[ref] = found[max(0, len(found)-maxVersionsPerContent):]
	return err
}

// countCopies raises each element of best to the copies of the most copied version with those bytes.
func (c *contentSearch) countCopies(ctx context.Context, minimum int, best map[blob.Ref]apitype.ContentCopies) error {
	var versions []copies.SavedVersion
	var refs []blob.Ref
	for _, ref := range slices.SortedFunc(maps.Keys(c.versions), blob.Ref.Compare) {
		for _, version := range slices.Backward(c.versions[ref]) {
			versions, refs = append(versions, version), append(refs, ref)
		}
	}
	if len(versions) == 0 {
		return nil
	}
	report, err := c.server.peer.Copies().CountVersionCopies(ctx, c.project.ID, versions, copies.CountOptions{Minimum: minimum, NeedsVerification: true})
	for index, counted := range report.Versions {
		if previous, isFound := best[refs[index]]; !isFound || counted.CopyCount > previous.CopyCount {
			best[refs[index]] = apitype.ContentCopies{CopyCount: counted.CopyCount, RemotePath: versions[index].Path}
		}
	}
	return err
}
