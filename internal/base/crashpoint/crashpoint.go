//go:build !faults

package crashpoint

// Reach marks a point at which a crash leaves another state on the disk than at the previous one.
func Reach() {}
