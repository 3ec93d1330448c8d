package namespace

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
)

// missingContentError makes runFetchingCommand fetch the versions and plan again.
type missingContentError struct{ entries []Entry }

func (e *missingContentError) Error() string {
	return fmt.Sprintf("the content of %.200q is incomplete on this peer", e.entries[0].Path)
}

func (e *missingContentError) Unwrap() error { return errcode.Incomplete }

// absentContentError lists versions that this peer lacks, and that it does not fetch.
type absentContentError struct{ missingContentError }

// holderRetryInterval separates the attempts of waitForHolders.
const holderRetryInterval = 250 * time.Millisecond

// waitForHolders repeats Options.SyncWithHolders until it succeeds, and starts no attempt after timeout. A zero timeout selects OnDemandTimeout.
func (n *Namespace) waitForHolders(ctx context.Context, project claim.ProjectID, entries []Entry, timeout time.Duration) error {
	for deadline := time.Now().Add(cmp.Or(timeout, OnDemandTimeout)); ; {
		err := n.options.SyncWithHolders(ctx, project, entries)
		if err == nil || time.Until(deadline) < holderRetryInterval || timing.Sleep(ctx, holderRetryInterval) != nil {
			return err
		}
	}
}

// contentCheck collects the versions that a command is about to make current and that this peer lacks.
type contentCheck struct {
	*resolver
	missing []Entry
	err     error
}

func (c *contentCheck) addVersion(path string, head *fold.Head) {
	entry := Entry{Path: path}
	entry.setVersion(head)
	isComplete, err := c.content.IsComplete(c.project, entry.Content.Root)
	if c.err = cmp.Or(c.err, err); !isComplete {
		c.missing = append(c.missing, entry)
	}
}

func (c *contentCheck) getError() error {
	if c.err == nil && len(c.missing) > 0 {
		return &missingContentError{entries: c.missing}
	}
	return c.err
}

// runFetchingCommand is runWithFetches for a build that may also return an absentContentError. It then syncs with the
// holders before and after it writes, because a holder that lacks the new claims frees what a purge or a prune names.
func (n *Namespace) runFetchingCommand(ctx context.Context, project claim.ProjectID, paths []string, timeout time.Duration, build func(*plan) error) (Summary, error) {
	runBuild := func(allowsAbsentContent bool) (Summary, error) {
		return n.runWithFetches(ctx, project, paths, timeout, func(p *plan) error {
			p.allowsAbsentContent = allowsAbsentContent
			return build(p)
		})
	}
	summary, err := runBuild(n.options.SyncWithHolders == nil)
	absent, isAbsent := errors.AsType[*absentContentError](err)
	if !isAbsent {
		return summary, err
	}
	if err := n.waitForHolders(ctx, project, absent.entries, timeout); err != nil {
		return Summary{}, errcode.Incomplete.Errorf("nothing was changed, because %v and %v; try again when a device that has it is online", absent, err)
	}
	if summary, err = runBuild(true); err != nil {
		return summary, err
	}
	if err := n.waitForHolders(ctx, project, absent.entries, timeout); err != nil {
		return summary, errcode.Incomplete.Errorf(`the change is saved, but %v; run "pmesh wait" when a device that has the content is online`, err)
	}
	return summary, nil
}

// runWithFetches is runCommand for a build that may return a missingContentError before its first
// operation. It holds no lock while it fetches. A zero timeout selects OnDemandTimeout.
func (n *Namespace) runWithFetches(ctx context.Context, project claim.ProjectID, paths []string, timeout time.Duration, build func(*plan) error) (Summary, error) {
	for deadline := time.Now().Add(cmp.Or(timeout, OnDemandTimeout)); ; {
		summary, err := n.runCommand(ctx, project, paths, build)
		missing, isMissing := errors.AsType[*missingContentError](err)
		if !isMissing {
			return summary, err
		}
		if time.Now().Before(deadline) {
			err = n.fetchEntries(ctx, project, missing.entries, deadline)
		}
		if err != nil {
			return Summary{}, fmt.Errorf("nothing was changed, because the selected version could not be fetched in time; try again when a device that has it is online: %w", err)
		}
	}
}

// fetchEntries requests each entry also after the deadline, so that the fetches continue in the background.
func (n *Namespace) fetchEntries(ctx context.Context, project claim.ProjectID, entries []Entry, deadline time.Time) (err error) {
	for _, entry := range entries {
		err = cmp.Or(err, n.fetchTree(ctx, project, entry, max(time.Nanosecond, time.Until(deadline))))
	}
	return err
}
