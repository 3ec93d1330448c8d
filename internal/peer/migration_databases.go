package peer

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/atomicfile"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/logpairing"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
)

const (
	// unlinkedDatabasesFileName exists from the upgrade to format 4 until every stored database has been linked to its log.
	unlinkedDatabasesFileName = "unlinked-databases"
	// databaseLinkInterval is the delay between two attempts, and the fetch timeout of all but the first.
	databaseLinkInterval = 5 * time.Second
)

// scheduleDatabaseLinks precedes the other steps of a migration. A new directory has no store yet, and nothing to link.
func (p *Peer) scheduleDatabaseLinks() error {
	if _, err := os.Stat(filepath.Join(p.directory, "store")); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return atomicfile.Write(filepath.Join(p.directory, unlinkedDatabasesFileName), nil)
}

// IsLinkDeferred reports whether the upgrade has yet to link sidecar to the database beside it.
// Reads then treat the two as linked, so that a full or read-only disk still gives every commit.
func (p *Peer) IsLinkDeferred(ctx context.Context, project claim.ProjectID, sidecar namespace.Entry) bool {
	isUnmigrated := p.readOnly.cause != nil && p.formatVersion < formatVersion
	if _, err := os.Stat(filepath.Join(p.directory, unlinkedDatabasesFileName)); err != nil && !isUnmigrated {
		return false
	}
	isPaired, err := logpairing.IsPaired(ctx, p.namespace, project, sidecar)
	return isPaired && err == nil
}

// databaseMigration has the remaining work of startDatabaseLinks.
type databaseMigration struct {
	peer *Peer
	// paths has the databases that remain, for each project that has been searched.
	paths map[claim.ProjectID][]string
}

// startDatabaseLinks links the databases that this device holds before any request or folder reads them, and the others once they can be fetched.
func (p *Peer) startDatabaseLinks() {
	markerPath := filepath.Join(p.directory, unlinkedDatabasesFileName)
	if _, err := os.Stat(markerPath); err != nil || p.readOnly.cause != nil {
		return
	}
	ctx, migration := p.tasks.Context(), &databaseMigration{peer: p, paths: map[claim.ProjectID][]string{}}
	var runAttempt func(fetchTimeout time.Duration)
	runAttempt = func(fetchTimeout time.Duration) {
		if migration.linkDatabases(ctx, fetchTimeout) {
			p.logFailure("record the links of stored databases", os.Remove(markerPath))
		} else {
			p.tasks.RunAfter(databaseLinkInterval, func() { runAttempt(databaseLinkInterval) })
		}
	}
	runAttempt(time.Nanosecond) // Zero would select a follower's default.
}

func (m *databaseMigration) linkDatabases(ctx context.Context, fetchTimeout time.Duration) (isDone bool) {
	isDone = true
	for _, subscribed := range m.peer.catalog.ListSubscribedProjects() {
		project := subscribed.ID
		paths, isSearched := m.paths[project]
		if !isSearched {
			var err error
			if paths, err = logpairing.ListDatabasePaths(ctx, m.peer.namespace, project); err != nil {
				isDone = false
				continue
			}
		}
		m.paths[project] = slices.DeleteFunc(paths, func(path string) bool {
			err := logpairing.LinkDatabase(ctx, m.peer.namespace, project, path, fetchTimeout)
			if err != nil {
				m.peer.logger.Debug("cannot link a stored database to its log yet", "project", project, "path", path, "error", err)
			}
			return err == nil
		})
		isDone = isDone && len(m.paths[project]) == 0
	}
	return isDone
}
