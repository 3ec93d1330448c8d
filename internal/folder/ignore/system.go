package ignore

import "strings"

// ListSystemPatterns returns the default patterns for the files and directories of operating systems, in gitignore syntax.
func ListSystemPatterns() []string { return strings.Fields(systemFilePatterns + " " + volumePatterns) }
