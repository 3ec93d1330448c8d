package launcher

// MachineUsage holds the counters of a whole machine. The CPU times are sums over its cores.
type MachineUsage struct {
	BusySeconds float64 `json:"busy_s"`
	IdleSeconds float64 `json:"idle_s"`
	// StealSeconds is the time that a hypervisor gave to others.
	StealSeconds float64 `json:"steal_s"`
	// DiskSeconds is the time in which the busiest disk had requests.
	DiskSeconds float64 `json:"disk_s"`
}

// ProcessUsage is the resource consumption of one process. It is measured only on Linux.
type ProcessUsage struct {
	CPUSeconds  float64
	MaxRSSBytes int64
	PSSBytes    int64
}
