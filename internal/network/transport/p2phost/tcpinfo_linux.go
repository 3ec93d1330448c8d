package p2phost

import (
	"cmp"
	"time"

	"golang.org/x/sys/unix"
)

func readTCPInfo(descriptor int) TCPInfo {
	info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return TCPInfo{}
	}
	congestionWindow := int64(info.Snd_cwnd) * int64(info.Snd_mss)
	return TCPInfo{
		RoundTrip: time.Duration(info.Rtt) * time.Microsecond, MinRoundTrip: time.Duration(min(info.Min_rtt, info.Rtt)) * time.Microsecond,
		SegmentCount: int64(info.Data_segs_out), LossCount: int64(info.Total_retrans) - int64(info.Dsack_dups),
		SendWindow: min(congestionWindow, cmp.Or(int64(info.Snd_wnd), congestionWindow)), // Linux reports Snd_wnd since 5.4.
	}
}
