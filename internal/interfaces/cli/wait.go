package cli

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
)

func newWaitCommand(app *application) *cobra.Command {
	var timeout time.Duration
	command := &cobra.Command{
		Use:   "wait [PROJECT...]",
		Short: "Wait until projects are synced; the default is all subscribed ones",
		Long: `Reconcile projects with their neighbors, and wait until this device has all of their claims and,
as a keeper, all of their content. Then scan their folders and wait until those are synced too.
"pmesh status" shows what is still missing.`,
		ValidArgsFunction: app.completeProject,
		RunE: app.runWithClient(func(ctx context.Context, api *client.Client, names []string) error {
			projects, err := api.WaitUntilSynced(ctx, apitype.WaitRequest{Projects: names, Timeout: timeout.String()})
			if err != nil {
				return err
			}
			return printResult(app, apitype.ProjectList{Projects: projects}, nil)
		}),
	}
	addDurationFlag(command, &timeout, "timeout", "exit with code 4 after this long (default: no limit)")
	return command
}
