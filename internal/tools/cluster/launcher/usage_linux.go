package launcher

import (
	"errors"
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"
	"golang.org/x/sys/unix"

	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
)

// ReadProcessUsage measures a running process. The PSS is optional because it needs a walk of the page tables.
func ReadProcessUsage(processID int, includesPSS bool) (ProcessUsage, error) {
	process, err := procfs.NewProc(processID)
	if err != nil {
		return ProcessUsage{}, err
	}
	// This is the clock id of clock_getcpuclockid(3). The 10 ms ticks in /proc are too coarse for an idle peer.
	var cpuTime unix.Timespec
	clockErr := unix.ClockGettime(int32(^processID<<3|2), &cpuTime)
	status, statusErr := process.NewStatus()
	var rollup procfs.ProcSMapsRollup
	if includesPSS {
		rollup, err = process.ProcSMapsRollup()
	}
	usage := ProcessUsage{CPUSeconds: time.Duration(cpuTime.Nano()).Seconds(), MaxRSSBytes: int64(status.VmHWM), PSSBytes: int64(rollup.Pss)}
	return usage, errors.Join(clockErr, statusErr, err)
}

// ReadProcessTraffic returns the bytes of all read and write calls of a running process.
func ReadProcessTraffic(processID int) (readBytes, writtenBytes uint64, err error) {
	process, err := procfs.NewProc(processID)
	if err != nil {
		return 0, 0, err
	}
	traffic, err := process.IO()
	return traffic.RChar, traffic.WChar, err
}

// ReadMachineUsage returns the counters since the machine's start.
func ReadMachineUsage() (history.MachineUsage, error) {
	processes, processErr := procfs.NewDefaultFS()
	devices, deviceErr := blockdevice.NewDefaultFS()
	if err := errors.Join(processErr, deviceErr); err != nil {
		return history.MachineUsage{}, err
	}
	stat, statErr := processes.Stat()
	cpu := stat.CPUTotal
	usage := history.MachineUsage{
		BusySeconds: cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ, IdleSeconds: cpu.Idle + cpu.Iowait, StealSeconds: cpu.Steal,
	}
	disks, diskErr := devices.ProcDiskstats()
	for _, disk := range disks {
		usage.DiskSeconds = max(usage.DiskSeconds, float64(disk.IOsTotalTicks)/1000)
	}
	return usage, errors.Join(statErr, diskErr)
}
