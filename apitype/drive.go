package apitype

// DriveProtocol is the value of the header Upgrade with which a writable mount takes over a connection at POST /v1/drive.
const DriveProtocol = "pmesh-drive"
