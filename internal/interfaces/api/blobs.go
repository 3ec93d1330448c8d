package api

import (
	"errors"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

func (s *Server) getBlob(call *call) error {
	ref, err := blob.ParseRef(call.operand)
	if err != nil {
		return err
	}
	if err := s.peer.Purges().CheckBlobReadable(ref); err != nil {
		return err
	}
	data, err := s.readBlob(ref)
	if errors.Is(err, errcode.NotFound) {
		return errcode.NotFound.Errorf("blob %s is not on this device", ref)
	}
	if err != nil {
		return err
	}
	call.writer.Header().Set("ETag", formatEntityTag(ref))
	return call.writeBody(binaryContentType, data)
}

// readBlob also returns the blobs that have no record of their own: the empty one, and permanodes.
func (s *Server) readBlob(ref blob.Ref) ([]byte, error) {
	if ref == blob.ComputeRef(nil) {
		return nil, nil
	}
	data, err := s.peer.Store().InAllScopes().Read(ref)
	if errors.Is(err, errcode.NotFound) {
		return s.peer.Fold().GetAnchor(ref)
	}
	return data, err
}
