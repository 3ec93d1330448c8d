package p2phost

import (
	"time"

	"golang.org/x/sys/unix"
)

func readTCPInfo(descriptor int) TCPInfo {
	info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return TCPInfo{}
	}
	return TCPInfo{
		RoundTrip: time.Duration(info.Rtt) * time.Microsecond, LossCount: int64(info.Total_retrans) - int64(info.Dsack_dups),
		CongestionWindow: int64(info.Snd_cwnd) * int64(info.Snd_mss),
	}
}
