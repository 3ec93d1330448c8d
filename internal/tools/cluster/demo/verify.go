package demo

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"path"
	"slices"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
)

type file struct {
	path    string
	content []byte
	tags    []string
}

// expectedFile has a path.Match pattern as its path.
type expectedFile struct {
	file
	explanation string
}

// listExpectedFiles returns the result of the merge in listing order.
func (d *demo) listExpectedFiles() []expectedFile {
	return []expectedFile{
		{file{"call-sheet.txt", []byte(laterSheet), nil}, "an edit survives a concurrent delete"},
		{file{"cut.txt", []byte(laptopCut), nil}, "the later edit, from laptop"},
		{file{"cut.conflict-*.txt", []byte(studioCut), nil}, "the edit from studio is kept beside it"},
		{file{"day-1/take-1.mov", d.clip, []string{"best-take"}}, "the tag best-take followed the move"},
		{file{"selects/take-1-titled.mov", d.revisedClip, nil}, "unchanged"},
		{file{"selects/take-1.mov", d.clip, nil}, "unchanged"},
	}
}

func (d *demo) verifyPeers(ctx context.Context) error {
	expected := d.listExpectedFiles()
	for index, peer := range d.peers {
		actual, err := readTree(ctx, peer.Client(), "")
		if err == nil {
			err = compareFiles(expected, actual)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", peer.Name, err)
		}
		digest := sha256.New()
		for fileIndex, file := range actual {
			// The later peers must have the same derived names.
			expected[fileIndex].path = file.path
			digest.Write([]byte(file.path))
			digest.Write(file.content)
		}
		d.printAction(index, fmt.Sprintf("%d files, SHA-256 of names and bytes %.12x", len(actual), digest.Sum(nil)))
	}
	fmt.Fprintln(d.output)
	for _, file := range expected {
		fmt.Fprintf(d.output, "   %-34s %7s   %s\n", file.path, formatSize(int64(len(file.content))), file.explanation)
	}
	fmt.Fprintln(d.output, "\nAll five peers match the expected files byte for byte, and no edit was lost.")
	return nil
}

func compareFiles(expected []expectedFile, actual []file) error {
	if len(actual) != len(expected) {
		return fmt.Errorf("the project has %d files, expected %d", len(actual), len(expected))
	}
	for index, file := range actual {
		isMatch, err := path.Match(expected[index].path, file.path)
		switch {
		case err != nil:
			return err
		case !isMatch:
			return fmt.Errorf("file %d is %s, expected %s", index, file.path, expected[index].path)
		case !bytes.Equal(file.content, expected[index].content):
			return fmt.Errorf("%s does not have the expected bytes", file.path)
		case !slices.Equal(file.tags, expected[index].tags):
			return fmt.Errorf("%s has the tags %q, expected %q", file.path, file.tags, expected[index].tags)
		}
	}
	return nil
}

func readTree(ctx context.Context, api *client.Client, directory string) ([]file, error) {
	var files []file
	for entry, err := range api.ListEntries(ctx, path.Join(project, directory), client.ListOptions{}) {
		if err != nil {
			return nil, err
		}
		entryPath := path.Join(directory, entry.Name)
		descendants := []file{{path: entryPath, tags: entry.Tags}}
		if entry.Type == apitype.TypeDirectory {
			descendants, err = readTree(ctx, api, entryPath)
		} else {
			descendants[0].content, err = api.ReadFile(ctx, path.Join(project, entryPath), client.ReadOptions{})
		}
		if err != nil {
			return nil, err
		}
		files = append(files, descendants...)
	}
	return files, nil
}
