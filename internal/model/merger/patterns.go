package merger

import (
	"strings"
	"sync"

	"github.com/permanode-mesh/pmesh/internal/base/namepattern"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/model/textmerge"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

func getPatternSetting() namepattern.Setting {
	return namepattern.Setting{AttributePrefix: "merge:", Defaults: textmerge.DefaultPatterns, Description: "one file name, such as *.srt"}
}

// ValidateAttribute refuses a project attribute that starts with "merge:" and whose pattern or value is malformed.
func ValidateAttribute(name, value string) error {
	return getPatternSetting().ValidateAttribute(name, value)
}

// selector finds the files of one snapshot that merges apply to.
type selector struct {
	view        *fold.View
	readClaim   func(blob.Ref) (*claim.Claim, error)
	getPatterns func() namepattern.Patterns
}

func (s *Service) newSelector(view *fold.View) *selector {
	return &selector{view: view, readClaim: s.options.Namespace.ReadClaim, getPatterns: sync.OnceValue(func() namepattern.Patterns {
		attributes := map[string]string{}
		for key, primary := range view.ScanMetadata(blob.Ref{}) {
			if name, isAttribute := strings.CutPrefix(string(key), string(claim.KeyPrefixAttribute)); isAttribute {
				attributes[name] = string(primary.Value)
			}
		}
		return getPatternSetting().NewPatterns(attributes)
	})}
}

// listCandidateVersions returns the listed versions of a file that is a merge, or that has several
// versions and a matching name or a metadataMerge. It returns nil for other permanodes.
func (s *selector) listCandidateVersions(permanode blob.Ref) []fold.Head {
	child := s.view.GetChild(permanode)
	if child.HasOtherVersions() && (s.getPatterns().MatchName(child.Name) || s.findMetadataMerge(permanode) != nil) {
		return s.view.ListVersions(permanode)
	}
	if child.Primary.IsMerge() {
		return []fold.Head{child.Primary}
	}
	return nil
}

// isMergeableContent reports whether a version is a regular file within the size limit.
func isMergeableContent(value claim.Content) bool {
	return !value.IsSymlink && !value.IsBundle() && !value.IsUnsupported && value.Root.Size <= textmerge.MaxSize
}
