package plan

import (
	"time"

	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/state"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

// Kind is the type of an Operation.
type Kind uint8

const (
	// KindNone means that the three sides are equal.
	KindNone Kind = iota
	// KindWait does nothing until Operation.Wait ends.
	KindWait
	// KindFetch waits for the remote content, or until Operation.Wait ends.
	KindFetch

	// KindRead reads a local leaf into the store.
	KindRead
	// KindIdentify searches the project's history for the version that an unrecorded entry is a copy of.
	KindIdentify

	// KindRecord replaces the node's record by Operation.Record.
	KindRecord
	// KindForget deletes the node's record, without a change on either side.
	KindForget
	// KindRebind gives the node's local entry to Operation.Other or, if that is nil, to a new node.
	KindRebind

	// KindInstall writes the remote content to the disk, as a new leaf or over the local one.
	KindInstall
	// KindSetMetadata gives the local file the remote mtime and executable bit.
	KindSetMetadata
	// KindCreateDirectory creates the remote directory on the disk.
	KindCreateDirectory
	// KindRename moves the local entry to its remote location.
	KindRename
	// KindRemove removes a local leaf or an empty directory.
	KindRemove

	// KindPublishContent saves Operation.Content as a version that supersedes the recorded one.
	KindPublishContent
	// KindPublishEntry adds the local leaf or directory to the project, and supersedes nothing.
	KindPublishEntry
	// KindPublishMove moves the remote entry to its local location.
	KindPublishMove
	// KindPublishDelete deletes the recorded version or an empty directory.
	KindPublishDelete
)

// Operation is the next step that brings the sides of a node closer together.
type Operation struct {
	Kind Kind
	// Node is the one that was planned, or an ancestor that it needs first.
	Node    *Node
	Other   *Node
	Record  *state.Record
	Content claim.Content
	Wait    Wait
	// UsesSubstitute makes an entry take a substitute name, until the entry that has its real name has left.
	UsesSubstitute bool
	// KeepsSubstitute makes that substitute final, because another local directory stands for the real name.
	KeepsSubstitute bool
	// AllowsWriter permits a read while a program has the file open for writing.
	AllowsWriter bool
}

// Cause classifies a Wait. The values are ordered by severity.
type Cause uint8

const (
	// CauseNotice is a lasting condition in which the disk and the project count as equal.
	CauseNotice Cause = iota
	// CauseIncomplete waits for other peers or for another node.
	CauseIncomplete
	// CauseProgram waits for another program.
	CauseProgram
	// CauseBusy waits for the folder's own work.
	CauseBusy
	// CauseFault blocks the folder.
	CauseFault
	// CauseMissingMount blocks the folder, and "folder confirm" can end it.
	CauseMissingMount
	// CauseLostVersion blocks the folder, and "folder confirm" can end it.
	CauseLostVersion
	// CauseRemovedMembers blocks the folder, and "folder confirm" can end it.
	CauseRemovedMembers
	// CauseHeld waits for "folder confirm".
	CauseHeld
	// CauseCount is the number of causes.
	CauseCount
)

// Condition is a property of the whole folder that a node can wait for.
type Condition uint8

// The conditions.
const (
	ConditionNone Condition = iota
	ConditionScanComplete
	ConditionReconciled
	ConditionConfirmed
	ConditionRulesChanged
	ConditionWritable
	ConditionCount
)

// Wait says why a node has no operation now. A change of the node ends it, and so does each field below that is set.
type Wait struct {
	Cause Cause
	// Reason is empty if another node or the folder's status has the explanation.
	Reason    string
	Deadline  time.Time
	Blocker   *Node
	Condition Condition
}

func newWait(wait Wait) Operation { return Operation{Kind: KindWait, Wait: wait} }

func waitForNode(blocker *Node) Operation {
	return newWait(Wait{Cause: CauseIncomplete, Blocker: blocker})
}

func waitForScan() Operation {
	return newWait(Wait{Cause: CauseBusy, Condition: ConditionScanComplete})
}

func waitForReconciliation(reason string) Operation {
	return newWait(Wait{Cause: CauseBusy, Reason: reason, Condition: ConditionReconciled})
}

func newNotice(reason string) Operation { return newWait(Wait{Cause: CauseNotice, Reason: reason}) }

func newRecord(record *state.Record) Operation { return Operation{Kind: KindRecord, Record: record} }
