package platform

import (
	"regexp"
	"slices"
	"strings"
)

var shortNamePattern = regexp.MustCompile(`^[^.]{0,6}~[^.]{1,6}(\.[^.]{1,3})?$`)

// HasShortNameForm reports whether NTFS or FAT could have generated name as the 8.3 alias of a longer one.
func HasShortNameForm(name string) bool {
	return strings.Contains(name, "~") && shortNamePattern.MatchString(name)
}

// IsShortAlias reports whether name, under which a directory finds an entry, is only the 8.3 alias of that.
// listNames lists the directory.
func IsShortAlias(name string, listNames func() ([]string, error)) (bool, error) {
	if !HasShortNameForm(name) {
		return false, nil
	}
	names, err := listNames()
	return err == nil && !slices.ContainsFunc(names, func(listed string) bool { return strings.EqualFold(listed, name) }), err
}
