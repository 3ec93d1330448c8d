package layering

import (
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

const (
	moduleRoot   = "../../.."
	modulePrefix = "github.com/permanode-mesh/pmesh/"
)

// readImports maps each package of the module to those that its non-test files import, on any platform.
func readImports(t *testing.T) map[string][]string {
	imports := map[string][]string{}
	testutil.RequireNoError(t, fs.WalkDir(os.DirFS(moduleRoot), ".", func(filePath string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && filePath != "." && (entry.Name() == "testdata" || entry.Name()[0] == '.') {
			return fs.SkipDir
		}
		if err != nil || path.Ext(filePath) != ".go" || strings.HasSuffix(filePath, "_test.go") {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), path.Join(moduleRoot, filePath), nil, parser.ImportsOnly)
		testutil.RequireNoError(t, err)
		dependencies := imports[path.Dir(filePath)]
		for _, spec := range file.Imports {
			if dependency, isInModule := strings.CutPrefix(strings.Trim(spec.Path.Value, `"`), modulePrefix); isInModule {
				dependencies = append(dependencies, dependency)
			}
		}
		slices.Sort(dependencies)
		imports[path.Dir(filePath)] = slices.Compact(dependencies)
		return nil
	}))
	return imports
}

// readRowIndexes maps each name in the first column of the package table to the index of its row.
func readRowIndexes(t *testing.T) map[string]int {
	page, err := os.ReadFile(path.Join(moduleRoot, "docs/architecture.md"))
	testutil.RequireNoError(t, err)
	rowIndexes := map[string]int{}
	for rowIndex, match := range regexp.MustCompile("(?m)^[|] `([^|]+)` [|]").FindAllStringSubmatch(string(page), -1) {
		for name := range strings.SplitSeq(match[1], "`, `") {
			rowIndexes[name] = rowIndex
		}
	}
	return rowIndexes
}

// layerPattern matches the directory that groups a package with the others of its layer.
var layerPattern = regexp.MustCompile("^internal/((base|storage|model|network|archive|interfaces|tools)/)?")

func getComponent(packagePath string) string {
	component, _, _ := strings.Cut(layerPattern.ReplaceAllString(packagePath, ""), "/")
	return component
}

// isTestSupport reports whether the package exists only for tests or benchmarks.
func isTestSupport(packagePath string) bool {
	names := []string{"compatibility", "faultfs", "layering", "linkbench", "scenario", "testutil"}
	return strings.HasSuffix(packagePath, "test") || slices.Contains(names, path.Base(packagePath))
}

func listTransitiveImports(imports map[string][]string, root string) []string {
	reached := slices.Clone(imports[root])
	for index := 0; index < len(reached); index++ {
		for _, dependency := range imports[reached[index]] {
			if !slices.Contains(reached, dependency) {
				reached = append(reached, dependency)
			}
		}
	}
	slices.Sort(reached)
	return reached
}

func TestImportsPointDownThePackageTable(t *testing.T) {
	rowIndexes, hasPackage := readRowIndexes(t), map[string]bool{}
	for importer, dependencies := range readImports(t) {
		if isTestSupport(importer) {
			continue
		}
		component := getComponent(importer)
		hasPackage[component] = true
		rowIndex, isListed := rowIndexes[component]
		if !isListed {
			t.Errorf("package %s is not in the table", importer)
		}
		for _, dependency := range dependencies {
			if target := getComponent(dependency); target != component && rowIndexes[target] <= rowIndex {
				t.Errorf("%s imports %s, which is not in a lower row", importer, dependency)
			}
		}
	}
	for component := range rowIndexes {
		if !hasPackage[component] {
			t.Errorf("the table lists %s, which is not a package", component)
		}
	}
}

func TestProductImportsNoTestCode(t *testing.T) {
	dependencies := listTransitiveImports(readImports(t), "cmd/pmesh")
	testutil.RequireEqual(t, true, slices.Contains(dependencies, "internal/storage/store"))
	for _, dependency := range dependencies {
		if isTestSupport(dependency) || getComponent(dependency) == "cluster" {
			t.Errorf("cmd/pmesh depends on %s", dependency)
		}
	}
}

func TestCheckerSharesNoLogicWithTheProduct(t *testing.T) {
	expected := []string{"apitype", "internal/base/errcode", "internal/tools/cluster/history", "internal/tools/cluster/schedule"}
	testutil.RequireEqual(t, expected, listTransitiveImports(readImports(t), "internal/tools/cluster/check"))
}
