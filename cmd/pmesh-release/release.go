package main

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
)

const (
	modulePath         = "github.com/permanode-mesh/pmesh"
	supportedPlatforms = "linux/amd64,linux/arm64,linux/arm,darwin/amd64,darwin/arm64,windows/amd64,windows/arm64"
)

type releaseOptions struct {
	version         string
	outputDirectory string
	platforms       []string
	buildFlags      []string
	// output receives the path of each finished file.
	output io.Writer
}

// platform is a GOOS and a GOARCH.
type platform struct{ system, architecture string }

func (p platform) getDebianArchitecture() string {
	if p.architecture == "arm" {
		return "armhf"
	}
	return p.architecture
}

func parsePlatforms(names []string) (platforms []platform, err error) {
	for _, name := range names {
		name = strings.ToLower(strings.TrimSpace(name))
		if !slices.Contains(strings.Split(supportedPlatforms, ","), name) {
			return nil, fmt.Errorf("--platforms has %q, which is not one of %s", name, supportedPlatforms)
		}
		system, architecture, _ := strings.Cut(name, "/")
		if parsed := (platform{system, architecture}); !slices.Contains(platforms, parsed) {
			platforms = append(platforms, parsed)
		}
	}
	return platforms, nil
}

func buildRelease(ctx context.Context, options releaseOptions) error {
	platforms, err := parsePlatforms(options.platforms)
	if err != nil {
		return err
	}
	source, err := readSource(ctx, options.version)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(options.outputDirectory, 0o755); err != nil {
		return err
	}
	checksums := file{path: "pmesh_" + source.version + "_checksums.txt"}
	for _, target := range platforms {
		artifacts, err := buildArtifacts(ctx, source, target, options.buildFlags)
		if err != nil {
			return fmt.Errorf("%s/%s: %w", target.system, target.architecture, err)
		}
		for _, artifact := range artifacts {
			if err := writeArtifact(artifact, options); err != nil {
				return err
			}
			checksums.data = fmt.Appendf(checksums.data, "%x  %s\n", sha256.Sum256(artifact.data), artifact.path)
		}
	}
	return writeArtifact(checksums, options)
}

func writeArtifact(artifact file, options releaseOptions) error {
	path := filepath.Join(options.outputDirectory, artifact.path)
	if err := os.WriteFile(path, artifact.data, 0o644); err != nil {
		return err
	}
	_, err := fmt.Fprintln(options.output, path)
	return err
}

// buildArtifacts returns the archive of target and, for Linux, its Debian package.
func buildArtifacts(ctx context.Context, source sourceTree, target platform, buildFlags []string) ([]file, error) {
	binary, err := buildBinary(ctx, source.version, target, buildFlags)
	if err != nil {
		return nil, err
	}
	name := fmt.Sprintf("pmesh_%s_%s_%s", source.version, target.system, target.architecture)
	archive, encode := file{path: name + ".tar.gz"}, encodeTarGzip
	if target.system == "windows" {
		archive, encode = file{path: name + ".zip"}, encodeZip
	}
	archive.data, err = encode(prefixPaths(name, append([]file{binary}, source.manual...)))
	if err != nil || target.system != "linux" {
		return []file{archive}, err
	}
	debianPackage, err := buildDebianPackage(ctx, source, target.getDebianArchitecture(), binary)
	return []file{archive, debianPackage}, err
}

func buildBinary(ctx context.Context, version string, target platform, buildFlags []string) (file, error) {
	binary := file{path: "pmesh", isExecutable: true}
	if target.system == "windows" {
		binary.path += ".exe"
	}
	directory, err := os.MkdirTemp("", "pmesh-release-")
	if err != nil {
		return file{}, err
	}
	defer os.RemoveAll(directory)
	path := filepath.Join(directory, binary.path)
	linkerFlags := "-ldflags=-s -w -X " + modulePath + "/internal/interfaces/cli.releaseVersion=v" + version
	command := exec.CommandContext(ctx, "go", slices.Concat([]string{"build"}, buildFlags, []string{linkerFlags, "-o", path, modulePath + "/cmd/pmesh"})...)
	command.Env = append(os.Environ(), "CGO_ENABLED=0", "GOOS="+target.system, "GOARCH="+target.architecture, "GOARM=7")
	if output, err := command.CombinedOutput(); err != nil {
		return file{}, fmt.Errorf("go build: %w\n%s", err, output)
	}
	binary.data, err = os.ReadFile(path)
	return binary, err
}
