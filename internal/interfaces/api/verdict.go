package api

import (
	"log/slog"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/units"
	"github.com/permanode-mesh/pmesh/internal/interfaces/upload"
	"github.com/permanode-mesh/pmesh/internal/peer"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// maxDeclarationSize leaves 250 bytes for each of upload.MaxFileCount files.
const maxDeclarationSize = 64 << 20

func openUploads(node *peer.Peer, logger *slog.Logger) *upload.Registry {
	return upload.Open(upload.Options{
		Directory: node.Directory(), Catalog: node.Catalog(), Namespace: node.Namespace(), Syncer: node.Replication(), Copies: node.Copies(),
		RequestCopies: node.Retention().RequestCopies, Now: node.Now, Logger: logger,
	})
}

func (s *Server) declareUpload(call *call) (apitype.DeclarationResult, error) {
	request, err := readLargeJSON[apitype.UploadDeclaration](call, maxDeclarationSize)
	if err != nil {
		return apitype.DeclarationResult{}, err
	}
	target, err := s.resolvePath(call.ctx, request.Path)
	if err != nil {
		return apitype.DeclarationResult{}, err
	}
	return s.uploads.Declare(call.ctx, target.project.ID, target.path, request)
}

func (s *Server) saveUpload(call *call) (apitype.UploadResult, error) {
	query := call.parseQuery()
	replaces := parseOption(query, "replaces", blob.ParseRef)
	if query.err != nil {
		return apitype.UploadResult{}, query.err
	}
	return s.uploads.SaveFiles(call.ctx, call.operand, uploadReader{call.request.Body}, replaces)
}

func (s *Server) forgetUpload(call *call) (struct{}, error) {
	return struct{}{}, s.uploads.Forget(call.operand)
}

func (s *Server) getVerdict(call *call) (apitype.Verdict, error) {
	query := call.parseQuery()
	needsVerification := parseOption(query, "verify", units.ParseBool)
	if query.err != nil {
		return apitype.Verdict{}, query.err
	}
	return s.uploads.GetVerdict(call.ctx, call.operand, needsVerification)
}

func (s *Server) listVerdicts(call *call) (apitype.VerdictList, error) {
	target, err := s.resolveOperand(call, call.parseQuery())
	if err != nil {
		return apitype.VerdictList{}, err
	}
	return s.uploads.ListVerdicts(call.ctx, target.project.ID, target.path)
}
