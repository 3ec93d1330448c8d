package peer

import (
	"fmt"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/massedit"
)

func (p *Peer) startMassEditDetector() {
	p.massEdits = massedit.New(massedit.Options{Bus: &p.bus, Fold: p.fold, ReadClaim: p.namespace.ReadClaim, Now: p.Now})
	p.tasks.Go(func() { p.massEdits.Run(p.tasks.Context()) })
}

// ListMassEditWarnings names each device that has recently replaced many files, and the command that undoes that.
func (p *Peer) ListMassEditWarnings() (warnings []string) {
	for _, edits := range p.massEdits.ListMassEdits() {
		project, _ := p.catalog.GetProject(edits.Project)
		since := edits.Since.UTC().Format(time.RFC3339Nano)
		warnings = append(warnings, fmt.Sprintf(
			`%s has replaced %d files of the project %q since %s; if nobody meant that, as with ransomware, stop that device and run "pmesh device revert %.12s --since %s"`,
			p.formatMemberDevice(edits.Author), edits.FileCount, project.Name, since, edits.Author, since))
	}
	return warnings
}
