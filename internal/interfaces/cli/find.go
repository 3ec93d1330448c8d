package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
)

// maxNamedProjectCount bounds the projects in the notice of find.
const maxNamedProjectCount = 10

func newFindCommand(app *application) *cobra.Command {
	var query client.Query
	var format entryFormat
	maxSize := int64(-1)
	command := &cobra.Command{
		Use:               "find [REMOTE]",
		Short:             "Search a directory, or all subscribed projects, for entries that match every flag",
		Example:           `  pmesh find documentary --name "*.mov" --tag selected --min-size 1GB --after "2 weeks ago"`,
		Args:              cobra.MaximumNArgs(1),
		ValidArgsFunction: completeArguments(app.completeRemotePath),
		RunE: app.runWithClient(func(ctx context.Context, api *client.Client, arguments []string) error {
			if maxSize >= 0 {
				query.MaxSize = &maxSize
			}
			err := printList(app, "entries", api.FindEntries(ctx, getOptionalArgument(arguments), query), format.formatLine)
			if err != nil || len(arguments) > 0 {
				return err
			}
			return app.printUnsearchedProjects(ctx, api)
		}),
	}
	flags := command.Flags()
	flags.StringVar(&query.Name, "name", "", "a part of the name, or a `pattern` with * ? or [; letter case and accents are ignored")
	flags.StringVar(&query.Text, "text", "", "`words` that each occur in the path, or in a tag or attribute value of the entry or a directory above it")
	flags.StringArrayVar(&query.Tags, "tag", nil, "a `tag`; may be repeated")
	flags.StringArrayVar(&query.Attributes, "attr", nil, "an attribute, as KEY or `KEY=VALUE`; may be repeated")
	flags.StringVar((*string)(&query.Type), "type", "", "the `type`: file, directory or symlink")
	flags.StringVar(&query.Author, "author", "", "the name or id of the `device` that saved the current version")
	flags.IntVar(&query.Limit, "limit", 0, "the maximum number of results: the first by --sort, or else the most relevant")
	flags.StringVar((*string)(&query.Sort), "sort", "", "order the results by a `field`: relevance, name, size or mtime")
	flags.BoolVar(&query.Descending, "descending", false, "reverse the order of --sort")
	addSizeFlag(command, &query.MinSize, "min-size", "the minimum size")
	addSizeFlag(command, &maxSize, "max-size", "the maximum size")
	addTimeFlag(command, &query.After, "after", "modified at or after this time")
	addTimeFlag(command, &query.Before, "before", "modified before this time")
	format.addFlag(command)
	return command
}

func (a *application) printUnsearchedProjects(ctx context.Context, api *client.Client) error {
	projects, err := api.ListProjects(ctx)
	var names []string
	for _, project := range projects {
		if project.Mode == apitype.ModeNone {
			names = append(names, project.Name)
		}
	}
	if len(names) > maxNamedProjectCount {
		names = append(names[:maxNamedProjectCount], fmt.Sprintf("and %d more", len(names)-maxNamedProjectCount))
	}
	if len(names) > 0 {
		a.printNotice(`not searched, because this device does not subscribe to them: %s; see "pmesh project follow"`, strings.Join(names, ", "))
	}
	return err
}
