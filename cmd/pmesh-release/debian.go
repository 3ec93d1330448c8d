package main

import (
	"bytes"
	"context"
	"crypto/md5"
	"fmt"
	"strings"

	"github.com/permanode-mesh/pmesh/internal/interfaces/cli"
	"github.com/permanode-mesh/pmesh/internal/interfaces/service"
)

const controlFormat = `Package: pmesh
Version: %s
Architecture: %s
Maintainer: pmesh maintainers <maintainers@pmesh.invalid>
Installed-Size: %d
Suggests: bash-completion, fuse3, xdg-utils
Section: net
Priority: optional
Description: peer-to-peer, deduplicated file store
 pmesh replicates projects between the devices of a group without a server.
 It keeps every version, merges offline edits and counts verified copies.
`

const desktopEntry = `[Desktop Entry]
Type=Application
Name=pmesh
Comment=Browse shared projects
Exec=pmesh setup
Icon=pmesh
Categories=Network;FileTransfer;P2P;
Keywords=sync;archive;footage;
`

func buildDebianPackage(ctx context.Context, source sourceTree, architecture string, binary file) (file, error) {
	files, err := generateCompletions(ctx)
	if err != nil {
		return file{}, err
	}
	binary.path = "usr/bin/pmesh"
	files = append(files, binary,
		file{path: "usr/lib/systemd/user/pmesh.service", data: service.FormatSystemdUnit("/"+binary.path, "serve")},
		file{path: "usr/share/applications/pmesh.desktop", data: []byte(desktopEntry)},
		file{path: "usr/share/icons/hicolor/scalable/apps/pmesh.svg", data: source.icon},
	)
	files = append(files, prefixPaths("usr/share/doc/pmesh", source.manual)...)
	data, err := encodeTarGzip(files)
	if err != nil {
		return file{}, err
	}
	version := strings.Replace(source.version, "-", "~", 1) // Debian sorts "1.0.0~rc.1" before "1.0.0".
	control, err := encodeTarGzip(buildControlFiles(version, architecture, files))
	return file{
		path: fmt.Sprintf("pmesh_%s_%s.deb", version, architecture),
		data: encodeAr(file{path: "debian-binary", data: []byte("2.0\n")}, file{path: "control.tar.gz", data: control}, file{path: "data.tar.gz", data: data}),
	}, err
}

func buildControlFiles(version, architecture string, files []file) []file {
	var checksums []byte
	installedKiB := 0
	for _, member := range files {
		checksums = fmt.Appendf(checksums, "%x  %s\n", md5.Sum(member.data), member.path)
		installedKiB += (len(member.data) + 1023) / 1024
	}
	return []file{{path: "control", data: fmt.Appendf(nil, controlFormat, version, architecture, installedKiB)}, {path: "md5sums", data: checksums}}
}

func generateCompletions(ctx context.Context) (files []file, err error) {
	for _, completion := range []struct{ shell, path string }{
		{"bash", "usr/share/bash-completion/completions/pmesh"},
		{"fish", "usr/share/fish/vendor_completions.d/pmesh.fish"},
		{"zsh", "usr/share/zsh/vendor-completions/_pmesh"},
	} {
		var output bytes.Buffer
		if cli.Run(ctx, []string{"completion", completion.shell}, cli.Streams{Stdout: &output, Stderr: &output}) != 0 {
			return nil, fmt.Errorf("pmesh completion %s: %s", completion.shell, &output)
		}
		files = append(files, file{path: completion.path, data: output.Bytes()})
	}
	return files, nil
}
