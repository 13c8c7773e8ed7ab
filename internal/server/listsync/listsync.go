// Package listsync gives a cluster the lists that operators keep in files.
//
// A server remembers what it last sent from each file, and sends only when the file differs from that. So a restart
// undoes nothing that was changed since by hand, or from another server's newer copy.
package listsync

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"google.golang.org/protobuf/proto"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/codec"
	"changewatch.dev/changewatch/internal/store/durable"
)

// Files names the lists. Any may be empty.
type Files struct {
	Exclusions   string `yaml:"exclusions"`
	Destinations string `yaml:"destinations"`
	Origins      string `yaml:"origins"`
	Inventory    string `yaml:"inventory"`
}

// List is one file, as it was read.
type List struct {
	Kind    string
	Size    int
	request proto.Message
	// members are what must be removed from the cluster once they leave the file.
	members []string
}

// Read reads all the files. Exclusions come first, so that they are in force before any destination is probed.
func (f Files) Read() (all []List, err error) {
	note := func(l List, failure error) {
		if all = append(all, l); failure != nil {
			err = errors.Join(err, fmt.Errorf("lists: %s: %w", l.Kind, failure))
		}
	}
	if f.Exclusions != "" {
		req, err := Exclusions(f.Exclusions)
		note(List{"exclusions", len(req.GetAdd()), req, req.GetAdd()}, err)
	}
	if f.Destinations != "" {
		req, err := Destinations(f.Destinations)
		note(List{"destinations", len(req.GetAdd()), req, Addresses(req.GetAdd())}, err)
	}
	if f.Origins != "" {
		req, err := Origins(f.Origins)
		note(List{"origins", len(req.GetOrigins()), req, nil}, err)
	}
	if f.Inventory != "" {
		req, err := Inventory(f.Inventory)
		note(List{"inventory", len(req.GetInterfaces()), req, nil}, err)
	}
	return all, err
}

// Lacks reports whether it is a list of destinations of which none has all the labels.
func (l List) Lacks(labels map[string]string) bool {
	req, ok := l.request.(*api.UpdateDestinationsRequest)
	return ok && len(labels) > 0 && !slices.ContainsFunc(req.GetAdd(), func(d *api.Destination) bool { return wire.HasLabels(d.GetLabels(), labels) })
}

// sent is what a server remembers of a list. The number in its file's name is the format.
type sent struct {
	Digest  [sha256.Size]byte `cbor:"1,keyasint"`
	Members []string          `cbor:"2,keyasint,omitempty"`
}

// Send brings the cluster up to date with the list, and reports whether it had changed. The memory is kept in dir.
func (l List) Send(ctx context.Context, to Cluster, dir string) (changed bool, err error) {
	var last sent
	memory := filepath.Join(dir, "lists", l.Kind+".1")
	if data, err := os.ReadFile(memory); err == nil {
		// If it is damaged the whole list is sent again, which removes nothing.
		if codec.Unmarshal(data, &last) != nil {
			last = sent{}
		}
	} else if !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	data, err := proto.MarshalOptions{Deterministic: true}.Marshal(l.request)
	next := sent{sha256.Sum256(data), slices.Sorted(slices.Values(l.members))}
	if err != nil || next.Digest == last.Digest {
		return false, err
	}
	gone := slices.DeleteFunc(last.Members, func(member string) bool {
		_, stays := slices.BinarySearch(next.Members, member)
		return stays
	})
	if err := l.call(ctx, to, gone); err != nil {
		return true, err
	}
	if data, err = codec.Marshal(next); err != nil {
		return true, err
	}
	return true, durable.WriteFile(memory, data)
}

func (l List) call(ctx context.Context, to Cluster, gone []string) (err error) {
	switch req := l.request.(type) {
	case *api.UpdateExclusionsRequest:
		_, err = to.UpdateExclusions(ctx, &api.UpdateExclusionsRequest{Add: req.GetAdd(), Remove: gone})
	case *api.UpdateDestinationsRequest:
		_, err = SendDestinations(ctx, to, &api.UpdateDestinationsRequest{Add: req.GetAdd(), Remove: gone})
	case *api.SetOriginsRequest:
		_, err = to.SetOrigins(ctx, req)
	case *api.SetInventoryRequest:
		_, err = to.SetInventory(ctx, req)
	}
	return err
}
