//go:build !linux

package watch

// mountTable notices no mount on this system, so the periodic scan does.
type mountTable struct{}

func openMountTable() *mountTable { return &mountTable{} }

func (*mountTable) close() {}

func (*mountTable) takeChangedNames() []string { return nil }

func getIdentity(string) identity { return identity{} }
