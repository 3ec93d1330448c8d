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
	roundTrip := time.Duration(info.Srtt) * time.Millisecond
	return TCPInfo{
		RoundTrip: roundTrip, MinRoundTrip: roundTrip,
		SegmentCount: int64(info.Txpackets), LossCount: int64(info.Txretransmitpackets), SendWindow: int64(min(info.Snd_cwnd, info.Snd_wnd)),
	}
}
