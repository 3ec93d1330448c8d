package api

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/collate"
	"golang.org/x/text/language"
	"golang.org/x/text/unicode/norm"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/units"
	"github.com/permanode-mesh/pmesh/internal/model/bundleview"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
)

var numberPattern = regexp.MustCompile(`[0-9]+`)

// sortedEntry is an entry with the collation key of its name.
type sortedEntry struct {
	*namespace.Entry
	nameKey []byte
}

// entryOrder compares two entries. Equal ones are ordered by name.
type entryOrder func(a, b sortedEntry) int

func parseEntryOrder(text string) (entryOrder, error) {
	switch text {
	case "name":
		return nil, nil
	case "size":
		return func(a, b sortedEntry) int { return cmp.Compare(a.Content.GetSize(), b.Content.GetSize()) }, nil
	case "mtime":
		return func(a, b sortedEntry) int { return cmp.Compare(a.Content.ModTime, b.Content.ModTime) }, nil
	}
	return nil, fmt.Errorf("%.80q is not name, size or mtime", text)
}

// getListing reads the whole directory, because the index is ordered by the bytes of the names.
func (s *Server) getListing(call *call) (listing apitype.Listing, err error) {
	query := call.parseQuery()
	order, isDescending := parseOption(query, "sort", parseEntryOrder), parseOption(query, "descending", units.ParseBool)
	limit := min(cmp.Or(parseOption(query, "limit", parseLimit), namespace.DefaultPageSize), namespace.MaxPageSize)
	offset, around := int(parseOption(query, "offset", newIntegerParser(math.MaxInt32))), norm.NFC.String(query.values.Get("around"))
	isDeleted := parseOption(query, "deleted", units.ParseBool)
	target, err := s.resolveOperand(call, query)
	if err != nil {
		return listing, err
	}
	entries, err := s.listAllEntries(call.ctx, target, isDeleted)
	if err != nil {
		return listing, err
	}
	sorted := sortEntries(entries, order, isDescending)
	for index, entry := range sorted {
		if entry.Name == around {
			offset = index - index%limit
		}
		if bundleview.IsDirectory(*entry.Entry) {
			listing.DirectoryCount++
		} else {
			listing.FileCount, listing.ByteCount = listing.FileCount+1, listing.ByteCount+entry.Content.Root.Size
		}
	}
	if listing.Offset = offset; offset >= len(sorted) {
		listing.Offset = max(0, len(sorted)-1) / limit * limit
	}
	listing.Entries = []apitype.Entry{}
	describe := s.newRemoteDescriber(target.project)
	for _, entry := range sorted[listing.Offset:min(listing.Offset+limit, len(sorted))] {
		listing.Entries = append(listing.Entries, describe(*entry.Entry))
	}
	return listing, nil
}

// newRemoteDescriber is newLocalDescriber for entries that also need their remote path.
func (s *Server) newRemoteDescriber(project catalog.Project) func(namespace.Entry) apitype.Entry {
	describe := s.newLocalDescriber(project.ID)
	return func(entry namespace.Entry) apitype.Entry {
		described := describe(entry)
		described.Path = formatRemotePath(project, entry.Path)
		return described
	}
}

func (s *Server) listAllEntries(ctx context.Context, target location, isDeleted bool) (entries []namespace.Entry, err error) {
	for options := (namespace.ListOptions{Limit: namespace.MaxPageSize, IsDeleted: isDeleted}); ; {
		page, err := s.bundles.ListEntries(ctx, target.project.ID, target.path, options)
		if err != nil {
			return nil, err
		}
		if !bundleview.IsDirectory(page.Entry) {
			return []namespace.Entry{page.Entry}, nil
		}
		if entries, options.Cursor = append(entries, page.Entries...), page.NextCursor; options.Cursor == "" {
			return entries, nil
		}
	}
}

// encodeNumbers replaces each number in name by its length and its significant digits, whose order as text is the
// numeric one. collate.Numeric misplaces a number that is all zeros.
func encodeNumbers(name string) string {
	return numberPattern.ReplaceAllStringFunc(name, func(number string) string {
		digits := strings.TrimLeft(number, "0")
		return fmt.Sprintf("%04d%s", len(digits), digits)
	})
}

// sortEntries puts directories first, and compares names as users read them: "take 9" precedes "Take 10".
// A nil order sorts by name alone.
func sortEntries(entries []namespace.Entry, order entryOrder, isDescending bool) []sortedEntry {
	collator, sorted := collate.New(language.Und), make([]sortedEntry, len(entries))
	var keys collate.Buffer
	for index := range entries {
		sorted[index] = sortedEntry{Entry: &entries[index], nameKey: collator.KeyFromString(&keys, encodeNumbers(entries[index].Name))}
	}
	slices.SortFunc(sorted, func(a, b sortedEntry) (result int) {
		if isDirectory := bundleview.IsDirectory(*a.Entry); isDirectory != bundleview.IsDirectory(*b.Entry) {
			if isDirectory {
				return -1
			}
			return 1
		}
		if isDescending {
			a, b = b, a
		}
		if order != nil {
			result = order(a, b)
		}
		return cmp.Or(result, bytes.Compare(a.nameKey, b.nameKey), strings.Compare(a.Name, b.Name))
	})
	return sorted
}
