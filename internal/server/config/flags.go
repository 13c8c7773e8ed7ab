package config

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"reflect"
	"regexp"
	"slices"
	"strings"

	"github.com/alecthomas/kong"
	"go.yaml.in/yaml/v4"
)

// EnvPrefix begins the name of every variable that Changewatch reads.
const EnvPrefix = "CHANGEWATCH_"

// Flags are the flags of one command that a file or the environment may set, by their keys.
type Flags map[string]*kong.Flag

// FlagsOf returns those of a kong command, less the hidden ones and those tagged config:"-".
func FlagsOf(command any) Flags {
	flags := Flags{}
	for _, flag := range kong.Must(command, kong.NoDefaultHelp()).Model.Flags {
		if settable(flag) {
			flags[keyOf(flag)] = flag
		}
	}
	return flags
}

func settable(flag *kong.Flag) bool {
	return !flag.Hidden && flag.Tag.Get("config") != "-" && flag.Name != "help" && flag.Name != "version"
}

func keyOf(flag *kong.Flag) string { return strings.ReplaceAll(flag.Name, "-", "_") }

// Section holds the settings of one command by their keys, each as it would be written after its flag.
type Section map[string]string

func (f *File) section(name string, node *yaml.Node, flags Flags) (Section, error) {
	if node.IsZero() || node.ShortTag() == "!!null" {
		return nil, nil
	}
	if node.Kind != yaml.MappingNode {
		return nil, fmt.Errorf("line %d: %s must hold keys and values", node.Line, name)
	}
	section := Section{}
	var all error
	for pair := range slices.Chunk(node.Content, 2) {
		key, flag := pair[0].Value, flags[pair[0].Value]
		var err error
		if _, twice := section[key]; twice {
			err = errors.New("it is set twice")
		} else if flag == nil {
			err = fmt.Errorf("there is no such setting; there are %s", strings.Join(slices.Sorted(maps.Keys(flags)), ", "))
		} else {
			section[key], err = f.value(flag, pair[1])
		}
		if err != nil {
			all = errors.Join(all, fmt.Errorf("line %d: %s.%s: %w", pair[0].Line, name, key, err))
		}
	}
	return section, all
}

func (f *File) value(flag *kong.Flag, node *yaml.Node) (string, error) {
	if node.Kind == yaml.AliasNode {
		node = node.Alias
	}
	items := []*yaml.Node{node}
	if node.Kind == yaml.SequenceNode && flag.IsSlice() {
		items = node.Content
	}
	var texts []string
	for _, item := range items {
		if item.Kind != yaml.ScalarNode || item.ShortTag() == "!!null" {
			return "", errors.New("it needs a plain value (quote one that begins with [)")
		}
		texts = append(texts, item.Value)
	}
	text := strings.Join(texts, ",")
	if flag.PlaceHolder == "FILE" || flag.PlaceHolder == "DIR" {
		f.resolve(&text)
	}
	_, err := parse(flag, text)
	return text, err
}

var octal = regexp.MustCompile(`^0\d+$`)

// parse reads text as the flag would, and reports whether it is a switch that is off.
func parse(flag *kong.Flag, text string) (off bool, err error) {
	value := reflect.New(flag.Target.Type()).Elem()
	if (value.CanInt() || value.CanUint()) && octal.MatchString(text) {
		return false, fmt.Errorf("%s would be read as octal: leave out the first 0", text)
	}
	if flag.Enum != "" && !flag.EnumMap()[text] {
		return false, fmt.Errorf("%q is none of %s", text, strings.Join(flag.EnumSlice(), ", "))
	}
	scanner := kong.Scan().PushTyped(text, kong.FlagValueToken)
	if err := flag.Mapper.Decode(&kong.DecodeContext{Value: flag.Value, Scan: scanner}, value); err != nil {
		return false, err
	}
	return flag.IsBool() && !value.Bool(), nil
}

// Resolver gives kong the flags that are not on the command line.
func (s Section) Resolver() kong.Resolver {
	return kong.ResolverFunc(func(_ *kong.Context, _ *kong.Path, flag *kong.Flag) (any, error) {
		text, ok := s[keyOf(flag)]
		variable := EnvPrefix + strings.ToUpper(keyOf(flag))
		if override := os.Getenv(variable); override != "" {
			text, ok = override, true
		}
		if !ok || !settable(flag) {
			return nil, nil
		}
		off, err := parse(flag, text)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", variable, err) // Load has checked the file's
		}
		if off { // kong would count it as given, and refuse the flags that exclude it
			return nil, nil
		}
		return text, nil
	})
}
