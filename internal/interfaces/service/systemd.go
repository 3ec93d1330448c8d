package service

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

// The start limit is off so that a peer on a removable drive starts once the drive is attached.
// Restart=on-failure counts SIGHUP as a clean exit.
const systemdUnitFormat = `[Unit]
Description=pmesh peer
StartLimitIntervalSec=0

[Service]
ExecStart=%s
Restart=on-failure
RestartForceExitStatus=SIGHUP
RestartSec=5

[Install]
WantedBy=default.target
`

func newSystemdService(peer target) (*Service, error) {
	configDirectory, err := os.UserConfigDir()
	if err != nil {
		return nil, err
	}
	unit := peer.name + ".service"
	return &Service{
		Name:           unit,
		DefinitionPath: filepath.Join(configDirectory, "systemd", "user", unit),
		Log:            "journalctl --user-unit " + unit,
		definition:     FormatSystemdUnit(peer.executable, "serve", "--dir", peer.directory),
		parseDirectory: parseSystemdDirectory,
		loadSteps:      []step{newStep("systemctl", "--user", "daemon-reload"), newStep("systemctl", "--user", "enable", "--now", unit)},
		stopStep:       newStep("systemctl", "--user", "stop", unit),
		unloadSteps:    []step{newStep("systemctl", "--user", "disable", "--now", unit)},
	}, nil
}

// FormatSystemdUnit returns a user unit that runs command. Each word reaches the program unchanged.
func FormatSystemdUnit(command ...string) []byte {
	// In the first word, systemd refuses quotes and backslashes and does not unescape "$$".
	if strings.ContainsAny(command[0], `"'\$`) {
		command = append([]string{"/bin/sh", "-c", `exec "$0" "$@"`}, command...)
	}
	escaper := strings.NewReplacer(`\`, `\\`, `"`, `\"`, `%`, `%%`, `$`, `$$`)
	words := make([]string, len(command))
	for index, word := range command {
		words[index] = `"` + escaper.Replace(word) + `"`
	}
	return fmt.Appendf(nil, systemdUnitFormat, strings.Join(words, " "))
}

func parseSystemdDirectory(unit []byte) string {
	return strings.NewReplacer(`\\`, `\`, `\"`, `"`, `%%`, `%`, `$$`, `$`).Replace(cutBetween(unit, `"--dir" "`, "\"\n"))
}
