package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/permanode-mesh/pmesh/internal/base/config"
	"github.com/permanode-mesh/pmesh/internal/peer"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

const startInstruction = `Start the peer with "pmesh service install" or "pmesh serve".`

// deviceFlags are the flags that init and join share.
type deviceFlags struct {
	name   string
	config *config.Config
}

func addDeviceFlags(command *cobra.Command) *deviceFlags {
	device := &deviceFlags{config: addNetworkFlags(command)}
	command.Flags().StringVar(&device.name, "name", "", "the `name` of this device (required)")
	applyNetworkFlags := command.PreRunE
	command.PreRunE = func(command *cobra.Command, arguments []string) error {
		if device.name == "" {
			return newUsageError("--name is required")
		}
		return applyNetworkFlags(command, arguments)
	}
	return device
}

// addNetworkFlags returns the settings of a new device, which are final once command runs.
func addNetworkFlags(command *cobra.Command) *config.Config {
	settings, flags := config.NewDefault(), command.Flags()
	flags.StringVar(&settings.Listen, "listen", settings.Listen, "the `HOST:PORT` for other devices")
	flags.StringVar(&settings.API, "api", settings.API, "the `HOST:PORT` of the HTTP API")
	disableMDNS := flags.Bool("no-mdns", false, "do not discover devices on the LAN")
	command.PreRunE = func(*cobra.Command, []string) error {
		settings.MDNS = !*disableMDNS
		if err := settings.Validate(); err != nil {
			return newUsageError("--%w", err)
		}
		return nil
	}
	return &settings
}

type setupResult struct {
	Directory       string `json:"directory"`
	MeshID          string `json:"mesh_id"`
	DeviceID        string `json:"device_id"`
	RecoveryKeyPath string `json:"recovery_key_path,omitempty"`
}

func newInitCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "init --name DEVICE",
		Short: "Create a new mesh with this device as its first administrator",
		Args:  requireNoArguments,
	}
	device := addDeviceFlags(command)
	memberName := command.Flags().String("member", "", "the `name` of the member who owns this device (default: the device's name)")
	chunkSize := int64(tree.DefaultMeanChunkSize)
	addSizeFlag(command, &chunkSize, "chunk-size", "the mesh's mean chunk size, from 64B to 4MiB; it cannot be changed (default 2MiB)")
	command.RunE = app.runInDirectory(func(_ context.Context, directory string, _ []string) error {
		if chunkSize < tree.MinMeanChunkSize || chunkSize > tree.MaxMeanChunkSize {
			return newUsageError("--chunk-size is %d bytes, outside the range from 64B to 4MiB", chunkSize)
		}
		created, err := peer.Init(peer.InitOptions{
			Directory: directory, DeviceName: device.name, MemberName: *memberName, ChunkSize: int(chunkSize), Config: *device.config,
		})
		if err != nil {
			return err
		}
		result := setupResult{Directory: directory, MeshID: created.MeshID.String(), DeviceID: created.DeviceID.String(), RecoveryKeyPath: created.RecoveryKeyPath}
		return printResult(app, result, func(rows table) {
			rows.addRow("Created a mesh in " + directory + ". " + startInstruction)
			rows.addRow("Move " + created.RecoveryKeyPath + " to offline storage: it recovers the mesh if an administrator's device is stolen.")
		})
	})
	return command
}
