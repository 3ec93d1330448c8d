package peer

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/permanode-mesh/pmesh/internal/base/atomicfile"
	"github.com/permanode-mesh/pmesh/internal/base/crashpoint"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/storage/store"
)

const (
	// formatFileName holds the format version of the peer directory. Without it the version is 1.
	formatFileName = "format"
	formatVersion  = 4
)

// migrationStep converts one part of a peer directory of format 1.
//
// The format file is written after the last step, so after a crash or an error all steps run again. A step must
// therefore be idempotent and durable when it returns, and must write the new state before it removes the old.
// It also runs on a new directory, in which its input is absent. It must not read bulk packs.
type migrationStep struct {
	name string
	run  func(p *Peer) error
}

// readFormatVersion refuses the directory of a later release. It takes a damaged file for a missing one,
// which only repeats the migration.
func readFormatVersion(directory string) (int, error) {
	data, err := os.ReadFile(filepath.Join(directory, formatFileName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, err
	}
	version, _ := strconv.Atoi(strings.TrimSpace(string(data)))
	if version > formatVersion {
		return 0, errcode.Invalid.Errorf("peer directory %s has format %d and this program reads formats up to %d: upgrade pmesh", directory, version, formatVersion)
	}
	return max(version, 1), nil
}

// beginMigration first makes the previous release refuse the directory, so that it never runs on converted files.
func (p *Peer) beginMigration(fileSystem vfs.FS) error {
	isReadAsItIs := p.formatVersion > 1 && p.formatVersion < formatVersion // Each component reads its files of formats 2 and 3.
	if isReadAsItIs && p.readOnly.cause == nil {
		return p.runMigrationSteps([]migrationStep{{"schedule the links of databases", (*Peer).scheduleDatabaseLinks}, {"record the format", (*Peer).writeFormatFile}})
	}
	if p.formatVersion > 1 {
		return nil
	}
	var steps []migrationStep
	if p.readOnly.cause == nil { // Otherwise only the scratch directory is converted.
		steps = append(steps, migrationStep{"schedule the links of databases", (*Peer).scheduleDatabaseLinks})
		steps = append(steps, migrationStep{"upgrade the store", func(p *Peer) error { return store.UpgradeFormat(fileSystem, p.directory) }})
	}
	return p.runMigrationSteps(append(steps, listFileMigrationSteps()...))
}

func (p *Peer) finishMigration() error {
	if p.formatVersion > 1 {
		return nil
	}
	return p.runMigrationSteps(append(listStoreMigrationSteps(), migrationStep{"record the format", (*Peer).writeFormatFile}))
}

func (p *Peer) writeFormatFile() error {
	return atomicfile.Write(filepath.Join(p.directory, formatFileName), fmt.Appendln(nil, formatVersion))
}

func (p *Peer) runMigrationSteps(steps []migrationStep) error {
	for _, step := range steps {
		if err := step.run(p); err != nil {
			return fmt.Errorf("migrate %s to format %d: %s: %w", p.directory, formatVersion, step.name, err)
		}
		crashpoint.Reach()
	}
	return nil
}
