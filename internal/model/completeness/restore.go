package completeness

import "errors"

// handleRestore makes the next reindex resolve the missing trees of all projects, because blobs have
// appeared or disappeared without a write.
func (t *Tracker) handleRestore() {
	ids, err := t.ListProjects()
	for _, id := range ids {
		project, loadErr := t.loadProject(id)
		if loadErr == nil {
			loadErr = t.commitTransaction(t.index.NewBatch(), func(tx *transaction) error { return tx.requestScan(project) })
		}
		t.reportMissing(id)
		err = errors.Join(err, loadErr)
	}
	if err != nil {
		t.logger.Error("cannot request the audit of restored blobs", "error", err)
	}
	t.reindexer.RequestRun()
}
