package namespace

import (
	"context"
	"crypto/sha256"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// SummarizeSubtree describes the listed entries at and below path.
func (n *Namespace) SummarizeSubtree(ctx context.Context, project claim.ProjectID, path string) (summary apitype.Subtree, err error) {
	err = n.runQuery(ctx, project, path, func(r *resolver, path string) error {
		top, err := r.requireItem(path)
		if err != nil {
			return err
		}
		fingerprint, err := r.computeSubtreeFingerprint(ctx, top, func(next *item) error {
			if next.isDirectory() {
				return nil
			}
			isComplete, err := r.content.IsComplete(project, next.head.Content().Root)
			if !isComplete {
				summary.IncompleteCount++
			}
			return err
		})
		summary.Fingerprint = fingerprint.String()
		return err
	})
	return summary, err
}

// computeSubtreeFingerprint hashes the paths and contents of top and its descendants, and calls visit for each.
func (r *resolver) computeSubtreeFingerprint(ctx context.Context, top *item, visit func(*item) error) (blob.Ref, error) {
	digest := sha256.New()
	var buffer []byte
	err := r.walkItems(ctx, top, func(next *item) error {
		buffer = codec.AppendBytes(codec.AppendBytes(buffer[:0], next.path), next.head.Value)
		digest.Write(buffer)
		return visit(next)
	})
	return blob.Ref(digest.Sum(nil)), err
}

// checkSubtree fails with errcode.Conflict if the entry at path has another fingerprint than expected, unless that is zero.
func (r *resolver) checkSubtree(ctx context.Context, path string, expected blob.Ref) error {
	if expected.IsZero() {
		return nil
	}
	top, err := r.requireItem(path)
	if err != nil {
		return err
	}
	actual, err := r.computeSubtreeFingerprint(ctx, top, func(*item) error { return nil })
	if err == nil && actual != expected {
		return errcode.Conflict.Errorf("an entry at or below %.200q has changed since fingerprint %s", path, expected)
	}
	return err
}
