//go:build !linux && !darwin

package p2phost

func readTCPInfo(int) TCPInfo { return TCPInfo{} }
