// Package crashpoint lets a test kill the process between two durable changes. It does nothing unless the
// binary has the build tag "faults" and PMESH_CRASH_POINT is the number of the call of Reach that must kill it.
package crashpoint
