// Package simulation has no code but its tests, which run several folders' engines on simulated disks
// through seeded histories of user operations and faults.
//
// PMESH_SIMULATION_SEEDS=FIRST-LAST selects other histories than the fixed ones. A failing history is
// shrunk, and printed with what each engine did.
package simulation
