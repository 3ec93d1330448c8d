package ignore

import "strings"

// ListTemporaryPatterns returns the default patterns for the temporary and lock files of applications, in gitignore syntax.
func ListTemporaryPatterns() []string { return strings.Split(temporaryPatterns, " ") }
