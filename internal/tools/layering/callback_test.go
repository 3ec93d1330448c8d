package layering

import (
	"go/ast"
	"maps"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func isCallable(expression ast.Expr) bool {
	switch expression.(type) {
	case *ast.FuncType, *ast.InterfaceType:
		return true
	}
	return false
}

// listCallbackSetters returns COMPONENT.METHOD for each method Set* without a result that takes a function or an interface.
// It omits subpackages, which belong to one row of the package table.
func listCallbackSetters(t *testing.T) (names []string) {
	callableTypes, setters := map[string]bool{}, map[*ast.FuncDecl]string{}
	visitProductFiles(t, func(filePath string, file *ast.File) {
		component := getComponent(filePath)
		if path.Dir(filePath) != component {
			return
		}
		ast.Inspect(file, func(node ast.Node) bool {
			switch declaration := node.(type) {
			case *ast.TypeSpec:
				callableTypes[component+"."+declaration.Name.Name] = isCallable(declaration.Type)
			case *ast.FuncDecl:
				if declaration.Recv != nil && declaration.Type.Results == nil && strings.HasPrefix(declaration.Name.Name, "Set") {
					setters[declaration] = component
				}
			}
			return true
		})
	})
	for setter, component := range setters {
		isCallback := func(parameter *ast.Field) bool {
			name, isNamed := parameter.Type.(*ast.Ident)
			return isCallable(parameter.Type) || isNamed && callableTypes[component+"."+name.Name]
		}
		if slices.ContainsFunc(setter.Type.Params.List, isCallback) {
			names = append(names, component+"."+setter.Name.Name)
		}
	}
	slices.Sort(names)
	return names
}

// A callback that is set after construction is a call up the package table, which imports do not show.
// Pass a new dependency to the constructor instead.
func TestNoFurtherCallbackIsSetAfterConstruction(t *testing.T) {
	purposes := map[string]string{
		"completeness.SetDamageHandler":         "scrub records damage",
		"completeness.SetMissingHandler":        "replication scans a project again",
		"completeness.SetNewMissingTreeHandler": "replication fetches new content",
		"completeness.SetWrittenTreeHandler":    "purge erases a version that has returned",
		"content.SetObserver":                   "completeness guards a removal against writers",
		"copies.SetLocator":                     "pool names the hosts of a version",
		"namespace.SetMerger":                   "merger merges for a command",
		"purge.SetFolders":                      "folder erases its copies",
		"replica.SetPushHandler":                "replication sends local claims",
		"replication.SetHolderFinder":           "pool looks for holders",
		"retention.SetOverlay":                  "drive names the bases of unpublished files",
		"retention.SetReleaseTest":              "pool names the copies that it is releasing",
		"retention.SetSources":                  "replication fetches pinned files",
		"store.SetDamageHandler":                "completeness clears its marks",
		"store.SetRestoreHandler":               "completeness rechecks after a disk has returned",
		"transport.SetReachabilityHandler":      "replication dials a device that has returned",
	}
	testutil.RequireEqual(t, slices.Sorted(maps.Keys(purposes)), listCallbackSetters(t))
}
