package main

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/alecthomas/kong"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/dynamicpb"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/server/config"
)

const repository = "../.."

func readFile(t *testing.T, path string) string {
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

func readDoc(t *testing.T, name string) string {
	return readFile(t, filepath.Join(repository, "docs", name))
}

// sources returns the text of each file of the repository whose name ends so, by its path.
func sources(t *testing.T, ending string) map[string]string { return filesUnder(t, repository, ending) }

func filesUnder(t *testing.T, root, ending string) map[string]string {
	all := map[string]string{}
	err := filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case slices.Contains([]string{".git", "node_modules"}, entry.Name()) && entry.IsDir():
			return fs.SkipDir
		case strings.HasSuffix(path, ending):
			all[path] = readFile(t, path)
		}
		return nil
	})
	if err != nil || len(all) == 0 {
		t.Fatalf("found no *%s: %v", ending, err)
	}
	return all
}

// manual returns the pages that describe the present, which the journal does not.
func manual(t *testing.T) map[string]string {
	pages := sources(t, ".md")
	for path := range pages {
		if strings.HasPrefix(path, repository+"/journal/") {
			delete(pages, path)
		}
	}
	return pages
}

// captures returns what the pattern's one group matched, for every match.
func captures(pattern, text string) (all []string) {
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
		all = append(all, match[1])
	}
	return all
}

func blocks(doc, language string) []string { return captures("(?s)```"+language+"\n(.*?)```", doc) }

func TestEveryLinkLeadsSomewhere(t *testing.T) { checkLinks(t, sources(t, ".md")) }

func TestEveryLinkInThePackageLeadsSomewhere(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "doc")
	if out, err := exec.Command(repository+"/packaging/docs", dir).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	checkLinks(t, filesUnder(t, dir, ".md"))
}

// Each call must have a row, with a request that the server would take.
func TestTheManualShowsTheRequestOfEveryCall(t *testing.T) {
	doc := readDoc(t, "api.md")
	for _, file := range []protoreflect.FileDescriptor{api.File_changewatch_v1_service_proto, api.File_changewatch_v1_access_proto} {
		methods := file.Services().Get(0).Methods()
		for i := range methods.Len() {
			m := methods.Get(i)
			requests := captures("(?m)^\\| `"+string(m.Name())+"` \\| `([^`]*)`", doc)
			if len(requests) == 0 {
				t.Errorf("api.md shows no request of %s", m.Name())
			} else if err := protojson.Unmarshal([]byte(requests[0]), dynamicpb.NewMessage(m.Input())); err != nil {
				t.Errorf("%s: %v", m.Name(), err)
			}
		}
	}
}

func checkLinks(t *testing.T, pages map[string]string) {
	punctuation := regexp.MustCompile(`[^\w -]`)
	for path, text := range pages {
		for _, link := range captures(`\]\(([^):\s]+)\)`, text) {
			file, anchor, _ := strings.Cut(link, "#")
			target := path
			if file != "" {
				target = filepath.Join(filepath.Dir(path), file)
			}
			names := func(heading string) bool {
				return anchor == strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(heading), ""), " ", "-")
			}
			if _, err := os.Stat(target); err != nil || anchor != "" && !slices.ContainsFunc(captures(`(?m)^#+ (.*)`, pages[target]), names) {
				t.Errorf("%s links to %s, which does not exist", path, link)
			}
		}
	}
}

func TestEveryTestThatTheManualCitesExists(t *testing.T) {
	var tests []string
	for _, code := range sources(t, "_test.go") {
		tests = append(tests, captures(`(?m)^func (Test\w+)`, code)...)
	}
	for path, text := range manual(t) {
		for _, name := range captures("`(Test[A-Z]\\w+)`", text) {
			if !slices.Contains(tests, name) {
				t.Errorf("%s cites %s, which does not exist", path, name)
			}
		}
	}
}

// The transcripts and the set-up tests run the main commands. This catches a renamed command or flag anywhere else.
func TestEveryCommandAndFlagInTheManualExists(t *testing.T) {
	root := kong.Must(&struct{}{}, commands...).Model.Node
	for path, text := range manual(t) {
		for _, line := range captures("(?m)(?:^|`|\\$ |sudo |\\| )changewatch ([a-z][^`#|&)\n]*)", text) {
			node := root
			for word := range strings.FieldsSeq(line) {
				if name, isFlag := strings.CutPrefix(word, "--"); isFlag {
					name, _, _ = strings.Cut(name, "=")
					if !takes(node, name) {
						t.Errorf("%s: changewatch %s: there is no --%s", path, line, name)
					}
				} else if i := slices.IndexFunc(node.Children, func(n *kong.Node) bool { return n.Name == word }); i >= 0 {
					node = node.Children[i]
				} else if len(node.Children) > 0 && node.DefaultCmd == nil {
					t.Errorf("%s: changewatch %s: there is no command %s", path, line, word)
					break
				}
			}
		}
	}
}

func takes(node *kong.Node, flag string) bool {
	if node.DefaultCmd != nil {
		node = node.DefaultCmd
	}
	return slices.ContainsFunc(slices.Concat(node.AllFlags(false)...), func(f *kong.Flag) bool { return f.Name == flag })
}

func TestEverySettingIsDocumented(t *testing.T) {
	doc := readDoc(t, "configuration.md")
	for section, command := range map[string]any{"server": &serverCmd{}, "prober": &proberCmd{}} {
		_, table, _ := strings.Cut(doc, "## `"+section+"`")
		table, _, _ = strings.Cut(table, "\n## ")
		for key := range config.FlagsOf(command) {
			if !strings.Contains(table, "`"+key+"`") {
				t.Errorf("%s.%s is not in docs/configuration.md", section, key)
			}
		}
	}
	if _, err := loadConfig("../../packaging/changewatch.yaml"); err != nil {
		t.Error(err)
	}
}
