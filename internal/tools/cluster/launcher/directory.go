package launcher

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/base/config"
)

// createDirectory runs "init" or "join", as given by arguments, unless the directory already holds a peer.
func (p *Peer) createDirectory(ctx context.Context, arguments ...string) error {
	settings := p.cluster.options.Settings
	if p.Endpoint.Forwarded.IsValid() {
		settings = append([]string{fmt.Sprintf("public_address = %q", p.Endpoint.Forwarded)}, settings...)
	}
	if _, err := os.Stat(filepath.Join(p.Directory, config.TokenFileName)); err == nil {
		settings = append([]string{fmt.Sprintf("listen = %q", p.Endpoint.Listen), fmt.Sprintf("api = %q", p.Endpoint.API)}, settings...)
	} else {
		arguments = append(arguments, "--name", p.Name, "--listen", p.Endpoint.Listen.String(), "--api", p.Endpoint.API.String(), "--no-mdns")
		if _, err := p.RunCommand(ctx, arguments[0], arguments[1:]...); err != nil {
			return err
		}
	}
	token, err := config.ReadToken(p.Directory)
	if err != nil {
		return err
	}
	p.token, p.client = token, client.New(p.Endpoint.API.String(), token)
	return p.ApplySettings(settings...)
}

// ApplySettings writes one-line TOML assignments to config.toml, replacing those with the same keys.
// They apply from the next Start.
func (p *Peer) ApplySettings(assignments ...string) error {
	if len(assignments) == 0 {
		return nil
	}
	path := filepath.Join(p.Directory, config.FileName)
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	lines := strings.Split(string(data), "\n")
	for _, assignment := range assignments {
		if !strings.Contains(assignment, "=") {
			return fmt.Errorf("setting %q is not KEY = VALUE", assignment)
		}
		lines = slices.DeleteFunc(lines, func(line string) bool { return parseKey(line) == parseKey(assignment) })
		lines = slices.Insert(lines, 0, assignment)
	}
	return os.WriteFile(path, []byte(strings.Join(lines, "\n")), 0o600)
}

func parseKey(assignment string) string {
	key, _, _ := strings.Cut(assignment, "=")
	return strings.TrimSpace(key)
}

// WipeDisk kills the peer and removes its store and index. Its identity and subscriptions stay.
func (p *Peer) WipeDisk() error {
	p.Kill()
	return errors.Join(os.RemoveAll(filepath.Join(p.Directory, "store")), os.RemoveAll(filepath.Join(p.Directory, "index")))
}

// SnapshotDisk kills the peer and copies its whole directory, replacing the previous snapshot.
func (p *Peer) SnapshotDisk() error {
	p.Kill()
	return replaceDirectory(p.getSnapshotDirectory(), p.Directory)
}

// RestoreDisk kills the peer and replaces its directory with a copy of the snapshot.
func (p *Peer) RestoreDisk() error {
	p.Kill()
	return replaceDirectory(p.Directory, p.getSnapshotDirectory())
}

func (p *Peer) getSnapshotDirectory() string { return p.Directory + ".snapshot" }

func replaceDirectory(destination, source string) error {
	if _, err := os.Stat(source); err != nil {
		return err
	}
	if err := os.RemoveAll(destination); err != nil {
		return err
	}
	sourceFS := os.DirFS(source)
	if err := os.CopyFS(destination, sourceFS); err != nil {
		return err
	}
	// os.CopyFS does not preserve the mode 0600 of the keys.
	return fs.WalkDir(sourceFS, ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		info, err := entry.Info()
		if err != nil {
			return err
		}
		return os.Chmod(filepath.Join(destination, path), info.Mode().Perm())
	})
}
