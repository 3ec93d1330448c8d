package cli

import (
	"context"
	"fmt"
	"html"
	"path/filepath"

	"github.com/pkg/browser"
	"github.com/spf13/cobra"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/base/atomicfile"
)

// redirectFileName is the file that forwards a browser to the sign-in link.
const redirectFileName = "web-sign-in.html"

func newWebCommand(app *application) *cobra.Command {
	var isPrintOnly bool
	command := &cobra.Command{
		Use:   "web",
		Short: "Open the peer's web page in a browser",
		Long:  "Open the peer's web page in a browser, and print the sign-in link. The link works once, within five minutes.",
		Args:  requireNoArguments,
		RunE: app.runWithClient(func(ctx context.Context, api *client.Client, _ []string) error {
			return app.openPeerPage(ctx, api, isPrintOnly)
		}),
	}
	command.Flags().BoolVar(&isPrintOnly, "no-browser", false, "only print the sign-in link")
	return command
}

func (a *application) openPeerPage(ctx context.Context, api *client.Client, isPrintOnly bool) error {
	directory, err := a.resolveDirectory()
	if err != nil {
		return err
	}
	link, err := api.CreateSignInLink(ctx)
	if err != nil {
		return err
	}
	return a.showSignInLink(link, directory, isPrintOnly)
}

func (a *application) showSignInLink(link apitype.WebLink, privateDirectory string, isPrintOnly bool) error {
	if err := printResult(a, link, func(rows table) { rows.addRow(link.URL) }); err != nil || isPrintOnly {
		return err
	}
	if err := openBrowser(link.URL, privateDirectory); err != nil {
		a.printNotice("cannot start a browser, so open the link yourself: %v", err)
	}
	return nil
}

// openBrowser passes link in a file of a private directory, because other users can read a process's arguments.
func openBrowser(link, directory string) error {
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
