//go:build unix

package platform

import (
	"errors"
	"os/exec"
	"runtime"
)

// PreventSleep keeps the computer from sleeping while idle, until release is called or this process ends.
// It does nothing on a system without a power manager.
func PreventSleep(reason string) (release func()) {
	// Both programs hold their assertion while cat runs, which is until its input is closed.
	command := exec.Command("systemd-inhibit", "--what=idle:sleep", "--who=pmesh", "--why="+reason, "cat")
	if runtime.GOOS == "darwin" {
		command = exec.Command("/usr/bin/caffeinate", "-i", "/bin/cat")
	}
	input, err := command.StdinPipe()
	if errors.Join(err, command.Start()) != nil {
		return func() {}
	}
	return func() { _, _ = input.Close(), command.Wait() }
}
