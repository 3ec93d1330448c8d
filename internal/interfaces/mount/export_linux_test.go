package mount

var (
	ServeNFS       = serveNFS
	DetachMount    = detachMount
	GetProgramName = getProgramName
	NewPeer        = Options.newPeer
)
