package purge

import (
	"context"
	"errors"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/store"
)

// A device whose disk has no free byte receives catalog claims, but no claims of projects. It requests the lists of a purge
// by their refs instead, and stores them in the space of the ballast, so that it hides the versions. It also uses that space for the
// refused claims that keep it from the exchange before a deletion.

// listServiceName ends in the version of the messages, which are a project's id with the ref of a list, and that claim.
const listServiceName = "purge-lists/1"

func (s *Service) handleListCall(ctx context.Context, remote claim.DeviceID, request []byte) ([]byte, error) {
	decoder := codec.NewDecoder(request)
	project, ref := claim.ProjectID(decoder.ReadRef()), decoder.ReadRef()
	if err := decoder.Finish(); err != nil {
		return nil, errcode.Invalid.Errorf("list request: %w", err)
	}
	if err := s.catalog.WaitForAccess(ctx, remote, project); err != nil {
		return nil, err
	}
	list, err := s.listing.readList(project, ref)
	if err != nil {
		return nil, err
	}
	return list.Data, nil
}

// fetchRefusedLists reports whether a purge of project lacked a list.
func (s *Service) fetchRefusedLists(ctx context.Context, project claim.ProjectID) (lacksLists bool) {
	folded, err := s.readFolded(project)
	for _, purge := range s.catalog.ListPurges(project) {
		if purge.IsCanceled || folded.hasAllLists(purge) {
			continue
		}
		lacksLists = true
		for index := 0; index < len(purge.Lists) && err == nil && errors.Is(s.options.Engine.GetStoreError(project), errcode.DiskFull); index++ {
			if _, err = s.listing.readList(project, purge.Lists[index]); errors.Is(err, errcode.NotFound) {
				err = s.fetchList(ctx, project, purge.Lists[index])
			}
		}
	}
	s.logFailure("fetch the lists of a purge", err)
	return lacksLists
}

// fetchList does nothing if no linked subscriber sends the list.
func (s *Service) fetchList(ctx context.Context, project claim.ProjectID, ref blob.Ref) error {
	if !s.listing.options.Store.HasSpareBallast(1) {
		return nil
	}
	for _, device := range s.listLinkedSubscribers(project) {
		callCtx, cancel := context.WithTimeout(ctx, callTimeout)
		data, err := s.options.Transport.Call(callCtx, device, listServiceName, slices.Concat(project[:], ref[:]))
		if cancel(); err != nil || blob.ComputeRef(data) != ref {
			continue
		}
		list, err := claim.DecodeWithRef(data, ref)
		if err == nil {
			err = claim.NewVerifier().VerifyClaims(list)
		}
		if err != nil || list.Project != project {
			return err
		}
		return s.storeInBallast(ctx, list)
	}
	return nil
}

// storeInBallast stores verified claims, unless that leaves too little of the ballast to free space.
func (s *Service) storeInBallast(ctx context.Context, claims ...*claim.Claim) error {
	packs, request, byteCount := s.listing.options.Store, store.WriteRequest{PackClass: store.PackClassSmall, UsesBallast: true}, int64(0)
	for _, signed := range claims {
		request.Records = append(request.Records, store.Record{Kind: store.KindClaim, Ref: signed.Ref, Data: signed.Data, Project: store.ClaimScope(signed.Project)})
		byteCount += int64(len(signed.Data))
	}
	if len(claims) == 0 || packs.IsReadOnly() || !packs.HasSpareBallast(byteCount) {
		return nil
	}
	return packs.Write(ctx, request)
}
