package cli

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
)

func newListCommand(app *application) *cobra.Command {
	var options client.ListOptions
	var format entryFormat
	command := &cobra.Command{
		Use:               "ls [REMOTE]",
		Short:             "List a directory, or the projects",
		Args:              cobra.MaximumNArgs(1),
		ValidArgsFunction: completeArguments(app.completeRemotePath),
		RunE: app.runWithClient(func(ctx context.Context, api *client.Client, arguments []string) error {
			if len(arguments) == 0 {
				return app.printProjects(api.ListProjects(ctx))
			}
			return printList(app, "entries", api.ListEntries(ctx, arguments[0], options), format.formatLine)
		}),
	}
	command.Flags().BoolVar(&options.Deleted, "deleted", false, `list the deleted entries, which "pmesh restore" brings back`)
	format.addFlag(command)
	return command
}

type entryFormat struct{ isLong bool }

func (f *entryFormat) addFlag(command *cobra.Command) {
	command.Flags().BoolVarP(&f.isLong, "long", "l", false, "show type, size, mtime, state and tags")
}

func (f *entryFormat) formatLine(entry apitype.Entry) string {
	name, size, modTime := cmp.Or(entry.Path, entry.Name), "-", "-"
	if entry.Type == apitype.TypeDirectory {
		name += "/"
	}
	if !f.isLong {
		return name
	}
	if entry.Type != apitype.TypeDirectory || entry.Bundle {
		size, modTime = formatSize(entry.Size), formatTime(entry.ModTime)
	}
	line := fmt.Sprintf("%-9s  %8s  %-35s  %s", entry.Type, size, modTime, name)
	if entry.Bundle {
		line += "  (bundle)"
	}
	if entry.Merged {
		line += "  (merged)"
	}
	if entry.Conflict {
		line += "  (conflict)"
	}
	if entry.Lock != nil {
		line += "  (locked by " + formatHolder(entry.Lock.Holder) + ")"
	}
	if !entry.Complete {
		line = strings.TrimRight(line+"  (incomplete)  "+string(entry.Availability), " ")
	}
	for _, tag := range entry.Tags {
		line += "  #" + tag
	}
	return line
}

// statEntry returns an entry without its children.
func statEntry(ctx context.Context, api *client.Client, remotePath string) (apitype.Entry, error) {
	entry, err := api.GetEntry(ctx, remotePath, client.ListOptions{Limit: 1})
	entry.Entries, entry.NextCursor = nil, ""
	return entry, err
}

func newStatCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:               "stat REMOTE",
		Short:             "Show an entry with its tags and attributes",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: completeArguments(app.completeRemotePath),
		RunE: app.runWithClient(func(ctx context.Context, api *client.Client, arguments []string) error {
			entry, err := statEntry(ctx, api, arguments[0])
			if err != nil {
				return err
			}
			return printResult(app, entry, func(rows table) { addEntryRows(rows, entry) })
		}),
	}
}

func addEntryRows(rows table, entry apitype.Entry) {
	rows.addRow("name", entry.Name)
	rows.addRow("type", string(entry.Type))
	rows.addRow("permanode", entry.Permanode)
	if entry.Bundle {
		rows.addRow("bundle", "true")
	} else if entry.BundlePath != "" {
		rows.addRow("in bundle", entry.BundlePath)
	}
	if entry.Type != apitype.TypeDirectory || entry.Bundle {
		rows.addRow("size", fmt.Sprintf("%d (%s)", entry.Size, formatSize(entry.Size)))
		rows.addRow("mtime", formatTime(entry.ModTime))
		rows.addRow("executable", strconv.FormatBool(entry.Executable))
		rows.addRow("ref", entry.Ref)
		rows.addRow("claim", entry.Claim)
		rows.addRow("version", entry.Version)
		rows.addRow("author", entry.Author)
		rows.addRow("conflict", strconv.FormatBool(entry.Conflict))
		if entry.Merged {
			rows.addRow("merged", "true")
		}
		rows.addRow("complete", strconv.FormatBool(entry.Complete))
		if entry.Availability != "" {
			rows.addRow("availability", string(entry.Availability))
		}
	}
	if entry.Lock != nil {
		rows.addRow("lock", describeLock(*entry.Lock))
	}
	for _, tag := range entry.Tags {
		rows.addRow("tag", tag)
	}
	for _, name := range slices.Sorted(maps.Keys(entry.Attributes)) {
		rows.addRow("attribute", name+"="+entry.Attributes[name])
		for _, other := range entry.AttributeConflicts[name] {
			rows.addRow("attribute", name+"="+*other.Value+"  (conflict: set concurrently, and lost)")
		}
	}
}
