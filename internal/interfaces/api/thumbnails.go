package api

import "github.com/permanode-mesh/pmesh/apitype"

func (s *Server) getThumbnail(call *call) (apitype.Thumbnail, error) {
	target, err := s.resolvePath(call.ctx, call.operand)
	if err != nil {
		return apitype.Thumbnail{}, err
	}
	call.writer.Header().Set("Cache-Control", "no-store") // A purge cannot reach a browser's cache.
	return s.thumbnails.GetThumbnail(call.ctx, target.project.ID, target.path)
}
