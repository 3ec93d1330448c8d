package cli

import (
	"context"
	"fmt"
	"html"
	"path/filepath"

	"github.com/pkg/browser"
	"github.com/spf13/cobra"

	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/base/atomicfile"
)

// redirectFileName is the file in the peer's directory that forwards a browser to the sign-in link.
const redirectFileName = "web-sign-in.html"

func newWebCommand(app *application) *cobra.Command {
	var isPrintOnly bool
	command := &cobra.Command{
		Use:   "web",
		Short: "Open the peer's web page in a browser",
		Long:  "Open the peer's web page in a browser, and print the sign-in link. The link works once, within five minutes.",
		Args:  requireNoArguments,
		RunE: app.runWithClient(func(ctx context.Context, api *client.Client, _ []string) error {
			link, err := api.CreateSignInLink(ctx)
			if err != nil {
				return err
			}
			if err := printResult(app, link, func(rows table) { rows.addRow(link.URL) }); err != nil || isPrintOnly {
				return err
			}
			if err := app.openBrowser(link.URL); err != nil {
				app.printNotice("cannot start a browser, so open the link yourself: %v", err)
			}
			return nil
		}),
	}
	command.Flags().BoolVar(&isPrintOnly, "no-browser", false, "only print the sign-in link")
	return command
}

// openBrowser passes link in a private file, because other users can read a process's arguments.
func (a *application) openBrowser(link string) error {
	directory, err := a.resolveDirectory()
	if err != nil {
		return err
	}
	path, err := filepath.Abs(filepath.Join(directory, redirectFileName))
	if err != nil {
		return err
	}
	document := fmt.Appendf(nil, `<!doctype html><title>pmesh</title><meta http-equiv="refresh" content="0;url=%s">`, html.EscapeString(link))
	if err := atomicfile.Write(path, document); err != nil {
		return err
	}
	// Each system's opener accepts a path. browser.OpenFile would build a URL without escaping "#" or "%".
	return browser.OpenURL(path)
}
