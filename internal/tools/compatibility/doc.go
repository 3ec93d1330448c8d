// Package compatibility has only tests. They read peer directories that earlier releases wrote, so
// that every later release must read them too. The directories' keys belong to no real mesh.
//
// Never regenerate the fixture of a released format. Add one for a new format with
//
//	go test ./internal/tools/compatibility -create testdata/format2
//
// testdata/mesh1 has three devices of format 1, for the upgrade of a whole mesh. With the binary of an earlier
// release, these commands write such a fixture and run the upgrade on a larger mesh:
//
//	PMESH_OLD_BINARY=/path/pmesh PMESH_CREATE_MESH=/path/mesh go test ./internal/tools/compatibility -run CreateMesh
//	PMESH_OLD_BINARY=/path/pmesh go test ./internal/tools/compatibility -run OldBinary
package compatibility
