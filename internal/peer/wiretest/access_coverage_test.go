package wiretest_test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// listProtocolConstants returns, as PACKAGE.NAME, the message types, request kinds and services that file defines or
// registers. Those are the constants of each block that has a typed one, if their names match, and
// the first argument of each call of HandleCalls.
func listProtocolConstants(file *ast.File) (constants []string) {
	namePattern := regexp.MustCompile(`^(type|request|query)[A-Z]`)
	ast.Inspect(file, func(node ast.Node) bool {
		switch node := node.(type) {
		case *ast.GenDecl:
			isTyped := func(spec ast.Spec) bool { return spec.(*ast.ValueSpec).Type != nil }
			if node.Tok != token.CONST || !slices.ContainsFunc(node.Specs, isTyped) {
				return true
			}
			for _, spec := range node.Specs {
				if name := spec.(*ast.ValueSpec).Names[0].Name; namePattern.MatchString(name) {
					constants = append(constants, file.Name.Name+"."+name)
				}
			}
		case *ast.CallExpr:
			if method, isMethod := node.Fun.(*ast.SelectorExpr); isMethod && method.Sel.Name == "HandleCalls" {
				name := "(a service without a constant)"
				if identifier, isIdentifier := node.Args[0].(*ast.Ident); isIdentifier {
					name = identifier.Name
				}
				constants = append(constants, file.Name.Name+"."+name)
			}
		}
		return true
	})
	return constants
}

// The transport's own services, such as relaying, are not registered by HandleCalls, and know no project.
func TestAccessProbesCoverEveryMessageTypeAndService(t *testing.T) {
	t.Parallel()
	var defined, covered []string
	for _, directory := range []string{"archive", "interfaces", "network", "peer"} {
		testutil.RequireNoError(t, filepath.WalkDir(filepath.Join("..", "..", directory), func(path string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
				return err
			}
			file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.SkipObjectResolution)
			if err == nil {
				defined = append(defined, listProtocolConstants(file)...)
			}
			return err
		}))
	}
	subject := probeSubject{secrets: &secrets{}, ownClaim: &claim.Claim{}}
	subject.purge = catalog.Purge{PurgeOrder: catalog.PurgeOrder{Lists: []blob.Ref{{}}}}
	for _, p := range subject.listProbes() {
		covered = append(covered, p.constants...)
	}
	for _, constant := range defined {
		if !slices.Contains(covered, constant) {
			t.Errorf("%s has no probe in access_probes_test.go, so no test shows that it checks access", constant)
		}
	}
	for _, constant := range covered {
		if !slices.Contains(defined, constant) {
			t.Errorf("a probe covers %s, which was not found in the source", constant)
		}
	}
}
