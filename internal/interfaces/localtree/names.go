package localtree

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"runtime"
	"strings"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"

	"github.com/permanode-mesh/pmesh/internal/base/platform"
)

// ValidateName refuses a name that this operating system reads as a path, a device or another name.
// Windows drops trailing dots and spaces.
func ValidateName(name string) error {
	isAlias := runtime.GOOS == "windows" && strings.TrimRight(name, ". ") != name
	if isAlias || !filepath.IsLocal(name) || filepath.Base(name) != name {
		return fmt.Errorf("this operating system does not allow the file name %q", name)
	}
	return nil
}

// nameRules says which spellings of a name one directory treats as equal.
type nameRules struct{ ignoresCase, ignoresTrailingDots bool }

func probeNameRules(directory *os.Root) (nameRules, error) {
	name := newTemporaryName()
	if err := directory.Mkdir(name, 0o700); err != nil {
		return nameRules{}, err
	}
	exists := func(name string) bool {
		_, err := directory.Lstat(name)
		return err == nil
	}
	rules := nameRules{ignoresCase: exists(strings.ToLower(name)), ignoresTrailingDots: exists(name + ".")}
	return rules, directory.Remove(name)
}

// reserveName refuses an invalid name, and one that the file system reads as the name of an earlier sibling.
func (e *extractor) reserveName(name string) error {
	if err := ValidateName(name); err != nil {
		return err
	}
	parent, folded := e.getParent(), cases.Fold().String(name)
	key := strings.TrimRight(folded, ".")
	for _, other := range parent.childNames[key] {
		rules, err := e.probeRules(parent.handle) // Each directory may be on another drive.
		if err != nil {
			return err
		}
		if rules.ignoresCase && (rules.ignoresTrailingDots || cases.Fold().String(other) == folded) {
			return fmt.Errorf("it would replace %q, because the destination ignores letter case or trailing dots", other)
		}
		if !rules.ignoresCase {
			return nil
		}
	}
	parent.childNames[key] = append(parent.childNames[key], name)
	return nil
}

// checkShortAlias refuses entryPath if the file system reads its last name as the 8.3 alias of another entry.
func checkShortAlias(root *os.Root, entryPath string) error {
	name := path.Base(entryPath)
	if !platform.HasShortNameForm(name) {
		return nil
	}
	if _, err := root.Lstat(entryPath); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	isAlias, err := platform.IsShortAlias(name, func() ([]string, error) { return readNames(root, path.Dir(entryPath)) })
	if isAlias {
		return errors.New("the destination has that name as the short (8.3) name of another entry")
	}
	return err
}

func readNames(root *os.Root, directoryPath string) ([]string, error) {
	listing, err := root.Open(directoryPath)
	if err != nil {
		return nil, err
	}
	defer listing.Close()
	return listing.Readdirnames(-1)
}

// listNames returns the names in directory, as far as it can be read.
func listNames(directory *os.Root) []string {
	names, _ := readNames(directory, ".")
	return names
}

// spellingMap maps each name in Unicode form NFC that a directory has only in another form to that form.
type spellingMap map[string]string

func readSpellings(directory *os.Root) spellingMap {
	names, spellings := listNames(directory), spellingMap{}
	for _, name := range names {
		if normalized := norm.NFC.String(name); normalized != name {
			spellings[normalized] = name
		}
	}
	for _, name := range names {
		delete(spellings, name)
	}
	return spellings
}

func (m spellingMap) getLocalName(name string) string {
	if spelling, exists := m[name]; exists {
		return spelling
	}
	return name
}

// FindLocalName returns the name in the directory at directoryPath that put would save as remoteName, or else remoteName in form NFC.
func FindLocalName(directoryPath, remoteName string) string {
	remoteName = norm.NFC.String(remoteName)
	directory, err := os.OpenRoot(directoryPath)
	if err != nil {
		return remoteName
	}
	defer directory.Close()
	return readSpellings(directory).getLocalName(remoteName)
}
