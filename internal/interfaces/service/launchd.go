package service

import (
	"fmt"
	"html"
	"os"
	"path/filepath"
	"strconv"
)

// Any ProcessType but Interactive lets launchd throttle the peer's CPU and I/O.
const launchdAgentFormat = `<?xml version="1.0" encoding="UTF-8"?>
<!DOCTYPE plist PUBLIC "-//Apple//DTD PLIST 1.0//EN" "http://www.apple.com/DTDs/PropertyList-1.0.dtd">
<plist version="1.0">
<dict>
  <key>Label</key><string>%s</string>
  <key>ProgramArguments</key>
  <array><string>%s</string><string>serve</string><string>--dir</string><string>%s</string></array>
  <key>RunAtLoad</key><true/>
  <key>KeepAlive</key><dict><key>SuccessfulExit</key><false/></dict>
  <key>ProcessType</key><string>Interactive</string>
  <key>StandardErrorPath</key><string>%s</string>
</dict>
</plist>
`

func newLaunchdService(peer target) (*Service, error) {
	home, err := os.UserHomeDir()
	if err != nil {
		return nil, err
	}
	label := "local." + peer.name
	domain := "gui/" + strconv.Itoa(os.Getuid())
	agent := domain + "/" + label
	definitionPath := filepath.Join(home, "Library", "LaunchAgents", label+".plist")
	logPath := filepath.Join(peer.directory, LogFileName)
	return &Service{
		Name:           label,
		DefinitionPath: definitionPath,
		Log:            logPath,
		definition:     fmt.Appendf(nil, launchdAgentFormat, label, escapeXML(peer.executable), escapeXML(peer.directory), escapeXML(logPath)),
		parseDirectory: parseLaunchdDirectory,
		loadSteps:      []step{newStep("launchctl", "enable", agent), newStep("launchctl", "bootstrap", domain, definitionPath)},
		stopStep:       newStep("launchctl", "bootout", agent),
		unloadSteps:    []step{{command: []string{"launchctl", "bootout", agent}, mayFail: true}},
		probe:          []string{"launchctl", "print", agent},
	}, nil
}

func parseLaunchdDirectory(agent []byte) string {
	return html.UnescapeString(cutBetween(agent, "<string>--dir</string><string>", "<"))
}
