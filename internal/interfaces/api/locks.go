package api

import (
	"fmt"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/units"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
)

func (s *Server) lockFile(call *call) (apitype.FileLock, error) {
	target, err := s.resolvePath(call.ctx, call.operand)
	if err != nil {
		return apitype.FileLock{}, err
	}
	result, err := s.peer.Locking().Lock(call.ctx, target.project.ID, target.path)
	if err != nil {
		return apitype.FileLock{}, err
	}
	// The next save would otherwise be made from a version that precedes the last holder's.
	if err := s.folders.WaitUntilWritten(call.ctx, target.project.ID, result.Path); err != nil {
		return apitype.FileLock{}, errcode.Incomplete.Errorf("the lock is saved, but %w; repeat the request before you open the file", err)
	}
	return apitype.FileLock{Path: formatRemotePath(target.project, result.Path), Lock: *s.describeLock(result.Lock)}, nil
}

func (s *Server) unlockFile(call *call) (apitype.Mutation, error) {
	query := call.parseQuery()
	isForced := parseOption(query, "force", units.ParseBool)
	target, err := s.resolveOperand(call, query)
	if err != nil {
		return apitype.Mutation{}, err
	}
	// A save that follows the next holder's lock would become a conflict copy.
	if !isForced {
		if err := s.waitBrieflyForDrive(call.ctx, target.project.ID, target.path); err != nil {
			return apitype.Mutation{}, fmt.Errorf("the lock stays: %w; repeat the request, or force it", err)
		}
		if err := s.folders.WaitUntilPublished(call.ctx, target.project.ID, target.path); err != nil {
			return apitype.Mutation{}, errcode.Incomplete.Errorf("the lock stays, because %w; close the file and repeat the request, or force it", err)
		}
	}
	written, err := s.peer.Locking().Unlock(call.ctx, target.project.ID, target.path, isForced)
	if written.IsZero() {
		return apitype.Mutation{}, err
	}
	return apitype.Mutation{Claim: written.String()}, err
}

func (s *Server) listLocks(call *call, emit func(apitype.FileLock) error) error {
	return s.visitScope(call, func(scope location) error {
		entries, err := s.peer.Namespace().ListLocks(call.ctx, scope.project.ID, scope.path)
		for index := 0; index < len(entries) && err == nil; index++ {
			entry := &entries[index]
			err = emit(apitype.FileLock{Path: formatRemotePath(scope.project, entry.Path), Lock: *s.describeLock(entry.Lock)})
		}
		return s.bundles.ExplainRefusal(call.ctx, scope.project.ID, scope.path, err)
	})
}

// describeLock returns nil for nil.
func (s *Server) describeLock(lock *namespace.Lock) *apitype.Lock {
	if lock == nil {
		return nil
	}
	described := &apitype.Lock{
		Holder: s.describeHolder(lock.Holder), Own: lock.Holder == s.peer.DeviceID(), Time: convertTime(lock.WriteTime), Confirmed: lock.IsConfirmed,
	}
	for _, loser := range lock.Losers {
		described.Losers = append(described.Losers, s.describeHolder(loser))
	}
	return described
}

func (s *Server) describeHolder(device claim.DeviceID) apitype.Holder {
	author := s.describeAuthor(device)
	return apitype.Holder{DeviceID: author.Author, Device: author.AuthorName, Member: author.Member}
}
