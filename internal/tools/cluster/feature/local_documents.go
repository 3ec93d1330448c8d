package feature

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"

	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
)

var conflictInfix = regexp.MustCompile(`\.conflict-[0-9a-f]+`)

func isBundle(name string) bool { return path.Ext(name) == path.Ext(history.BundleDocument) }

// listParts returns the members of a bundle, each of which has maxRoundCount rows of its document, or else name itself.
func listParts(name string) (parts []string) {
	if !isBundle(name) {
		return []string{name}
	}
	for index := range documentGroupSize {
		parts = append(parts, fmt.Sprintf("%s/event-%d/%d.txt", name, index/2, index))
	}
	return parts
}

// splitDocument divides the result of formatDocument into partCount parts with equally many lines.
func splitDocument(document []byte, partCount int) (parts [][]byte) {
	lines := slices.Collect(bytes.Lines(document))
	for partLines := range slices.Chunk(lines, len(lines)/partCount) {
		parts = append(parts, slices.Concat(partLines...))
	}
	return parts
}

// readParts concatenates the results of read for the parts of name.
func readParts(name string, read func(part string) ([]byte, error)) (content []byte, err error) {
	for _, part := range listParts(name) {
		partContent, err := read(part)
		if err != nil {
			return nil, err
		}
		content = append(content, partContent...)
	}
	return content, nil
}

// readContent reads a file or a bundle through the API.
func (a *actor) readContent(ctx context.Context, name string, options client.ReadOptions) ([]byte, error) {
	return readParts(name, func(part string) ([]byte, error) {
		return a.peer.Client().ReadFile(ctx, a.getRemotePath(part), options)
	})
}

// readLocal reads a file or a bundle in the folder, and fails if the peer has replaced it meanwhile.
func (e editor) readLocal(name string) ([]byte, error) {
	handle, err := os.Open(filepath.Join(e.root, name))
	if err != nil {
		return nil, err
	}
	defer handle.Close()
	content, err := readParts(name, func(part string) ([]byte, error) { return os.ReadFile(filepath.Join(e.root, part)) })
	return content, errors.Join(err, checkNotReplaced(handle))
}

func checkNotReplaced(file *os.File) error {
	opened, openedErr := file.Stat()
	current, currentErr := os.Stat(file.Name())
	if err := errors.Join(openedErr, currentErr); err != nil || os.SameFile(opened, current) {
		return err
	}
	return fmt.Errorf("%s was replaced while it was open", file.Name())
}

// recordDocument records the file or bundle at localPath as a version of the document name.
func (e editor) recordDocument(ctx context.Context, name, localPath string) {
	e.recordAction(ctx, history.ActionReadDocument, name, func(_ context.Context, action *history.Action) error {
		document, err := e.readLocal(localPath)
		if action.IsLocal = true; err == nil {
			action.SHA256, action.Files = hashBytes(document), parseDocument(document)
		}
		return err
	})
}

// editRow changes a document with one write to a file that is open from before the read, so the peer must not replace it in between.
func (e editor) editRow(ctx context.Context, name string, rowIndex int, mayCreate bool) {
	parts, rows := listParts(name), map[string]string{}
	partIndex := rowIndex / maxRoundCount % len(parts)
	file, err := os.OpenFile(filepath.Join(e.root, parts[partIndex]), os.O_RDWR, 0)
	if err == nil {
		defer file.Close()
		document, err := e.readLocal(name)
		if err != nil || checkNotReplaced(file) != nil {
			return
		}
		rows = parseDocument(document)
		e.recordDocument(ctx, name, name) // Otherwise the save would legitimize an invalid version.
	} else if !mayCreate {
		return
	}
	e.recordAction(ctx, history.ActionEditDocument, name, func(_ context.Context, action *history.Action) error {
		action.Ref, action.IsLocal = e.allocateName(), true
		rows[formatRowName(rowIndex)] = action.Ref
		document := formatDocument(rows)
		if action.Files, action.SHA256 = rows, hashBytes(document); file == nil {
			return e.createDocument(name, document)
		}
		_, err := file.WriteAt(splitDocument(document, len(parts))[partIndex], 0)
		return err
	})
}

// createDocument adds a whole file or bundle at once, and fails if name exists.
func (e editor) createDocument(name string, document []byte) error {
	defer os.RemoveAll(e.getStagingPath())
	parts, target := listParts(name), filepath.Join(e.root, name)
	for index, content := range splitDocument(document, len(parts)) {
		partPath := filepath.Join(e.getStagingPath(), parts[index])
		if err := errors.Join(os.MkdirAll(filepath.Dir(partPath), 0o755), os.WriteFile(partPath, content, 0o644)); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(filepath.Dir(target), 0o755); err != nil {
		return err
	}
	if isBundle(name) {
		return os.Rename(filepath.Join(e.getStagingPath(), name), target)
	}
	return os.Link(filepath.Join(e.getStagingPath(), name), target)
}

// addLocalFiles adds the folder's files and bundles to action, and records those that are versions of a document.
func (e editor) addLocalFiles(ctx context.Context, action *history.Action) error {
	return fs.WalkDir(os.DirFS(e.root), ".", func(localPath string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() && !isBundle(localPath) {
			return err
		}
		content, err := e.readLocal(localPath)
		action.Files[history.AuditedLocal+localPath] = hashBytes(content)
		if name := conflictInfix.ReplaceAllString(localPath, ""); path.Ext(name) != "" {
			e.recordDocument(ctx, name, localPath)
		}
		if err == nil && entry.IsDir() {
			return fs.SkipDir
		}
		return err
	})
}
