package merger

import (
	"bytes"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/model/textmerge"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// recomputeDelay is how long the bytes of a record have to arrive before this device computes them.
const recomputeDelay = 3 * time.Second

type recordID struct {
	fileID
	claim blob.Ref
}

// RequestResult computes the bytes of a merge record, or of a repeat of one, from its inputs, unless they arrive soon. It does not block.
func (s *Service) RequestResult(project claim.ProjectID, permanode, record blob.Ref) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.requestResultLocked(recordID{fileID: fileID{project: project, permanode: permanode}, claim: record})
}

// isResultAwaited reports whether this device lacks the bytes of a record and is meant to hold them.
func (s *Service) isResultAwaited(project claim.ProjectID, record fold.Head) bool {
	root := record.Content().Root
	if s.isComplete(project, root) {
		return false
	}
	isOnDemand, err := s.options.Retention.IsOnDemand(project, record.Claim, root)
	return !isOnDemand && err == nil
}

func (s *Service) requestResultLocked(id recordID) {
	_, isRunning := s.recomputations[id]
	if s.recomputations[id] = isRunning; isRunning {
		return
	}
	s.group.RunAfter(recomputeDelay, func() {
		if err := s.recomputeResult(id); err != nil && s.group.Context().Err() == nil {
			s.options.Logger.Warn("cannot recompute a merge", "project", id.project, "claim", id.claim, "error", err)
		}
		s.mutex.Lock()
		defer s.mutex.Unlock()
		isRepeated := s.recomputations[id]
		if delete(s.recomputations, id); isRepeated {
			s.requestResultLocked(id)
		}
	})
}

func (s *Service) recomputeResult(id recordID) error {
	c := &computation{Service: s, ctx: s.group.Context(), id: id.fileID, mayFetch: true}
	var root tree.Root
	var inputs []fold.Head
	err := s.options.Fold.Read(id.project, func(view *fold.View) error {
		version, _ := view.GetVersion(id.permanode, id.claim)
		record, _ := view.FindMerge(id.permanode, version.Value)
		if root = record.Content().Root; s.isComplete(id.project, root) || view.IsVersionPurged(id.permanode, id.claim) {
			return nil
		}
		c.loadGraph(view)
		for _, claimRef := range record.Inputs {
			input, hasArrived := view.GetOperation(id.permanode, claim.KeyContent, claimRef)
			if inputs = append(inputs, input); !hasArrived {
				inputs = nil
				break
			}
		}
		return nil
	})
	// The file may have had another extension when it was merged.
	for index, format := range []textmerge.Format{c.format, textmerge.FormatLines, textmerge.FormatTable, textmerge.FormatALE} {
		if err != nil || inputs == nil || s.isComplete(id.project, root) || (index > 0 && format == textmerge.GetFormat(c.name)) {
			continue
		}
		c.format = format
		if result := c.mergeVersions(inputs); result.Err == nil {
			err = c.storeResult(root, result.Data)
		} else if len(c.missing) > 0 {
			break
		}
	}
	return err
}

// storeResult completes the tree expected if data has that root. Other bytes stay unreferenced, and are never served.
func (c *computation) storeResult(expected tree.Root, data []byte) error {
	writer := c.options.Content.NewWriter(c.id.project)
	defer writer.Close()
	actual, err := writer.WriteFile(c.ctx, bytes.NewReader(data))
	if err != nil || actual != expected {
		return err
	}
	if err := writer.Flush(c.ctx); err != nil {
		return err
	}
	_, err = c.options.Content.Resolve(c.id.project, expected)
	c.options.Engine.OfferTree(c.id.project, expected)
	return err
}
