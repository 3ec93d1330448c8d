package launcher

// ProcessUsage is the resource consumption of one process. It is measured only on Linux.
type ProcessUsage struct {
	CPUSeconds  float64
	MaxRSSBytes int64
	PSSBytes    int64
}
