package namespace

import (
	"iter"
	"strings"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// LogRecord is one change of one entry. apitype.Change says which kinds have which fields.
type LogRecord struct {
	Position LogPosition
	Kind     apitype.ChangeKind
	Author   claim.DeviceID
	// Path is where the entry is now, or was when it was deleted.
	Path             string
	FromPath, ToPath string
	ToProject        claim.ProjectID
	IsDirectory      bool
	// Content is nil unless the change gave a file a version.
	Content        *claim.Content
	Tag, Attribute string
	Value          *string
	OtherDevice    claim.DeviceID
	StaleSave      *claim.StaleSave
}

// describeClaim yields a record without paths for each operation that is a change to a user.
func describeClaim(source *claim.Claim) iter.Seq[LogRecord] {
	return func(yield func(LogRecord) bool) {
		isCreated, isTransferred := make(map[blob.Ref]bool, len(source.Permanodes)), map[blob.Ref]bool{}
		for _, nonce := range source.Permanodes {
			isCreated[claim.ComputePermanodeRef(nonce)] = true
		}
		for _, operation := range source.Operations {
			if operation.Key == fold.KeyMovedTo && operation.Value != nil {
				isTransferred[operation.Permanode] = true
			}
		}
		for index := range source.Operations {
			operation := &source.Operations[index]
			record := describeOperation(operation, isCreated[operation.Permanode])
			if record.Kind == "" || (record.Kind == apitype.ChangeDelete && isTransferred[operation.Permanode]) {
				continue
			}
			record.Position, record.Author = LogPosition{claim.Rank{Timestamp: source.WriteTime(), Ref: source.Ref}, index}, source.Author
			if !yield(record) {
				return
			}
		}
	}
}

// describeOperation returns a record without a kind for an operation that only accompanies or confirms a change.
func describeOperation(operation *claim.Operation, isCreated bool) (record LogRecord) {
	key, hasValue := string(operation.Key), operation.Value != nil
	if hasValue && (operation.Key == claim.KeyContent || operation.Key == claim.KeyMerge) {
		record.Content = new((&fold.Head{Value: operation.Value}).Content())
	}
	switch {
	case operation.Permanode == getRecordsPermanode():
		if device, isRevert := strings.CutPrefix(key, string(revertKeyPrefix)); isRevert && record.OtherDevice.UnmarshalText([]byte(device)) == nil {
			record.Kind = apitype.ChangeRevert
		}
	case operation.Key == claim.KeyContent, operation.Key == claim.KeyDirectory:
		record.Kind, record.IsDirectory = getExistenceChange(operation, isCreated), operation.Key == claim.KeyDirectory
	case operation.Key == claim.KeyLock:
		if record.Kind = apitype.ChangeUnlock; hasValue {
			record.Kind = apitype.ChangeLock
		}
	case operation.Key == claim.KeyMerge && hasValue:
		record.Kind = apitype.ChangeMerge
	case operation.Key == claim.KeyLocation && hasValue && !isCreated:
		if record.Kind = apitype.ChangeMove; len(operation.ListRepeated()) > 0 {
			record.Kind = apitype.ChangeKeep
		}
	case operation.Key == fold.KeyMovedTo && hasValue:
		transfer, _ := fold.DecodeTransfer(operation.Value) // The fold does not apply a malformed one.
		record.Kind, record.ToProject = apitype.ChangeMove, transfer.Project
	case strings.HasPrefix(key, string(claim.KeyPrefixTag)):
		if record.Kind, record.Tag = apitype.ChangeUntag, key[len(claim.KeyPrefixTag):]; hasValue {
			record.Kind = apitype.ChangeTag
		}
	case strings.HasPrefix(key, string(claim.KeyPrefixAttribute)):
		if record.Kind, record.Attribute = apitype.ChangeUnset, key[len(claim.KeyPrefixAttribute):]; hasValue {
			record.Kind, record.Value = apitype.ChangeSet, new(string(operation.Value))
		}
	}
	return record
}

// getExistenceChange returns the kind of an operation on a content or directory register.
func getExistenceChange(operation *claim.Operation, isCreated bool) apitype.ChangeKind {
	switch {
	case operation.Value == nil:
		return apitype.ChangeDelete
	case isCreated:
		return apitype.ChangeAdd
	case len(operation.ListRepeated()) > 0:
		return apitype.ChangeKeep
	case len(operation.Supersedes) == 0:
		return apitype.ChangeRestore
	case operation.Key == claim.KeyContent:
		return apitype.ChangeEdit
	}
	return ""
}
