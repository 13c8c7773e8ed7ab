package lab_test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
)

const module = "changewatch.dev/changewatch/"

// deciders take inputs and a time, and return decisions. That is what lets the lab run the very code that servers do.
var deciders = []string{
	"plan", "plan/alike", "plan/atlas", "plan/audit", "plan/belief", "plan/cause", "plan/locate", "plan/pace", "plan/pool", "plan/routes", "plan/watch",
	"prober/lease", "prober/probe", "quality", "quality/meter", "route", "route/detour", "server/lead",
	"store/catalog", "store/event", "store/ledger", "store/routeset", "store/shard",
}

// source is the parsed files of each package, tests apart, by its path from the root of the repository.
type source struct {
	positions *token.FileSet
	files     map[string][]*ast.File
}

func readSource(t *testing.T) source {
	s := source{token.NewFileSet(), map[string][]*ast.File{}}
	for _, top := range []string{"api", "client", "internal"} {
		err := filepath.WalkDir("../../"+top, func(name string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(name, ".go") || strings.HasSuffix(name, "_test.go") {
				return err
			}
			file, err := parser.ParseFile(s.positions, name, nil, parser.SkipObjectResolution)
			dir := strings.TrimPrefix(path.Dir(filepath.ToSlash(name)), "../../")
			s.files[dir] = append(s.files[dir], file)
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	return s
}

func (s source) imports(pkg string) []string {
	var all []string
	for _, file := range s.files[pkg] {
		for _, spec := range file.Imports {
			name, _ := strconv.Unquote(spec.Path.Value)
			all = append(all, name)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(all)))
}

func within(pkg, tree string) bool { return pkg == tree || strings.HasPrefix(pkg, tree+"/") }

func TestProductNeverImportsTheLab(t *testing.T) {
	s := readSource(t)
	if len(s.files["internal/plan"]) == 0 {
		t.Fatal("the planner's source was not found")
	}
	for pkg := range s.files {
		for _, name := range s.imports(pkg) {
			if !within(pkg, "internal/lab") && within(name, module+"internal/lab") {
				t.Errorf("%s imports %s, so the product could see the simulator's truth", pkg, name)
			}
		}
	}
}

func TestDecidersHaveNoSocketDiskOrClock(t *testing.T) {
	s := readSource(t)
	var packages []string
	for _, name := range deciders {
		packages = append(packages, "internal/"+name)
	}
	for i := 0; i < len(packages); i++ {
		pkg := packages[i]
		if len(s.files[pkg]) == 0 {
			t.Errorf("there is no package %s", pkg)
		}
		for _, name := range s.imports(pkg) {
			if own, ok := strings.CutPrefix(name, module); ok && !slices.Contains(packages, own) {
				packages = append(packages, own)
			}
			for _, outside := range []string{"os", "net", "syscall", "io/fs", "crypto/rand", "golang.org/x/sys", "golang.org/x/net", "github.com/cockroachdb/pebble"} {
				if within(name, outside) && name != "net/netip" {
					t.Errorf("%s imports %s, so a seed would no longer replay its decisions", pkg, name)
				}
			}
		}
		for _, file := range s.files[pkg] {
			ast.Inspect(file, func(n ast.Node) bool {
				if what := impurity(n); what != "" {
					t.Errorf("%s %s, so a seed would no longer replay its decisions", s.positions.Position(n.Pos()), what)
				}
				return true
			})
		}
	}
}

func impurity(n ast.Node) string {
	if _, ok := n.(*ast.GoStmt); ok {
		return "starts a goroutine"
	}
	call, ok := n.(*ast.CallExpr)
	if !ok {
		return ""
	}
	function, ok := call.Fun.(*ast.SelectorExpr)
	if !ok {
		return ""
	}
	clocks := []string{"Now", "Since", "Until", "Sleep", "After", "AfterFunc", "Tick", "NewTimer", "NewTicker"}
	switch pkg, _ := function.X.(*ast.Ident); {
	case pkg == nil:
	case pkg.Name == "time" && slices.Contains(clocks, function.Sel.Name):
		return "reads the clock"
	case pkg.Name == "rand" && !strings.HasPrefix(function.Sel.Name, "New"):
		return "draws an unseeded number"
	}
	return ""
}
