// Package scenario has only tests. Each plays out a failure that users of sync tools meet, on running
// peers and through their HTTP API. PMESH_TEST_FULL_SIZE=1 selects realistic sizes.
package scenario
