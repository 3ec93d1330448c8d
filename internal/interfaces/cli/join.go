package cli

import (
	"cmp"
	"context"
	"errors"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/permanode-mesh/pmesh/internal/base/config"
	"github.com/permanode-mesh/pmesh/internal/peer"
)

// maxInviteTextSize bounds the bytes that "join -" reads. An invite with all of its addresses has about 2 KiB.
const maxInviteTextSize = 64 << 10

type unsentChanges struct {
	UnsentPaths          []string `json:"unsent,omitempty"`
	UnsentCatalogChanges []string `json:"unsent_catalog,omitempty"`
}

func (u unsentChanges) addRows(rows table) {
	if len(u.UnsentPaths) > 0 {
		rows.addRow("The invite's issuer lacks this device's changes to these paths. After joining, the device sends them.")
	}
	for _, path := range u.UnsentPaths {
		rows.addRow("  " + path)
	}
	if len(u.UnsentCatalogChanges) > 0 {
		rows.addRow("After joining, the device sends these changes to the mesh. A revocation is permanent, and counts although its author is revoked.")
	}
	for _, description := range u.UnsentCatalogChanges {
		rows.addRow("  " + description)
	}
}

type joinResult struct {
	setupResult
	unsentChanges
}

func newJoinCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "join INVITE --name DEVICE",
		Short: "Join a mesh; the device that issued the invite must be running",
		Long: `Join a mesh. The device that issued the invite must be running.

With "-" as INVITE it is read from standard input, which keeps it out of the list of processes.

In the directory of a stopped, revoked device of that mesh, the device gets a new key and keeps its store,
folders and subscriptions. If it has unsent changes, the command only lists them, unless --yes is given.`,
		Args: cobra.MinimumNArgs(1), // The shell splits an invite that was pasted with spaces.
	}
	device := addDeviceFlags(command)
	isConfirmed := command.Flags().Bool("yes", false, "readmit a revoked device although it has unsent changes")
	command.RunE = app.runInDirectory(func(ctx context.Context, directory string, arguments []string) error {
		invite, err := app.readInvite(ctx, arguments)
		if err != nil {
			return err
		}
		joined, err := peer.Join(ctx, peer.JoinOptions{
			Directory: directory, Invite: invite, DeviceName: device.name, Config: *device.config, IsConfirmed: *isConfirmed,
		})
		unsent := unsentChanges(joined.UnsentChanges)
		if errors.Is(err, peer.ErrUnsentChanges) {
			return cmp.Or(printResult(app, unsent, unsent.addRows), errUnconfirmed)
		}
		if err == nil && joined.IsReadmitted {
			err = saveChangedFlags(command, directory, *device.config)
		}
		if err != nil {
			return err
		}
		result := joinResult{setupResult{Directory: directory, MeshID: joined.MeshID.String(), DeviceID: joined.DeviceID.String()}, unsent}
		return printResult(app, result, func(rows table) {
			unsent.addRows(rows)
			rows.addRow("Joined as a device of " + joined.MemberName + " in " + directory + ". " + startInstruction)
		})
	})
	return command
}

// readInvite returns the invite of the arguments, or for "-" that of the standard input.
func (a *application) readInvite(ctx context.Context, arguments []string) (string, error) {
	if text := strings.Join(arguments, ""); text != standardStreamPath {
		return text, nil
	}
	var data []byte
	finished := make(chan error, 1)
	go func() { // A read of a terminal cannot be canceled, and ends with the process.
		var err error
		data, err = io.ReadAll(io.LimitReader(a.Stdin, maxInviteTextSize))
		finished <- err
	}()
	select {
	case err := <-finished:
		return string(data), err
	case <-ctx.Done():
		return "", context.Cause(ctx)
	}
}

// saveChangedFlags saves the settings that the command line names, and keeps the directory's others.
func saveChangedFlags(command *cobra.Command, directory string, flagValues config.Config) error {
	return config.Update(directory, func(settings *config.Config) {
		if command.Flags().Changed("listen") {
			settings.Listen = flagValues.Listen
		}
		if command.Flags().Changed("api") {
			settings.API = flagValues.API
		}
		if command.Flags().Changed("no-mdns") {
			settings.MDNS = flagValues.MDNS
		}
	})
}
