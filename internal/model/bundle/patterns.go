package bundle

import (
	"strings"

	"github.com/permanode-mesh/pmesh/internal/base/namepattern"
)

// AttributePrefix starts the name of a project attribute that adds or removes the pattern that follows it.
const AttributePrefix = "bundle:"

const defaultPatterns = ".git .hg .svn *.fcpbundle *.fcpxmld *.imovielibrary *.theater *.logicx *.band *.photoslibrary *.aplibrary " +
	"*.musiclibrary *.tvlibrary *.scriv *.rtfd *.pages *.numbers *.key *.sparsebundle *.app"

// Patterns selects the names of the directories that are bundles. Letter case is ignored.
type Patterns = namepattern.Patterns

func getPatternSetting() namepattern.Setting {
	return namepattern.Setting{AttributePrefix: AttributePrefix, Defaults: strings.Fields(defaultPatterns), Description: "one directory name, such as *.fcpbundle"}
}

// NewPatterns returns the default patterns as changed by the attributes of a project's root.
func NewPatterns(attributes map[string]string) Patterns {
	return getPatternSetting().NewPatterns(attributes)
}

// ValidateAttribute refuses a project attribute with AttributePrefix whose pattern or value is malformed.
func ValidateAttribute(name, value string) error {
	return getPatternSetting().ValidateAttribute(name, value)
}
