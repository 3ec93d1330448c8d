package namespace

import (
	"strings"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
)

const (
	// MaxNameSize is the maximum length in bytes of a new name. A derived name may be longer.
	MaxNameSize = 1024
	// MaxPathComponents is the maximum number of names in a path.
	MaxPathComponents = fold.MaxDepth
	// maxDerivedNameSize bounds the time spent on finding the real name behind a requested name.
	maxDerivedNameSize = fold.MaxListedNameSize + MaxNameSize
)

// NormalizePath returns path in Unicode form NFC without leading, trailing or repeated slashes. It
// refuses invalid UTF-8, NUL, the names "." and "..", and more than MaxPathComponents names.
func NormalizePath(path string) (string, error) {
	if !utf8.ValidString(path) || strings.ContainsRune(path, 0) {
		return "", errcode.Invalid.Errorf("path %.200q is not valid UTF-8 or contains NUL", path)
	}
	names := make([]string, 0, 8)
	for name := range strings.SplitSeq(path, "/") {
		switch {
		case name == "":
		case name == "." || name == "..":
			return "", errcode.Invalid.Errorf("path %.200q contains the name %q", path, name)
		case len(names) == MaxPathComponents:
			return "", errcode.TooLarge.Errorf("path %.200q exceeds the limit of %d path components", path, MaxPathComponents)
		default:
			names = append(names, name)
		}
	}
	return norm.NFC.String(strings.Join(names, "/")), nil
}

// checkNewNames applies MaxNameSize to each name of path.
func checkNewNames(path string) error {
	for name := range strings.SplitSeq(path, "/") {
		if len(name) > MaxNameSize {
			return errcode.TooLarge.Errorf("name %.80q of %d bytes exceeds the limit of %d bytes", name, len(name), MaxNameSize)
		}
	}
	return nil
}

// listSourceNames returns the names from which name can be derived in one or more steps, nearest first.
func listSourceNames(name string) (sources []string) {
	if len(name) > maxDerivedNameSize {
		return nil
	}
	for source, isDerived := fold.ParseConflictName(name); isDerived && source != ""; source, isDerived = fold.ParseConflictName(source) {
		sources = append(sources, source)
	}
	return sources
}

// trimConflictMarkers removes every conflict marker from the last name of path.
func trimConflictMarkers(path string) string {
	parent, name := slashpath.Split(path)
	if sources := listSourceNames(name); len(sources) > 0 {
		return slashpath.Join(parent, sources[len(sources)-1])
	}
	return path
}
