package cli

import (
	"context"
	"path"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
)

const completionTimeout = 2 * time.Second

// completeArguments completes the argument at index i with completers[i].
func completeArguments(completers ...cobra.CompletionFunc) cobra.CompletionFunc {
	return func(command *cobra.Command, arguments []string, prefix string) ([]string, cobra.ShellCompDirective) {
		if len(arguments) >= len(completers) {
			return nil, cobra.ShellCompDirectiveNoFileComp
		}
		return completers[len(arguments)](command, arguments, prefix)
	}
}

func completeLocalPath(*cobra.Command, []string, string) ([]string, cobra.ShellCompDirective) {
	return nil, cobra.ShellCompDirectiveDefault
}

func (a *application) completeProject(command *cobra.Command, _ []string, prefix string) ([]string, cobra.ShellCompDirective) {
	return a.completeFromPeer(command, prefix, func(ctx context.Context, api *client.Client, offer func(string)) error {
		projects, err := api.ListProjects(ctx)
		for _, project := range projects {
			offer(project.Name)
		}
		return err
	})
}

func (a *application) completeRemotePath(command *cobra.Command, arguments []string, prefix string) ([]string, cobra.ShellCompDirective) {
	directory, namePrefix := path.Split(prefix)
	if directory == "" {
		names, directive := a.completeProject(command, arguments, prefix)
		for index := range names {
			names[index] += "/"
		}
		return names, directive | cobra.ShellCompDirectiveNoSpace
	}
	return a.completeFromPeer(command, prefix, func(ctx context.Context, api *client.Client, offer func(string)) error {
		// From a dot on, the name of a conflict copy can differ from that of its file.
		stem, _, _ := strings.Cut(namePrefix, ".")
		for entry, err := range api.ListEntries(ctx, directory, client.ListOptions{Prefix: stem}) {
			if err != nil {
				return err
			}
			if entry.Type == apitype.TypeDirectory {
				entry.Name += "/"
			}
			offer(directory + entry.Name)
		}
		return nil
	})
}

// completeFromPeer returns the offered candidates that start with prefix and are safe to show on a terminal.
func (a *application) completeFromPeer(command *cobra.Command, prefix string,
	listCandidates func(ctx context.Context, api *client.Client, offer func(string)) error,
) (candidates []string, directive cobra.ShellCompDirective) {
	api, err := a.openClient()
	if err != nil {
		return nil, cobra.ShellCompDirectiveError
	}
	defer api.Close()
	ctx, cancel := context.WithTimeout(command.Context(), completionTimeout)
	defer cancel()
	err = listCandidates(ctx, api, func(candidate string) {
		if !strings.HasPrefix(candidate, prefix) || escapeText(candidate) != candidate {
			return
		}
		candidates = append(candidates, candidate)
		if strings.HasSuffix(candidate, "/") {
			directive |= cobra.ShellCompDirectiveNoSpace
		}
	})
	if err != nil {
		return nil, cobra.ShellCompDirectiveError
	}
	return candidates, directive | cobra.ShellCompDirectiveNoFileComp
}

func completeDirectory(*cobra.Command, []string, string) ([]cobra.Completion, cobra.ShellCompDirective) {
	return nil, cobra.ShellCompDirectiveFilterDirs
}
