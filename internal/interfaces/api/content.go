package api

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"strconv"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/units"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/network/fetch"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// contentRequest holds the parameters of GET /v1/content/PROJECT.
type contentRequest struct {
	fetch.RangeRequest
	claim       blob.Ref
	isStreaming bool
	// owner is the bundle of which the tree is a member, if startFetch has found one.
	owner namespace.Entry
}

func (s *Server) parseContentRequest(call *call) (request contentRequest, err error) {
	query := call.parseQuery()
	for _, name := range []string{"claim", "ref", "size"} {
		if query.values.Get(name) == "" {
			return request, errcode.Invalid.Errorf("parameter %s is required", name)
		}
	}
	request.claim = parseOption(query, "claim", blob.ParseRef)
	request.Root = tree.Root{
		Ref:   parseOption(query, "ref", blob.ParseRef),
		Depth: uint8(parseOption(query, "depth", newIntegerParser(tree.MaxDepth))),
		Size:  parseOption(query, "size", newIntegerParser(tree.MaxFileSize)),
	}
	request.Offset = parseOption(query, "offset", newIntegerParser(request.Root.Size))
	if request.Length = parseOption(query, "length", newIntegerParser(request.Root.Size-request.Offset)); request.Length == 0 {
		request.Length = request.Root.Size - request.Offset
	}
	request.IdleTimeout = parseOption(query, "idle_timeout", units.ParseDuration)
	request.isStreaming = parseOption(query, "stream", units.ParseBool)
	request.SkipsRest = request.isStreaming
	if query.err != nil {
		return request, query.err
	}
	project, err := s.resolveProject(call.ctx, call.operand)
	request.Project = project.ID
	return request, err
}

// getContent sends a range of a version that is named by its tree, so no later edit, move or delete affects it.
func (s *Server) getContent(call *call) error {
	request, err := s.parseContentRequest(call)
	if err != nil {
		return err
	}
	if err := s.peer.Forwarding().RequireClaim(call.ctx, request.Project, request.claim); err != nil {
		return err
	}
	if err := s.peer.Purges().CheckReadable(call.ctx, request.Project, request.claim, request.Root); err != nil {
		return err
	}
	defer s.peer.Retention().BeginRead(request.Project, request.Root)()
	isComplete, err := s.peer.Content().IsComplete(request.Project, request.Root)
	var precedingBytes int64
	if !isComplete && err == nil {
		if request.isStreaming {
			precedingBytes = s.sequences.addRange(request.RangeRequest)
			request.IsSeek = isSeek(request.RangeRequest, precedingBytes)
		}
		if err = s.startFetch(call.ctx, &request); request.owner.Content.IsBundle() {
			defer s.peer.Retention().BeginRead(request.Project, request.owner.Content.Root)()
			defer s.peer.Retention().RecordBundleRead(request.Project, request.owner, false)
		}
	}
	if err != nil {
		return err
	}
	call.writer.Header().Set("Content-Type", binaryContentType)
	call.writer.Header().Set("Content-Length", strconv.FormatInt(request.Length, 10))
	reader := s.peer.Content().GetTrees(request.Project).OpenPartialTree(request.Root)
	defer reader.Close()
	if _, err := reader.Seek(request.Offset, io.SeekStart); err != nil || call.request.Method == http.MethodHead {
		return err
	}
	if request.isStreaming && !isComplete {
		return s.streamRange(call, reader, request.RangeRequest, precedingBytes)
	}
	_, err = reader.WriteRange(call, request.Length)
	return err
}

// startFetch sets request.Author and waits for the whole tree or, for a stream, for its first part.
// It checks the claim, because a peer stores only content that one of its claims references.
func (s *Server) startFetch(ctx context.Context, request *contentRequest) error {
	source, err := s.peer.Replica().ReadClaim(request.claim)
	if err != nil && !errors.Is(err, errcode.NotFound) {
		return err
	}
	hasRoot := func(reference claim.Reference) bool { return reference.Root == request.Root }
	isReferenced := err == nil && source.Project == request.Project
	if isReferenced && !slices.ContainsFunc(source.ListReferences(), hasRoot) {
		if request.owner, err = s.bundles.FetchOwner(ctx, request.claim, source, request.Root, request.IdleTimeout); err != nil {
			return err
		}
		isReferenced = request.owner.Content.IsBundle()
	}
	if !isReferenced {
		return errcode.NotFound.Errorf("the project has no claim %s that references the tree %s with depth %d and size %d",
			request.claim, request.Root.Ref, request.Root.Depth, request.Root.Size)
	}
	request.Author = source.Author
	required := request.RangeRequest
	if !request.isStreaming {
		required.Offset, required.Length = 0, request.Root.Size
	} else if !request.IsSeek {
		required.Length = min(required.Length, streamPartSize)
	}
	if err = s.fetchRange(ctx, required); errors.Is(err, errcode.Incomplete) {
		return s.peer.Retention().NewIncompleteError(request.Project, request.claim, request.Root, "content "+request.Root.Ref.String())
	}
	return err
}

// fetchRange names a full disk as the cause if content does not arrive.
func (s *Server) fetchRange(ctx context.Context, request fetch.RangeRequest) error {
	s.peer.Retention().MakeRoomForFetch(ctx, request.Length)
	err := s.peer.Replication().FetchRange(ctx, request)
	if errors.Is(err, errcode.Incomplete) && s.isDiskFull() {
		return errcode.DiskFull.Errorf("the peer's disk has no space above reserve_bytes for the %d bytes of content %s; free some, for example with \"pmesh evict\"",
			request.Root.Size, request.Root.Ref)
	}
	return err
}
