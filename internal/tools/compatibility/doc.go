// Package compatibility has only tests. They read peer directories that earlier releases wrote, so
// that every later release must read them too. The directories' keys belong to no real mesh.
//
// testdata/meshN has three devices of format N, and testdata/format1 a single one. Never regenerate the fixture of
// a released format. With the binary of a release, these commands write its fixture and run the upgrade on a larger mesh:
//
//	PMESH_OLD_BINARY=/path/pmesh PMESH_CREATE_MESH=/path/mesh go test ./internal/tools/compatibility -run CreateMesh
//	PMESH_OLD_BINARY=/path/pmesh go test ./internal/tools/compatibility -run OldBinary
package compatibility
