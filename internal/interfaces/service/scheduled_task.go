package service

import (
	"encoding/hex"
	"fmt"
	"os"
	"os/user"
	"path/filepath"
	"runtime/debug"
	"strings"

	"golang.org/x/text/encoding/unicode"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
)

// A scheduled task, unlike a Windows service, runs as the user without a password or elevation. The
// repetitions restart a peer that has exited, and IgnoreNew skips them while it runs. The other settings
// replace defaults that would lower its priority and stop it on battery power or after 72 hours.
const scheduledTaskFormat = `<?xml version="1.0" encoding="UTF-16"?>
<Task version="1.3" xmlns="http://schemas.microsoft.com/windows/2004/02/mit/task">
  <RegistrationInfo><Description>pmesh peer in %[1]s</Description></RegistrationInfo>
  <Triggers>
    <RegistrationTrigger><Repetition><Interval>PT5M</Interval></Repetition></RegistrationTrigger>
    <LogonTrigger><Repetition><Interval>PT5M</Interval></Repetition><UserId>%[2]s</UserId></LogonTrigger>
  </Triggers>
  <Principals>
    <Principal id="User"><UserId>%[2]s</UserId><LogonType>InteractiveToken</LogonType><RunLevel>LeastPrivilege</RunLevel></Principal>
  </Principals>
  <Settings>
    <MultipleInstancesPolicy>IgnoreNew</MultipleInstancesPolicy>
    <DisallowStartIfOnBatteries>false</DisallowStartIfOnBatteries>
    <StopIfGoingOnBatteries>false</StopIfGoingOnBatteries>
    <ExecutionTimeLimit>PT0S</ExecutionTimeLimit>
    <Priority>4</Priority>
  </Settings>
  <Actions Context="User">
    <Exec><Command>"%[3]s"</Command><Arguments>service run %[4]x</Arguments></Exec>
  </Actions>
</Task>
`

// newScheduledTask passes the directory in hexadecimal, because the Task Scheduler expands %NAME% and
// $(Arg0) in arguments and has no escape for them.
func newScheduledTask(peer target) (*Service, error) {
	if strings.Count(peer.executable, "%") > 1 {
		return nil, errcode.Invalid.Errorf(`move %s to a path without "%%", which the Task Scheduler would expand`, peer.executable)
	}
	account, err := user.Current()
	if err != nil {
		return nil, err
	}
	text := fmt.Appendf(nil, scheduledTaskFormat, escapeXML(peer.directory), escapeXML(account.Username), escapeXML(peer.executable), peer.directory)
	definition, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().Bytes(text)
	name := peer.name + "-" + account.Uid // All users share one namespace of tasks.
	definitionPath := filepath.Join(account.HomeDir, "AppData", "Local", "pmesh-services", name+".xml")
	return &Service{
		Name:           name,
		DefinitionPath: definitionPath,
		Log:            filepath.Join(peer.directory, LogFileName),
		definition:     definition,
		parseDirectory: parseTaskDirectory,
		loadSteps:      []step{newStep("schtasks", "/Create", "/F", "/TN", name, "/XML", definitionPath)},
		stopStep:       newStep("schtasks", "/End", "/TN", name),
		unloadSteps:    []step{{command: []string{"schtasks", "/End", "/TN", name}, mayFail: true}, newStep("schtasks", "/Delete", "/F", "/TN", name)},
		probe:          []string{"schtasks", "/Query", "/TN", name},
	}, err
}

func parseTaskDirectory(task []byte) string {
	text, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewDecoder().Bytes(task)
	directory, _ := hex.DecodeString(cutBetween(text, "<Arguments>service run ", "<"))
	return string(directory)
}

// EnterScheduledTask prepares the process that a scheduled task started as "pmesh service run ARGUMENT".
// It closes the console window, and returns the peer directory and its log, which the caller closes.
func EnterScheduledTask(argument string) (directory string, log *os.File, err error) {
	decoded, err := hex.DecodeString(argument)
	if err != nil {
		return "", nil, errcode.Invalid.Errorf("argument %q is not a path in hexadecimal", argument)
	}
	directory = string(decoded)
	if log, err = os.OpenFile(filepath.Join(directory, LogFileName), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600); err != nil {
		return "", nil, err
	}
	_ = debug.SetCrashOutput(log, debug.CrashOptions{}) // The peer works without it.
	detachConsole()
	return directory, log, nil
}
