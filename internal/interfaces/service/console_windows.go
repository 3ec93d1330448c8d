package service

import "golang.org/x/sys/windows"

// detachConsole closes the console window, of which this process is the only user. A failure leaves it open.
func detachConsole() {
	_, _, _ = windows.NewLazySystemDLL("kernel32.dll").NewProc("FreeConsole").Call()
}
