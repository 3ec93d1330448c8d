package cli

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/peer"
)

type recoverOptions struct {
	request     apitype.RecoverRequest
	keyPath     string
	since       time.Time
	isConfirmed bool
}

func newRecoverCommand(app *application) *cobra.Command {
	var options recoverOptions
	command := &cobra.Command{
		Use:   "recover [DEVICE --since TIME]",
		Short: "Use the recovery key after an administrator's device was stolen or lost",
		Long: `Use the recovery key after an administrator's device was stolen or lost.

This device becomes an administrator. DEVICE, if given, is revoked, and its admissions and revocations
from TIME on are voided, future ones included. That cannot be undone, so without --yes the command only
prints the result. Check it: a thief can backdate claims.`,
		Example: `  pmesh recover ann-laptop --since yesterday --key /media/usb/recovery.key`,
		Args:    cobra.MatchAll(cobra.MaximumNArgs(1), requireUTF8),
		RunE: app.runWithClient(func(ctx context.Context, api *client.Client, arguments []string) error {
			if (len(arguments) == 0) != options.since.IsZero() {
				return newUsageError("give both DEVICE and --since, the time of the theft, or neither")
			}
			if len(arguments) > 0 {
				options.request.Device, options.request.Since, options.request.DryRun = arguments[0], encodeTime(options.since), !options.isConfirmed
			}
			return runRecover(ctx, app, api, options)
		}),
	}
	flags := command.Flags()
	flags.StringVar(&options.keyPath, "key", "", "the `file` with the recovery key (default: recovery.key in the peer's directory)")
	addTimeFlag(command, &options.since, "since", "the time of the theft")
	flags.StringArrayVar(&options.request.Trust, "trust", nil, "keep this `device` a member whatever the dates; repeatable")
	flags.StringArrayVar(&options.request.Distrust, "distrust", nil, "void the admission of this `device` whatever its date; repeatable")
	flags.BoolVar(&options.request.VoidAllRevocations, "void-all-revocations", false, "void the revocations by DEVICE whatever their dates")
	flags.BoolVar(&options.isConfirmed, "yes", false, "publish the recovery statement")
	return command
}

func runRecover(ctx context.Context, app *application, api *client.Client, options recoverOptions) (err error) {
	if options.keyPath, err = resolveLocalPath(options.keyPath); err != nil {
		return err
	}
	if options.request.Key, err = readRecoveryKey(app, options.keyPath); err != nil {
		return err
	}
	change, err := api.RecoverMesh(ctx, options.request)
	if err != nil {
		return err
	}
	if options.request.Device == "" {
		return printResult(app, change, func(rows table) { rows.addRow("This device is now an administrator.") })
	}
	if err := app.printMembershipChange(change); err != nil || options.isConfirmed {
		return err
	}
	return errUnconfirmed
}

func readRecoveryKey(app *application, path string) (string, error) {
	directory, err := app.resolveDirectory()
	if err != nil {
		return "", err
	}
	key, err := peer.ReadKey(cmp.Or(path, filepath.Join(directory, peer.RecoveryKeyFileName)))
	if path == "" && errors.Is(err, fs.ErrNotExist) {
		return "", newUsageError(`--key is required: it names the file %s that "pmesh init" created`, peer.RecoveryKeyFileName)
	} else if err != nil {
		return "", err
	}
	return hex.EncodeToString(key.Seed()), nil
}
