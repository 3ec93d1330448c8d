package cli

import (
	"errors"

	"github.com/dustin/go-humanize/english"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/platform"
	"github.com/permanode-mesh/pmesh/internal/interfaces/tarstream"
)

// failureList prints and collects the entries that a put or get of a tree had to skip.
type failureList struct {
	app             *application
	names           []string
	incompleteCount int
}

func (l *failureList) addFailure(failure *tarstream.Failure) {
	l.app.printNotice("skipped %q: %v", failure.Name, platform.ExplainPrivacyError(failure.Cause))
	l.names = append(l.names, failure.Name)
	if errors.Is(failure, errcode.Incomplete) {
		l.incompleteCount++
	}
}

// buildError returns nil if nothing was skipped. The error is errcode.Incomplete if waiting can resolve every failure.
func (l *failureList) buildError(participle string) error {
	if len(l.names) == 0 {
		return nil
	}
	code := errcode.Internal
	if l.incompleteCount == len(l.names) {
		code = errcode.Incomplete
	}
	return code.Errorf("%s not %s; see above", english.Plural(len(l.names), "entry was", "entries were"), participle)
}
