package p2phost

import (
	"time"

	"golang.org/x/sys/unix"
)

func readTCPInfo(descriptor int) TCPInfo {
	info, err := unix.GetsockoptTCPConnectionInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_CONNECTION_INFO)
	if err != nil {
		return TCPInfo{}
	}
	return TCPInfo{
		RoundTrip: time.Duration(info.Srtt) * time.Millisecond, LossCount: int64(info.Txretransmitpackets), CongestionWindow: int64(info.Snd_cwnd),
	}
}
