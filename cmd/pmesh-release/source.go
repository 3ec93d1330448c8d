package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"regexp"
	"strings"
)

// versionPattern is the part of semantic versioning that is also valid in Debian versions and file names.
const versionPattern = `\d+\.\d+\.\d+(?:-[0-9A-Za-z.]+)?`

// sourceTree is what a release takes from the checkout besides the code.
type sourceTree struct {
	// version has no "v" prefix.
	version string
	manual  []file
	icon    []byte
}

func findCheckout(ctx context.Context) (string, error) {
	output, err := exec.CommandContext(ctx, "go", "list", "-m", "-f", "{{.Dir}}", modulePath).Output()
	if err != nil {
		return "", fmt.Errorf("the working directory is not in a checkout of %s: go list: %w", modulePath, err)
	}
	return strings.TrimSuffix(string(output), "\n"), nil
}

func readSource(ctx context.Context, requestedVersion string) (source sourceTree, err error) {
	directory, err := findCheckout(ctx)
	if err != nil {
		return source, err
	}
	checkout := os.DirFS(directory)
	if source.version, err = selectVersion(checkout, requestedVersion); err != nil {
		return source, err
	}
	if source.icon, err = fs.ReadFile(checkout, "internal/interfaces/web/assets/logo.svg"); err != nil {
		return source, err
	}
	pages, _ := fs.Glob(checkout, "docs/[^.]*.*") // Only a malformed pattern is an error.
	for _, path := range append(pages, "README.md", "CHANGELOG.md") {
		data, err := fs.ReadFile(checkout, path)
		if err != nil {
			return source, err
		}
		if strings.HasSuffix(path, ".md") {
			data = unlinkSourceFiles(data)
		}
		source.manual = append(source.manual, file{path: path, data: data})
	}
	return source, nil
}

// unlinkSourceFiles replaces the links to the journal and the code, which a release lacks, by their text.
func unlinkSourceFiles(page []byte) []byte {
	return regexp.MustCompile(`\[([^\]]+)\]\((?:\.\./)?(?:journal|internal|cmd|client|apitype)\b[^)]*\)`).ReplaceAll(page, []byte("$1"))
}

func selectVersion(checkout fs.FS, requested string) (string, error) {
	if requested != "" {
		if !regexp.MustCompile(`^v?` + versionPattern + `$`).MatchString(requested) {
			return "", fmt.Errorf("--version is %q; expected a version such as 1.2.3 or 1.2.3-rc.1", requested)
		}
		return strings.TrimPrefix(requested, "v"), nil
	}
	changelog, err := fs.ReadFile(checkout, "CHANGELOG.md")
	if err != nil {
		return "", err
	}
	match := regexp.MustCompile(`(?m)^## (` + versionPattern + `)\s`).FindSubmatch(changelog)
	if match == nil {
		return "", errors.New(`CHANGELOG.md has no heading such as "## 1.2.3"; add one or pass --version`)
	}
	return string(match[1]), nil
}
