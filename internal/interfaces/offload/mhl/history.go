package mhl

import (
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/go-git/go-git/v5/plumbing/format/gitignore"
	"golang.org/x/text/unicode/norm"
)

// History is the state of an ASC MHL history after the generations of its chain.
type History struct {
	Chain Chain
	// Records holds, by current path, the records that a file must match. It omits failed ones.
	Records map[string][]Record
	// Directories holds the current paths of the recorded directories, and References the C4 id of each referenced manifest.
	Directories map[string]bool
	References  map[string]string
	// DirectoryFormats are the formats of all directory hashes.
	DirectoryFormats map[Format]bool

	// spellings maps a path to its text in the latest record, which may be in another Unicode form.
	spellings      map[string]string
	ignorePatterns []string
	ignoreRules    []gitignore.Pattern
	latest         Manifest
}

// NewHistory returns a history without generations.
func NewHistory() *History {
	history := &History{
		Records: map[string][]Record{}, Directories: map[string]bool{}, References: map[string]string{},
		DirectoryFormats: map[Format]bool{}, spellings: map[string]string{},
	}
	history.AddIgnorePatterns([]string{".DS_Store", DirectoryName, DirectoryName + "/"})
	return history
}

// AddIgnorePatterns adds patterns in gitignore syntax, which the next generation records.
func (h *History) AddIgnorePatterns(patterns []string) {
	for _, pattern := range patterns {
		if !slices.Contains(h.ignorePatterns, pattern) {
			h.ignorePatterns, h.ignoreRules = append(h.ignorePatterns, pattern), append(h.ignoreRules, parsePattern(pattern))
		}
	}
}

func parsePattern(pattern string) gitignore.Pattern {
	return gitignore.ParsePattern(norm.NFC.String(pattern), nil)
}

// FormatPathPattern returns a pattern for the entry at entryPath. It is not anchored, because the reference
// implementation matches patterns against absolute paths.
func FormatPathPattern(entryPath string) string {
	return "**/" + strings.NewReplacer(`\`, `\\`, "*", `\*`, "?", `\?`, "[", `\[`, " ", `\ `).Replace(entryPath)
}

// IsIgnored reports whether the history's patterns exclude the entry at entryPath or one of its ancestors.
func (h *History) IsIgnored(entryPath string, isDirectory bool) bool {
	return gitignore.NewMatcher(h.ignoreRules).Match(strings.Split(entryPath, "/"), isDirectory)
}

// HasRecordMatching reports whether pattern would exclude a recorded file or directory.
func (h *History) HasRecordMatching(pattern string) bool {
	rule := parsePattern(pattern)
	for entryPath := range h.spellings {
		if rule.Match(strings.Split(entryPath, "/"), h.Directories[entryPath]) == gitignore.Exclude {
			return true
		}
	}
	return false
}

// LoadGeneration appends an existing generation, given its manifest file, which is nil if absent.
// After an error the generation is in the chain but contributes no records.
func (h *History) LoadGeneration(generation Generation, data []byte) (err error) {
	h.Chain, h.latest = append(h.Chain, generation), Manifest{}
	if data == nil {
		return errors.New("it is in the chain file but is absent")
	}
	if actual := ComputeC4(data); actual != generation.C4 {
		return fmt.Errorf("its C4 id is %s, but the chain file has %.128s", actual, generation.C4)
	}
	if h.latest, err = ParseManifest(data); err != nil {
		return err
	}
	h.AddIgnorePatterns(h.latest.IgnorePatterns)
	for _, change := range h.latest.renames {
		h.applyRename(change)
	}
	for _, record := range h.latest.Records {
		if h.spellings[record.Path] = record.spelling; record.Action != ActionFailed {
			h.Records[record.Path] = append(h.Records[record.Path], record)
		} else if h.Records[record.Path] == nil {
			h.Records[record.Path] = []Record{} // The file is listed, although its original hashes are unknown.
		}
	}
	for _, record := range h.latest.Directories {
		h.Directories[record.Path], h.spellings[record.Path] = true, record.spelling
	}
	for format := range h.latest.Root.Content {
		h.DirectoryFormats[format] = true
	}
	for _, reference := range h.latest.References {
		h.References[reference.Path] = reference.C4
	}
	return nil
}

func (h *History) applyRename(change rename) {
	if change.previousPath == change.path {
		return
	}
	if !change.isDirectory {
		h.moveEntry(change.previousPath, change.path)
		return
	}
	for _, entryPath := range slices.AppendSeq(slices.Collect(maps.Keys(h.spellings)), maps.Keys(h.References)) {
		if suffix, isWithin := strings.CutPrefix(entryPath+"/", change.previousPath+"/"); isWithin {
			h.moveEntry(entryPath, path.Join(change.path, suffix))
		}
	}
}

func (h *History) moveEntry(source, destination string) {
	if records, isListed := h.Records[source]; isListed {
		h.Records[destination] = append(h.Records[destination], records...)
		delete(h.Records, source)
	}
	moveValue(h.Directories, source, destination)
	moveValue(h.References, source, destination)
	if _, isListed := h.spellings[source]; isListed {
		h.spellings[destination] = destination
		delete(h.spellings, source)
	}
}

func moveValue[Value bool | string](values map[string]Value, source, destination string) {
	if value, isListed := values[source]; isListed {
		values[destination] = value
		delete(values, source)
	}
}

// findPreviousPath returns the recorded text of entryPath if that is in another Unicode form. Copies of the card have
// the name in NFC, which to a program that compares bytes is a rename.
func (h *History) findPreviousPath(entryPath string) string {
	if spelling := h.spellings[entryPath]; spelling != entryPath {
		return spelling
	}
	return ""
}

// IsLatest reports whether the last generation has the files, hashes and references of manifest.
func (h *History) IsLatest(manifest Manifest) bool { return h.latest.hasEqualHashes(manifest) }

// AppendManifest adds manifest to the chain, with the history's ignore patterns, and returns its file.
// scopeName is the name of the directory that the history covers.
func (h *History) AppendManifest(manifest Manifest, scopeName string, creator Creator) (name string, data []byte, err error) {
	manifest.IgnorePatterns = h.ignorePatterns
	for index, record := range manifest.Records {
		manifest.Records[index].previousPath = h.findPreviousPath(record.Path)
	}
	for index, record := range manifest.Directories {
		manifest.Directories[index].previousPath = h.findPreviousPath(record.Path)
	}
	if data, err = manifest.encode(creator); err != nil {
		return "", nil, err
	}
	name = h.getNextNamePrefix() + scopeName + creator.StartTime.UTC().Format("_2006-01-02_150405Z") + ".mhl"
	h.extendChain(name, data)
	return name, data, nil
}

// IsNextName reports whether name is that of a manifest of the next generation.
func (h *History) IsNextName(name string) bool {
	return strings.HasPrefix(name, h.getNextNamePrefix()) && strings.HasSuffix(name, ".mhl")
}

// AdoptManifest adds an existing file to the chain if it has the files, hashes and references of manifest.
func (h *History) AdoptManifest(manifest Manifest, name string, data []byte) (isAdopted bool) {
	existing, err := ParseManifest(data)
	if isAdopted = err == nil && existing.hasEqualHashes(manifest); isAdopted {
		h.extendChain(name, data)
	}
	return isAdopted
}

func (h *History) getNextNamePrefix() string { return fmt.Sprintf("%04d_", h.Chain.getNextNumber()) }

func (h *History) extendChain(name string, data []byte) {
	h.Chain = append(h.Chain, Generation{Number: h.Chain.getNextNumber(), Reference: Reference{Path: name, C4: ComputeC4(data)}})
}
