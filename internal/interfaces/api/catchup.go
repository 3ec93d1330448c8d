package api

import (
	"fmt"
	"strings"

	"github.com/dustin/go-humanize/english"

	"github.com/permanode-mesh/pmesh/internal/model/catalog"
)

// listCatchUpWarnings reports the gaps and the unsupported features of the catalog and the subscribed projects.
func (s *Server) listCatchUpWarnings() (warnings []string) {
	engine := s.peer.Replication()
	for _, project := range append([]catalog.Project{{ID: s.peer.Catalog().ProjectID()}}, s.peer.Catalog().ListSubscribedProjects()...) {
		subject, operand := fmt.Sprintf("project %q", project.Name), "with its name"
		if project.Name == "" {
			subject, operand = "the catalog of devices and projects", "with any project"
		}
		if features := engine.ListUnsupportedFeatures(project.ID); len(features) > 0 {
			warnings = append(warnings, fmt.Sprintf("%s needs a later release of pmesh (feature %s): upgrade this device", subject, strings.Join(features, ", ")))
		}
		if count := engine.CountMissingClaims(project.ID); count > 0 && !engine.IsCatchingUp(project.ID) {
			warnings = append(warnings, fmt.Sprintf("%s has a gap: this device lost at least %s that no device in reach has, so it may be out of date. "+
				`Connect the other devices, or run "pmesh project accept" %s to give up on what is missing`,
				subject, english.Plural(count, "change", ""), operand))
		}
	}
	return warnings
}
