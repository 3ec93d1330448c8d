package engine

import (
	"errors"
	"io/fs"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"github.com/permanode-mesh/pmesh/internal/base/platform"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localfs"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localname"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/plan"
)

// sortLocalNames puts first the names that stand for themselves, so that another spelling gets the substitute.
func sortLocalNames(names []string) []string {
	if !slices.ContainsFunc(names, func(name string) bool { return !localname.IsCanonical(name) }) {
		return names
	}
	canonical := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !localname.IsCanonical(name) })
	return append(canonical, slices.DeleteFunc(names, localname.IsCanonical)...)
}

// checkSpelling returns fs.ErrNotExist if a disk that ignores case or Unicode form has found another
// spelling than localName. It lists the directory only if another spelling is known, or if isGuessed.
func (o *localObserver) checkSpelling(localName string, isGuessed bool) error {
	if o.listing != nil && o.listing[localName] && isGuessed {
		return nil
	}
	others := slices.DeleteFunc(o.trees.ListGroup(plan.Location{Parent: o.parent.node, Name: localName}.GetSlot()), func(node *plan.Node) bool {
		return node.Local == nil || node.Local.Parent != o.parent.node || node.Local.LocalName == localName || !isConfusable(node.Local.LocalName, localName)
	})
	if len(others) == 0 && !isGuessed {
		return nil
	}
	if o.listing == nil {
		names, err := o.parent.ListNames()
		if err != nil {
			return err
		}
		o.setListing(names)
	}
	for _, other := range others {
		if !o.listing[other.Local.LocalName] {
			o.observeAbsence(other, hintEvent)
		}
	}
	if !o.listing[localName] {
		return fs.ErrNotExist
	}
	return nil
}

func isConfusable(a, b string) bool { return strings.EqualFold(norm.NFC.String(a), norm.NFC.String(b)) }

// selectName returns the project's name for localName.
func (o *localObserver) selectName(localName string, occupant *plan.Node) string {
	if occupant != nil {
		return occupant.Local.Name
	}
	name := norm.NFC.String(localName)
	if !localname.IsPlain(name) {
		if realName := o.findRealName(name); realName != "" {
			return realName
		}
	}
	isUnbound := func(name string) bool {
		location := plan.Location{Parent: o.parent.node, Name: name}
		return nil != o.trees.FindInGroup(location, func(node *plan.Node) bool { return node.Local == nil && node.GetLocation() == location })
	}
	// The project may have this spelling under a substitute, from when another had the name.
	if name != localName && !isUnbound(name) && isUnbound(localname.FormatSubstitute(localName)) {
		return localname.FormatSubstitute(localName)
	}
	isTaken := func(name string) bool {
		return nil != o.trees.FindInGroup(plan.Location{Parent: o.parent.node, Name: name}, func(node *plan.Node) bool {
			return node.Local != nil && node.Local.Parent == o.parent.node && node.Local.Name == name && !node.Local.HasSubstitute()
		})
	}
	if utf8.ValidString(localName) && !isTaken(name) {
		return name
	}
	for name = localname.FormatSubstitute(localName); isTaken(name); {
		name = localname.FormatSubstitute(name)
	}
	return name
}

// findRealName returns the name of the child for which substitute stands, or "".
func (o *localObserver) findRealName(substitute string) string {
	if o.realNames == nil {
		o.realNames = map[string]string{}
		children := o.trees.ListChildren(o.parent.node)
		for _, child := range children {
			if child.Remote != nil && child.Remote.Parent == o.parent.node {
				o.realNames[localname.FormatSubstitute(child.Remote.Name)] = child.Remote.Name
			}
		}
		for _, child := range children {
			if child.Remote != nil && child.Remote.Parent == o.parent.node {
				o.realNames[child.Remote.Name] = child.Remote.Name
			}
			if child.SyncedParent == o.parent.node {
				o.realNames[norm.NFC.String(child.Synced.LocalName)] = child.Synced.Name
			}
		}
	}
	return o.realNames[substitute]
}

// chooseLocalName returns the real name if the disk can hold it and no known entry has it, and else a substitute.
func (r *round) chooseLocalName(planned *task) (string, error) {
	node, parent, name := planned.Node, planned.destination, planned.getLocation().Name
	if node.Local != nil && node.Local.IsMountPoint {
		return node.Local.LocalName, nil
	}
	isValid, err := canHoldName(parent.Directory, name)
	if err != nil {
		return "", err
	}
	for depth := 0; depth <= localname.MaxSubstituteDepth; depth, name = depth+1, localname.FormatSubstitute(name) {
		if depth == 0 && (planned.UsesSubstitute || !isValid) {
			continue
		}
		if node.Local != nil && node.Local.Parent == parent.node && depth > 0 && isConfusable(node.Local.LocalName, name) {
			return node.Local.LocalName, nil
		}
		if _, err := parent.Stat(name); errors.Is(err, fs.ErrNotExist) {
			return name, nil
		} else if err != nil {
			return "", err
		}
		if isAlias, err := platform.IsShortAlias(name, parent.ListNames); err != nil {
			return "", err
		} else if isAlias {
			continue
		}
		if r.trees.FindInGroup(plan.Location{Parent: parent.node, Name: name}, func(other *plan.Node) bool {
			return other.Local != nil && other.Local.Parent == parent.node && isConfusable(other.Local.LocalName, name)
		}) == nil && !r.isNameOfIgnoredEntry(parent, name) {
			// A program has just created the name, in this spelling or another.
			r.scanner.markDirectory(parent.node, false)
			break
		}
	}
	return "", localfs.ErrChanged
}

// isNameOfIgnoredEntry reports whether the rules exclude the entry that the disk finds under name, which may be spelled otherwise.
func (e *Engine) isNameOfIgnoredEntry(parent *directory, name string) bool {
	info, err := parent.Stat(name)
	names, listErr := parent.ListNames()
	return err == nil && listErr == nil && slices.ContainsFunc(names, func(localName string) bool {
		return isConfusable(localName, name) && e.isLocalIgnored(parent, localName, norm.NFC.String(localName), info.IsDirectory())
	})
}

// canHoldName reports whether the disk's rules allow name, whatever else the directory contains.
func canHoldName(parent localfs.Directory, name string) (bool, error) {
	if len(name) > localname.MaxSize || localname.IsValidOnWindows(name) {
		return len(name) <= localname.MaxSize, nil
	}
	if probeName(parent, localfs.NewTemporaryName()+"?") == nil {
		return true, nil
	}
	// A full or failing disk refuses a valid name too.
	return false, probeName(parent, localfs.NewTemporaryName()+"_")
}

func probeName(parent localfs.Directory, name string) error {
	probe, err := parent.CreateFile(name, false)
	if err != nil {
		return err
	}
	return errors.Join(probe.Close(), parent.Remove(name))
}
