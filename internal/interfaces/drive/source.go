package drive

import (
	"context"
	"fmt"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/sqlitefile"
	"github.com/permanode-mesh/pmesh/internal/network/fetch"
)

// A change of a part of a version needs the rest for its publication. A prune on other devices cannot wait for a device
// that is offline, so the rest must be here before the change is accepted. From then on this device keeps it.

// sourceError makes runLocked fetch all of a version.
type sourceError struct {
	project claim.ProjectID
	source  version
}

func (e *sourceError) Error() string {
	return fmt.Sprintf("the version with the claim %s is not complete on this device", e.source.Claim)
}

func (d *Drive) requireVersion(project claim.ProjectID, source version) error {
	if source.isZero() {
		return nil
	}
	if isComplete, err := d.peer.Content().IsComplete(project, source.Content.Root); isComplete || err != nil {
		return err
	}
	return &sourceError{project, source}
}

// requireSourceLocked precedes a change of a part of the bytes of f.
func (d *Drive) requireSourceLocked(f *file) error {
	if f.SourceLength == 0 || f.DataID != 0 {
		return nil
	}
	return d.requireVersion(f.Project, f.Source)
}

// requireBundleLocked precedes a change of n, which may be in a bundle. The lock files and the sidecar files that a
// reader creates make no version.
func (d *Drive) requireBundleLocked(n *node) error {
	if _, isSidecarName := sqlitefile.CutSuffix(n.name); n.bundle == nil || isSidecarName || isTransientPath(n.bundle.name, n.getMemberPath()) {
		return nil
	}
	return d.requireVersion(n.project, n.bundle.file.Source)
}

// requireSourcesLocked precedes a write to f. A write to a log changes its database.
func (d *Drive) requireSourcesLocked(f *file) error {
	s := f.slot
	if s == nil || f.DataID != 0 || isTransient(s) || isSharedMemory(s) {
		return nil
	}
	if root := s.directory.bundle; root != nil {
		if err := d.requireVersion(f.Project, root.Source); err != nil {
			return err
		}
	}
	if database := findDatabaseSlot(s); database != nil {
		if err := d.requireSourceLocked(database.file); err != nil {
			return err
		}
	}
	return d.requireSourceLocked(f)
}

// getIdleTimeout returns how long the fetch of a request may receive nothing.
func (d *Drive) getIdleTimeout() time.Duration {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.session == nil {
		return fetchIdleTimeout
	}
	return d.session.attachment.Load().IdleTimeout
}

// fetchSource makes source complete. It returns ErrNoSpace at once if that can never fit.
func (d *Drive) fetchSource(ctx context.Context, project claim.ProjectID, source version, idleTimeout time.Duration) error {
	root := source.Content.Root
	if isComplete, err := d.peer.Content().IsComplete(project, root); isComplete || err != nil {
		return err
	}
	if !d.peer.Retention().CouldFit(root.Size) {
		return fmt.Errorf("%w: a change needs all %d bytes of the file or bundle on the peer's disk", ErrNoSpace, root.Size)
	}
	d.peer.Retention().MakeRoomForFetch(ctx, root.Size)
	request := fetch.RangeRequest{Project: project, Root: root, Author: source.Author, Length: root.Size, IdleTimeout: idleTimeout}
	if err := d.peer.Replication().FetchRange(ctx, request); err != nil {
		return fmt.Errorf("a change needs the whole file or bundle on this device: %w", err)
	}
	return nil
}
