// Package config reads the one YAML file that sets up a server or a prober, and reloads the parts that may change.
//
// The keys of its server and prober sections are those commands' flags, so each setting is declared once.
// A flag comes before the environment, and that before the file.
package config

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"go.yaml.in/yaml/v4"

	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/alert/notify"
	"changewatch.dev/changewatch/internal/server/listsync"
)

const maxSize = 1 << 20

// File is a configuration that is well formed. The zero File sets nothing.
type File struct {
	Path           string
	Server, Prober Section
	Lists          listsync.Files
	Alerts         alert.Config
}

// Load reads a file. Paths in it are relative to its own directory.
func Load(path string, server, prober Flags) (*File, error) {
	if path == "" {
		return &File{}, nil
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, maxSize+1))
	if err != nil {
		return nil, err
	}
	f := &File{Path: path}
	if err := f.parse(data, server, prober); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return f, nil
}

func (f *File) parse(data []byte, server, prober Flags) error {
	if len(data) > maxSize {
		return fmt.Errorf("it is over %d bytes; long lists go in files of their own", maxSize)
	}
	var doc struct {
		Server yaml.Node      `yaml:"server"`
		Prober yaml.Node      `yaml:"prober"`
		Lists  listsync.Files `yaml:"lists"`
		Alerts alert.Config   `yaml:"alerts"`
	}
	decoder := yaml.NewDecoder(bytes.NewReader(data))
	decoder.KnownFields(true)
	if err := decoder.Decode(&doc); err != nil && !errors.Is(err, io.EOF) {
		return plainly(err)
	}
	if err := decoder.Decode(&yaml.Node{}); !errors.Is(err, io.EOF) {
		return errors.New("it holds more than one YAML document")
	}
	var tree yaml.Node
	if err := yaml.Unmarshal(data, &tree); err != nil {
		return err
	}
	f.Lists, f.Alerts = doc.Lists, doc.Alerts
	f.resolve(&f.Lists.Exclusions, &f.Lists.Destinations, &f.Lists.Origins, &f.Lists.Inventory, &f.Lists.Networks, &f.Lists.Watchlist)
	for i := range f.Alerts.Receivers {
		f.resolve(&f.Alerts.Receivers[i].SecretFile, &f.Alerts.Receivers[i].TokenFile, &f.Alerts.Receivers[i].TemplateFile)
	}
	var errServer, errProber error
	f.Server, errServer = f.section("server", &doc.Server, server)
	f.Prober, errProber = f.section("prober", &doc.Prober, prober)
	return cmp.Or(errors.Join(errServer, errProber, f.Alerts.Check()), plainNumbers(&tree))
}

// misread matches the numbers that YAML takes otherwise than they may be meant: 10.000 as ten, and 010 as eight.
var misread = regexp.MustCompile(`^([1-9]\d{0,2}\.\d{3}|0\d+)$`)

// plainNumbers refuses those, except where they are text or cannot be in the thousands.
func plainNumbers(node *yaml.Node) error {
	for i, child := range node.Content {
		key := ""
		if node.Kind == yaml.MappingNode && i%2 == 1 {
			key = node.Content[i-1].Value
		}
		if strings.HasSuffix(key, "labels") || key == "name" || key == "vantage_point" || key == "min_percent" {
			continue
		}
		if key != "" && child.Style == 0 && misread.MatchString(child.Value) {
			return fmt.Errorf("line %d: %s: %s can be read in two ways: write it with no thousands mark and no leading zero", child.Line, key, child.Value)
		}
		if err := plainNumbers(child); err != nil {
			return err
		}
	}
	return nil
}

var unknownField = regexp.MustCompile(`field (\S+) not found in type [^\n]*`)

// plainly keeps Go's type names out of the commonest error.
func plainly(err error) error {
	return errors.New(unknownField.ReplaceAllString(err.Error(), "there is no setting $1 here"))
}

func (f *File) resolve(paths ...*string) {
	for _, path := range paths {
		if *path != "" && !filepath.IsAbs(*path) {
			*path = filepath.Join(filepath.Dir(f.Path), *path)
		}
	}
}

// ReadAll reads the lists, and checks the secrets of the alerts' receivers.
func (f *File) ReadAll() ([]listsync.List, error) {
	lists, errLists := f.Lists.Read()
	_, errAlerts := notify.Load(f.Alerts)
	if err := errors.Join(errLists, errAlerts); err != nil {
		return nil, fmt.Errorf("%s: %w", f.Path, err)
	}
	return lists, nil
}
