package foldtest

import (
	"cmp"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// Entry is the comparable part of a listed name. Claim and Content are zero for a directory.
type Entry struct {
	Permanode, Claim, Content blob.Ref
	IsConflict                bool
	// Tags is sorted and separated by commas.
	Tags string
}

type listing struct {
	state     State
	locations map[blob.Ref]claim.Location
	entries   map[string]Entry
}

type ownedHead struct {
	Head
	permanode, content blob.Ref
}

// ListEntries returns every entry by path. The root has the empty path.
func (s State) ListEntries() map[string]Entry {
	l := listing{state: s, locations: s.ResolveLocations(), entries: map[string]Entry{}}
	l.addDirectory("", []blob.Ref{{}})
	return l.entries
}

func (l *listing) addEntry(entryPath string, entry Entry, permanodes []blob.Ref) {
	tags := map[string]bool{}
	for _, permanode := range permanodes {
		for key := range l.state[permanode] {
			if tag, ok := strings.CutPrefix(string(key), string(claim.KeyPrefixTag)); ok {
				tags[tag] = true
			}
		}
	}
	entry.Permanode, entry.Tags = slices.MinFunc(permanodes, blob.Ref.Compare), strings.Join(slices.Sorted(maps.Keys(tags)), ",")
	l.entries[entryPath] = entry
}

func (l *listing) addDirectory(directoryPath string, permanodes []blob.Ref) {
	l.addEntry(directoryPath, Entry{}, permanodes)
	directories, files, isRealName := map[string][]blob.Ref{}, map[string][]ownedHead{}, map[string]bool{}
	for child, location := range l.locations {
		if !slices.Contains(permanodes, location.Parent) {
			continue
		}
		isRealName[location.Name] = true
		versions := l.state.ListVersions(child)
		if len(versions) == 0 {
			directories[location.Name] = append(directories[location.Name], child)
		}
		for _, head := range versions {
			value, _ := claim.DecodeContent(head.Value)
			files[location.Name] = append(files[location.Name], ownedHead{Head: head, permanode: child, content: value.Root.Ref})
		}
	}
	for name, members := range directories {
		l.addDirectory(path.Join(directoryPath, name), members)
	}
	for realName, heads := range files {
		for _, merge := range slices.Clone(heads) {
			isRecord := slices.ContainsFunc(l.state[merge.permanode][claim.KeyMerge], func(record Head) bool { return record.Claim == merge.Claim })
			for index := range heads {
				if isRecord && slices.Contains(merge.Repeats, heads[index].Claim) {
					heads[index].Head, heads[index].content = merge.Head, merge.content
				}
			}
		}
		slices.SortFunc(heads, func(a, b ownedHead) int {
			return cmp.Or(compareHeads(b.Head, a.Head), b.permanode.Compare(a.permanode))
		})
		for _, head := range slices.Backward(heads) {
			entry := Entry{Claim: head.Claim, Content: head.content, IsConflict: head.content != heads[0].content || directories[realName] != nil}
			name := realName
			for entry.IsConflict && isRealName[name] {
				name = deriveName(name, head.content)
			}
			l.addEntry(path.Join(directoryPath, name), entry, listOwners(heads, head.content))
		}
	}
}

func listOwners(heads []ownedHead, content blob.Ref) (permanodes []blob.Ref) {
	for _, head := range heads {
		if head.content == content {
			permanodes = append(permanodes, head.permanode)
		}
	}
	return permanodes
}
