package store

import (
	"fmt"
)

// indexLogger implements pebble.Logger.
type indexLogger struct{ index *index }

func (indexLogger) Infof(string, ...any) {}

func (l indexLogger) Errorf(format string, arguments ...any) {
	l.index.logger.Warn("index error", "error", fmt.Sprintf(format, arguments...))
}

// Fatalf fails the store instead of ending the process. From then on indexFS refuses changes, so the
// files stay as an exit would have left them.
func (l indexLogger) Fatalf(format string, arguments ...any) {
	err := fmt.Errorf("index failed: %s", fmt.Sprintf(format, arguments...))
	if l.index.getFailure() == nil {
		l.index.logger.Error("index must be reopened", "error", err)
	}
	l.index.setFailure(err)
}
