// Package listsync gives a cluster the lists that operators keep in files.
//
// The catalog remembers what was loaded from each file, and a file is sent only if it is newer than that. So a restart
// or a lost disk undoes nothing that was changed since by hand, or from another server's copy.
package listsync

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/target"
)

// Files names the lists. Any may be empty.
type Files struct {
	Exclusions   string `yaml:"exclusions"`
	Destinations string `yaml:"destinations"`
	Origins      string `yaml:"origins"`
	Inventory    string `yaml:"inventory"`
	Networks     string `yaml:"networks"`
	Watchlist    string `yaml:"watchlist"`
}

// List is one file, as it was read.
type List struct {
	Kind string
	Size int
	// Warnings tell of rows that were merged.
	Warnings []string
	// Asked says that an operator asked for the file to be read, which a mere restart does not.
	Asked bool
	// Server names the one that read it.
	Server string
	// Unsure is set once Send has returned ErrUnsure. Another server may yet lift the rest.
	Unsure bool

	path    string
	request proto.Message
	// rows are those of destinations, in the order of the request.
	rows []target.Row
	// members are what must be removed from the cluster once they leave the file. They are sorted.
	members []string
	digest  digest
	// written is the file's date, and read when it was read.
	written, read route.Time
	// begun is set once it has been judged, and the outcome recorded.
	begun bool
}

type digest [sha256.Size]byte

// Read reads all the files. Exclusions come first, so that they are in force before any destination is probed.
func (f Files) Read() (all []List, err error) {
	note := func(path string, l List, failure error) {
		if failure == nil {
			failure = l.identify(path)
		}
		if all = append(all, l); failure != nil {
			err = errors.Join(err, fmt.Errorf("lists: %s: %w", l.Kind, failure))
		}
	}
	if f.Exclusions != "" {
		req, err := Exclusions(f.Exclusions)
		note(f.Exclusions, List{Kind: "exclusions", Size: len(req.GetAdd()), request: req, members: req.GetAdd()}, err)
	}
	if f.Destinations != "" {
		l, err := readDestinations(f.Destinations)
		note(f.Destinations, l, err)
	}
	if f.Origins != "" {
		req, err := Origins(f.Origins)
		note(f.Origins, List{Kind: "origins", Size: len(req.GetOrigins()), request: req}, err)
	}
	if f.Inventory != "" {
		req, err := Inventory(f.Inventory)
		note(f.Inventory, List{Kind: "inventory", Size: len(req.GetInterfaces()), request: req}, err)
	}
	if f.Networks != "" {
		req, err := Networks(f.Networks)
		note(f.Networks, List{Kind: "networks", Size: len(req.GetNetworks()), request: req}, err)
	}
	if f.Watchlist != "" {
		req, err := Watchlist(f.Watchlist)
		note(f.Watchlist, List{Kind: "watchlist", Size: len(req.GetRows()), request: req}, err)
	}
	return all, err
}

func (l *List) identify(path string) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	l.path, l.written, l.members = path, route.TimeOf(info.ModTime()), union(l.members)
	l.read = route.TimeOf(time.Now())
	l.digest, err = digestOf(l.request)
	return err
}

func digestOf(request proto.Message) (digest, error) {
	data, err := proto.MarshalOptions{Deterministic: true}.Marshal(request)
	return sha256.Sum256(data), err
}

func union(lists ...[]string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(lists...))))
}

// WaitsFor reports whether the list must not be sent before another.
func (l List) WaitsFor(other List) bool {
	return l.Kind == "destinations" && other.Kind == "exclusions" && !other.Unsure
}

// Lacks reports whether it is a list of destinations of which none has all the labels.
func (l List) Lacks(labels map[string]string) bool {
	req, ok := l.request.(*api.UpdateDestinationsRequest)
	return ok && len(labels) > 0 && !slices.ContainsFunc(req.GetAdd(), func(d *api.Destination) bool { return wire.HasLabels(d.GetLabels(), labels) })
}
