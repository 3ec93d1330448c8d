//go:build cgo

package main

// With cgo, Pebble allocates its block cache with malloc. glibc would spread that over up to eight arenas for each core,
// each of which keeps its own free memory. The limit must be set before the Go runtime starts its threads.
// See journal/data-path.md.

/*
#include <malloc.h>

__attribute__((constructor)) static void limitArenaCount(void) {
#ifdef M_ARENA_MAX
	mallopt(M_ARENA_MAX, 1);
#endif
}
*/
import "C"
