package saverule

import (
	"path"
	"slices"
	"strings"
	"time"
	"unicode"
)

// Many programs save by writing a temporary file and renaming it over the original, which some first rename to a
// backup. That is a new version of the original's permanode, and the backup is a new file.

// MaxTemporaryAge is the time from its last write within which a file that is renamed over another counts as temporary.
const MaxTemporaryAge = time.Minute

// SystemFilePatterns match, separated by spaces, what operating systems create and can create again. Such files are not
// published, and are deleted with their directory.
const SystemFilePatterns = ".DS_Store ._* .localized Icon[\r] Thumbs.db ehthumbs.db [Dd]esktop.ini .directory"

// ListTemporaryPatterns returns the names of applications' temporary and lock files, which are not published.
// Each pattern has one meaning in gitignore syntax and for path.Match.
func ListTemporaryPatterns() []string {
	return strings.Fields("*.tmp *.TMP *~ .*.sw[a-px] .#* ~$* .~lock.*# *.prlock *.lck *.crdownload *.part .fuse_hidden* .nfs[0-9a-f][0-9a-f]*")
}

// IsTemporaryNameOf reports whether name is one under which programs write the next version of finalName, such
// as "x.new" or "x.blend@". Users choose such names too, so a file that keeps one is published.
func IsTemporaryNameOf(name, finalName string) bool {
	hasPunctuationSuffix := name != finalName && strings.TrimRightFunc(name, unicode.IsPunct) == finalName
	return hasExtension(name, ".new", ".temp") || (path.Ext(finalName) != "" && hasPunctuationSuffix)
}

// MayBeBackupName accepts "x.bak", "x.blend1" and "Backup of x.wbk" for "x.blend", but not "take10.mov" for "take1.mov".
func MayBeBackupName(name, originalName string) bool {
	_, suffix, hasStem := strings.Cut(name, strings.TrimSuffix(originalName, path.Ext(originalName)))
	return hasStem && name != originalName && strings.TrimLeft(suffix, "0123456789") == suffix
}

// IsBackupName is MayBeBackupName without the names that may as well be the original of originalName.
func IsBackupName(name, originalName string) bool {
	isDerived := len(name) > len(originalName) || (hasBackupExtension(name) && !hasBackupExtension(originalName))
	return isDerived && MayBeBackupName(name, originalName)
}

func hasBackupExtension(name string) bool { return hasExtension(name, ".bak", ".old", ".orig") }

func hasExtension(name string, extensions ...string) bool {
	return slices.Contains(extensions, strings.ToLower(path.Ext(name)))
}
