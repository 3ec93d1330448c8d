package apitype

// Path says how a link reaches a neighbor.
type Path string

// The paths, best first.
const (
	PathLAN     Path = "lan"
	PathDirect  Path = "direct"
	PathRelayed Path = "relayed"
)

// PeerList is the response of GET /v1/peers.
type PeerList struct {
	Links []Link `json:"links"`
	// Unreachable are the neighbors that this device tries to link to without success.
	Unreachable []UnreachablePeer `json:"unreachable"`
	// Addresses and Relays (device names) are what this device publishes about itself.
	Addresses []string `json:"addresses"`
	Relays    []string `json:"relays"`
	// ClonedDevices are the ids, possibly this device's, that two running peers share.
	ClonedDevices []string `json:"cloned_devices"`
	// Warnings describe a pause, clones, wrong clocks and a missing permission for the LAN.
	Warnings []string `json:"warnings"`
}

// Link is an open link to a neighbor.
type Link struct {
	DeviceID string `json:"device_id"`
	Name     string `json:"name"`
	Path     Path   `json:"path"`
	// Address is the neighbor's IP:PORT. A relayed link has the name of its Relay instead.
	Address     string  `json:"address,omitempty"`
	Relay       string  `json:"relay,omitempty"`
	RoundTripMS float64 `json:"round_trip_ms"`
	// ClockOffsetMS is how far the neighbor's clock is ahead of this device's.
	ClockOffsetMS int64 `json:"clock_offset_ms"`
	SentBytes     int64 `json:"sent_bytes"`
	ReceivedBytes int64 `json:"received_bytes"`
	// SendRate and ReceiveRate are in bytes per second.
	SendRate    int64 `json:"send_rate"`
	ReceiveRate int64 `json:"receive_rate"`
}

// UnreachablePeer is a neighbor without a link.
type UnreachablePeer struct {
	DeviceID string `json:"device_id"`
	Name     string `json:"name"`
	Reason   string `json:"reason"`
}

// ConnectRequest is the request of POST /v1/connect, whose response is a Link.
type ConnectRequest struct {
	// Address is HOST:PORT, with a host name or an IP.
	Address string `json:"address"`
}

// NetworkSettings is the response of GET and PATCH /v1/network.
type NetworkSettings struct {
	// UploadLimit and DownloadLimit are in bytes per second. 0 means no limit.
	UploadLimit   int64 `json:"upload_limit"`
	DownloadLimit int64 `json:"download_limit"`
	Paused        bool  `json:"paused"`
}

// NetworkUpdate is the request of PATCH /v1/network. A nil field stays unchanged.
type NetworkUpdate struct {
	UploadLimit   *int64 `json:"upload_limit,omitempty"`
	DownloadLimit *int64 `json:"download_limit,omitempty"`
	Paused        *bool  `json:"paused,omitempty"`
}
