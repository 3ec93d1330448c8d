package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/permanode-mesh/pmesh/client"
)

func newBlobGetCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:   "get REF",
		Short: "Write the verified bytes of a chunk, tree node, claim or permanode to stdout",
		Args:  cobra.ExactArgs(1),
		RunE: app.runWithClient(func(ctx context.Context, api *client.Client, arguments []string) error {
			data, err := api.GetBlob(ctx, arguments[0])
			if err == nil {
				_, err = app.Stdout.Write(data)
			}
			return err
		}),
	}
}
