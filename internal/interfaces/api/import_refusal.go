package api

import (
	"errors"
	"slices"
	"strings"
	"sync"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/interfaces/tarstream"
)

// importedItem is one member of an import. The root has an empty name.
type importedItem struct {
	name        string
	size        int64
	isDirectory bool
}

// isRefusal reports whether err concerns only this item, so that the import can continue.
func (item importedItem) isRefusal(err error) bool {
	_, isClientFailure := errors.AsType[*tarstream.Failure](err)
	return item.name != "" && !isClientFailure &&
		(errors.Is(err, errcode.Conflict) || errors.Is(err, errcode.Invalid) || errors.Is(err, errcode.TooLarge))
}

// addToCounts adds the item count times to the totals of result.
func (item importedItem) addToCounts(result *apitype.ImportResult, count int64) {
	if item.isDirectory {
		result.DirectoryCount += count
	} else {
		result.FileCount += count
	}
	result.ByteCount += count * item.size
}

// refusalList collects the errors of the items of an import. The open batch and the committing one both extend it.
type refusalList struct {
	mutex sync.Mutex
	items []refusedItem
}

type refusedItem struct {
	importedItem
	err error
}

func (l *refusalList) addItem(item importedItem, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.items = append(l.items, refusedItem{item, err})
}

// applyTo moves the items from the totals of result to its refusals. It returns the first error that is no refusal.
func (l *refusalList) applyTo(result *apitype.ImportResult) error {
	slices.SortStableFunc(l.items, func(left, right refusedItem) int { return strings.Compare(left.name, right.name) })
	isRefusedDirectory := map[string]bool{}
	for _, item := range l.items {
		if !item.isRefusal(item.err) {
			return item.err
		}
		item.addToCounts(result, -1)
		if isRefusedDirectory[item.name] = item.isDirectory; !isRefusedDirectory[slashpath.GetParent(item.name)] {
			result.Refusals = append(result.Refusals, apitype.Refusal{Name: item.name, Code: errcode.Classify(item.err), Message: item.err.Error()})
		}
	}
	return nil
}
