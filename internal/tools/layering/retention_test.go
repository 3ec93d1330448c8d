package layering

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// visitProductFiles visits the syntax of each file below internal that the program pmesh can contain.
func visitProductFiles(t *testing.T, visit func(filePath string, file *ast.File)) {
	testutil.RequireNoError(t, fs.WalkDir(os.DirFS(moduleRoot), "internal", func(filePath string, _ fs.DirEntry, err error) error {
		if err != nil || path.Ext(filePath) != ".go" || strings.HasSuffix(filePath, "_test.go") || isTestSupport(path.Dir(filePath)) || getComponent(filePath) == "cluster" {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), path.Join(moduleRoot, filePath), nil, parser.SkipObjectResolution)
		if err == nil {
			visit(layerPattern.ReplaceAllString(filePath, ""), file)
		}
		return err
	}))
}

func isSelectorOf(expression ast.Expr, names ...string) bool {
	selector, isSelector := expression.(*ast.SelectorExpr)
	return isSelector && slices.Contains(names, selector.Sel.Name)
}

// listModeTests returns the functions of a file that compare a value with the mode keep or follow.
func listModeTests(file *ast.File) (functionNames []string) {
	isMode := func(expression ast.Expr) bool { return isSelectorOf(expression, "ModeKeep", "ModeFollow") }
	for _, declaration := range file.Decls {
		function, isFunction := declaration.(*ast.FuncDecl)
		if !isFunction {
			continue
		}
		ast.Inspect(function, func(node ast.Node) bool {
			comparison, isBinary := node.(*ast.BinaryExpr)
			clause, isClause := node.(*ast.CaseClause)
			if (isBinary && (isMode(comparison.X) || isMode(comparison.Y))) || (isClause && slices.ContainsFunc(clause.List, isMode)) {
				functionNames = append(functionNames, function.Name.Name)
			}
			return true
		})
	}
	return slices.Compact(functionNames)
}

func TestOnlyRetentionDecidesFromTheSubscriptionMode(t *testing.T) {
	// These files tell keepers from followers for another purpose than choosing what this device fetches or frees.
	purposes := map[string]string{
		"api/projects.go":               "counts subscribers, and validates requests",
		"api/verify.go":                 "selects the projects to compare",
		"catchup/subscriptions.go":      "validates a stored mode",
		"cli/get.go":                    "selects how long a command waits",
		"copies/summary.go":             "counts keepers",
		"copies/replica_query.go":       "orders the devices to ask",
		"peer/subscription_state.go":    "remembers subscriptions across a wipe",
		"replication/groups.go":         "selects neighbors",
		"replication/holder_search.go":  "orders the devices to ask",
		"replication/spare_channels.go": "selects the neighbors to which claims are forwarded",
		"replication/topology.go":       "selects neighbors",
	}
	testCount := 0
	visitProductFiles(t, func(filePath string, file *ast.File) {
		functionNames := listModeTests(file)
		if testCount += len(functionNames); len(functionNames) > 0 && getComponent(filePath) != "retention" && purposes[filePath] == "" {
			t.Errorf("%s tests the subscription mode in %v; ask package retention instead", filePath, functionNames)
		}
	})
	testutil.RequireEqual(t, true, testCount > len(purposes))
}

func TestOnlyRetentionRemovesBlobsOrRecordsDecisions(t *testing.T) {
	// Decision records and their tables are not exported, so no other package can read them.
	allowedComponents := map[string][]string{
		"DropBlobs":          {"completeness"},
		"RemoveUnreferenced": {"completeness", "retention"},
		"RemoveClaims":       {"retention"},
		"ReleaseVersions":    {"retention"},
		"KindDecision":       {"replica", "retention", "scrub"},
	}
	isUsed := map[string]bool{}
	visitProductFiles(t, func(filePath string, file *ast.File) {
		ast.Inspect(file, func(node ast.Node) bool {
			if selector, isSelector := node.(*ast.SelectorExpr); isSelector && allowedComponents[selector.Sel.Name] != nil {
				if isUsed[selector.Sel.Name] = true; !slices.Contains(allowedComponents[selector.Sel.Name], getComponent(filePath)) {
					t.Errorf("%s uses %s, which is reserved for %v", filePath, selector.Sel.Name, allowedComponents[selector.Sel.Name])
				}
			}
			return true
		})
	})
	testutil.RequireEqual(t, len(allowedComponents), len(isUsed))
}
