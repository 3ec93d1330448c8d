package watch

import (
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/windows"
)

// Windows refuses to eject a drive while a handle on it is open. It first asks the programs that have
// registered their handles, and waits until each has answered.

// The values of CM_NOTIFY_FILTER_TYPE and CM_NOTIFY_ACTION.
const (
	filterTypeDeviceHandle = 1

	actionQueryRemove = 2
	actionCustomEvent = 6
)

var (
	configurationManager   = windows.NewLazySystemDLL("cfgmgr32.dll")
	registerNotification   = configurationManager.NewProc("CM_Register_Notification")
	unregisterNotification = configurationManager.NewProc("CM_Unregister_Notification")
	// volumeLockEvent is GUID_IO_VOLUME_LOCK, which precedes the ejection of a card from its reader.
	volumeLockEvent = windows.GUID{Data1: 0x50708874, Data2: 0xc9af, Data3: 0x11d1, Data4: [8]byte{0x8f, 0xef, 0x00, 0xa0, 0xc9, 0xa0, 0x6d, 0x32}}

	// A process can create only a limited number of callbacks, so one serves all registrations, which it finds by their ids.
	getEjectCallback   = sync.OnceValue(func() uintptr { return windows.NewCallback(handleDeviceEvent) })
	ejectHandlers      sync.Map
	lastRegistrationID atomic.Uintptr
)

// notifyFilter is CM_NOTIFY_FILTER, whose union has 400 bytes.
type notifyFilter struct {
	size, flags, filterType, _ uint32
	target                     windows.Handle
	_                          [400 - unsafe.Sizeof(windows.Handle(0))]byte
}

// notifyEvent is the start of CM_NOTIFY_EVENT_DATA for a device handle.
type notifyEvent struct {
	_, _ uint32
	guid windows.GUID
}

func handleDeviceEvent(_, registrationID, action uintptr, event *notifyEvent, _ uintptr) uintptr {
	isEjecting := uint32(action) == actionQueryRemove || (uint32(action) == actionCustomEvent && event.guid == volumeLockEvent)
	if release, isRegistered := ejectHandlers.Load(registrationID); isRegistered && isEjecting {
		release.(func())()
	}
	return uintptr(windows.ERROR_SUCCESS)
}

// registerEjectHandler makes Windows call release, which must close handle before it returns, when the
// drive is about to be ejected. unregister waits for a running call of release.
func registerEjectHandler(handle windows.Handle, release func()) (unregister func()) {
	id := lastRegistrationID.Add(1)
	ejectHandlers.Store(id, release)
	filter := notifyFilter{size: uint32(unsafe.Sizeof(notifyFilter{})), filterType: filterTypeDeviceHandle, target: handle}
	var registration uintptr
	// The call fails for a drive that cannot be ejected, such as a network share.
	if registerNotification.Find() == nil {
		_, _, _ = registerNotification.Call(uintptr(unsafe.Pointer(&filter)), id, getEjectCallback(), uintptr(unsafe.Pointer(&registration)))
	}
	return func() {
		if registration != 0 {
			_, _, _ = unregisterNotification.Call(registration)
		}
		ejectHandlers.Delete(id)
	}
}
