package cli

import (
	"cmp"
	"context"
	"slices"

	"github.com/spf13/cobra"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
)

func newProjectCreateCommand(app *application) *cobra.Command {
	var isPrivate bool
	command := &cobra.Command{
		Use:   "create NAME...",
		Short: "Create projects and keep them; an existing project is only kept",
		Args:  cobra.MatchAll(cobra.MinimumNArgs(1), requireUTF8),
		RunE: app.runWithClient(func(ctx context.Context, api *client.Client, names []string) error {
			if isPrivate {
				return app.printMutation(api.CreatePrivateProjects(ctx, names...))
			}
			return app.printMutation(api.CreateProjects(ctx, names...))
		}),
	}
	command.Flags().BoolVar(&isPrivate, "private", false, "give only yourself access, and others by grants; needs an administrator")
	return command
}

func newProjectKeepCommand(app *application) *cobra.Command {
	var keepsAll bool
	command := &cobra.Command{
		Use:   "keep {NAME... | --all}",
		Short: "Hold all claims and all content of projects on this device",
		Args: func(_ *cobra.Command, names []string) error {
			if keepsAll == (len(names) > 0) {
				return newUsageError("give either project names or --all")
			}
			return nil
		},
		ValidArgsFunction: app.completeProject,
		RunE: app.runWithClient(func(ctx context.Context, api *client.Client, names []string) error {
			return app.printMutation(api.Subscribe(ctx, apitype.SubscriptionRequest{Projects: names, Mode: apitype.ModeKeep, All: keepsAll}))
		}),
	}
	command.Flags().BoolVar(&keepsAll, "all", false, "keep every project, including future ones")
	return command
}

func newProjectFollowCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:               "follow NAME...",
		Short:             "Hold the listings of projects, and fetch content only when it is read",
		Args:              cobra.MinimumNArgs(1),
		ValidArgsFunction: app.completeProject,
		RunE: app.runWithClient(func(ctx context.Context, api *client.Client, names []string) error {
			return app.printMutation(api.Subscribe(ctx, apitype.SubscriptionRequest{Projects: names, Mode: apitype.ModeFollow}))
		}),
	}
}

func newProjectAcceptCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:   "accept NAME",
		Short: "Stop catching up or close a gap, and answer from the claims on this device",
		Long: `Stop catching up or close a gap, and answer from the claims on this device.

Use this only when the devices that have the missing changes are gone for good or shelved.
It deletes nothing, and the changes still arrive if such a device returns.`,
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: completeArguments(app.completeProject),
		RunE: app.runWithClient(func(ctx context.Context, api *client.Client, names []string) error {
			project, err := api.AcceptProject(ctx, names[0])
			if err == nil && project.Reopening {
				project, err = app.waitForReopening(ctx, names[0])
			}
			if err != nil {
				return err
			}
			return printResult(app, project, nil)
		}),
	}
}

func newProjectListCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:     "list",
		Aliases: []string{"ls"},
		Short:   "List the projects of the mesh",
		Args:    requireNoArguments,
		RunE: app.runWithClient(func(ctx context.Context, api *client.Client, _ []string) error {
			return app.printProjects(api.ListProjects(ctx))
		}),
	}
}

func (a *application) printProjects(projects []apitype.Project, err error) error {
	if err != nil {
		return err
	}
	return printResult(a, apitype.ProjectList{Projects: projects}, func(rows table) { addProjectRows(rows, projects) })
}

func addProjectRows(rows table, projects []apitype.Project) {
	header := []string{"PROJECT", "MODE", "STATE", "KEEPERS", "FOLLOWERS", "ACCESS"}
	columnCount := len(header)
	if !slices.ContainsFunc(projects, func(project apitype.Project) bool { return project.Private || project.Role != apitype.RoleWrite }) {
		columnCount--
	}
	rows.addRow(header[:columnCount]...)
	for _, project := range projects {
		access := string(project.Role)
		if project.Private {
			access += " (private)"
		}
		cells := []string{
			project.Name, string(project.Mode), cmp.Or(string(project.State), "-"), formatCount(project.KeeperCount), formatCount(project.FollowerCount), access,
		}
		rows.addRow(cells[:columnCount]...)
	}
}
