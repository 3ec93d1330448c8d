package namespace

import (
	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// Precondition names what the caller saw at a path. If something else is listed there, the command fails
// with errcode.Conflict and changes nothing. A zero field accepts everything.
type Precondition struct {
	// Claim is the Entry.Claim or the version id of a file, and Permanode the Entry.Permanode of any entry.
	Claim, Permanode blob.Ref
	// Condition returns its own errors.
	Condition Condition
}

// Condition is a caller's check of the entry at a path. It runs while the command holds the lock of that path.
type Condition interface {
	// CheckCurrent gets nil for an absent entry. An entry has its path, type and version, but no metadata.
	CheckCurrent(current *Entry) error
}

// checkCondition checks current, which may be nil, against condition, which may be nil.
func checkCondition(condition Condition, current *item) error {
	if condition == nil {
		return nil
	}
	if current == nil {
		return condition.CheckCurrent(nil)
	}
	entry := &Entry{Path: current.path, Type: apitype.TypeDirectory}
	if !current.isDirectory() {
		entry.setVersion(&current.head)
	}
	return condition.CheckCurrent(entry)
}

// checkItem checks current, which is the item at path or nil.
func (c Precondition) checkItem(path string, current *item) error {
	if err := checkCondition(c.Condition, current); err != nil || (c.Claim.IsZero() && c.Permanode.IsZero()) {
		return err
	}
	if current == nil {
		return errcode.Conflict.Errorf("path %.200q was moved or deleted meanwhile", path)
	}
	if _, isMember := current.findMember(c.Permanode); !isMember && !c.Permanode.IsZero() {
		return errcode.Conflict.Errorf("path %.200q now has another entry than permanode %s", path, c.Permanode)
	}
	if !c.Claim.IsZero() && c.Claim != current.head.Claim && !current.hasVersionID(c.Claim) {
		return errcode.Conflict.Errorf("path %.200q has changed since version %s", path, c.Claim)
	}
	return nil
}

// CheckEntry is the check for an entry that another package lists. It compares only the lowest permanode.
func (c Precondition) CheckEntry(entry Entry) error {
	if c.Condition != nil {
		if err := c.Condition.CheckCurrent(&entry); err != nil {
			return err
		}
		c.Condition = nil
	}
	if c.Claim == entry.GetVersionID() {
		c.Claim = entry.Claim
	}
	return c.checkItem(entry.Path, &item{version: version{head: fold.Head{Claim: entry.Claim}, members: []fold.Child{{Permanode: entry.Permanode}}}})
}

// checkExpected is checkItem that also refuses an ambiguous claim.
func (r *resolver) checkExpected(path string, current *item, expected Precondition) error {
	if err := expected.checkItem(path, current); err != nil || expected.Claim.IsZero() || expected.Claim != current.head.Claim || !expected.Permanode.IsZero() {
		return err
	}
	return r.checkClaimSelectsEntry(path, r.findFileOwners(path), &revision{Head: current.head, owner: r.findHeadOwner(&current.version)})
}

// requireExpected returns the item at path if it satisfies expected.
func (r *resolver) requireExpected(path string, expected Precondition) (*item, error) {
	current := r.findItem(path)
	if err := r.checkExpected(path, current, expected); err != nil {
		return nil, err
	}
	if current == nil {
		return nil, newNotFoundError(path)
	}
	return current, nil
}
