// Package roster says which servers a cluster has, and where each Raft group should live.
// Its values are never changed once made, so they can be shared freely.
package roster

import (
	"errors"
	"fmt"
	"hash/fnv"
	"maps"
	"slices"
)

// ID is a server's Raft id. It follows from the name, so a server that lost its disk still knows it.
type ID = uint64

// IDOf returns the id of the named server. It is never one of Raft's reserved values, nor Nobody.
func IDOf(name string) ID {
	h := fnv.New64a()
	_, _ = h.Write([]byte(name)) // a hash cannot fail
	return h.Sum64()>>2 + 2
}

// Nobody is an id that no server has.
const Nobody ID = 1

// Group numbers a Raft group.
type Group uint16

// Catalog is the group that lives on every server. It also holds the Roster.
const Catalog Group = 0

func (g Group) String() string {
	if g == Catalog {
		return "catalog"
	}
	return fmt.Sprintf("shard %d", g-1)
}

// Server is one member of the cluster.
type Server struct {
	Name    string `cbor:"1,keyasint"`
	Address string `cbor:"2,keyasint"`
	// Leaving is set from the moment a server is removed until no group has it any more.
	Leaving bool `cbor:"3,keyasint,omitempty"`
}

// Roster is what the operator asked for. Each group's leader moves its group towards it.
type Roster struct {
	Servers []Server `cbor:"1,keyasint"`
	// Replicas is how many servers hold each shard. Zero means all.
	Replicas int `cbor:"2,keyasint"`
	// Places lists each group's servers: the one that should lead, then its successors in order.
	Places [][]ID `cbor:"3,keyasint"`
	// LoneRuns are the latest runs in which one server was the whole cluster. The logs descend from those, and from no others.
	LoneRuns []uint64 `cbor:"4,keyasint,omitempty"`
	// Left names the latest servers to have left, so that removing one can be repeated.
	Left []string `cbor:"5,keyasint,omitempty"`
	// Losses has the last that was accepted of each shard.
	Losses []Loss `cbor:"6,keyasint,omitempty"`
	// Version is the cluster version. It only rises, and zero stands for FirstVersion.
	Version int `cbor:"7,keyasint,omitempty"`
	// Growths are in order. GrownFrom is how many shards there were before the first, in this cluster or one that it was restored from.
	Growths   []Growth `cbor:"8,keyasint,omitempty"`
	GrownFrom int      `cbor:"9,keyasint,omitempty"`
}

// The cluster versions. A release adds one if it logs, stores or asks of its peers anything that the one before would misread,
// or applies an entry in another way, and does so only once the cluster has reached it.
const (
	FirstVersion = 1 + iota
	SecondVersion
	// journal/third-version.md lists what begins at ThirdVersion.
	ThirdVersion
	// journal/fourth-version.md lists what begins at FourthVersion.
	FourthVersion

	// LatestVersion is the latest that this build can follow.
	LatestVersion = iota
	// OldestVersion is the earliest that it can work under. It applies the entries of earlier ones, and logs none.
	OldestVersion = ThirdVersion
)

const leftKept = 64

// New makes the first roster from the servers' addresses by name.
func New(addresses map[string]string, shards, replicas int) (*Roster, error) {
	r := &Roster{Replicas: replicas, Places: make([][]ID, shards+1)}
	for _, name := range slices.Sorted(maps.Keys(addresses)) {
		r.Servers = append(r.Servers, Server{Name: name, Address: addresses[name]})
	}
	return r.placed()
}

// Add returns r with one more server, or with a new address for one that it has.
func (r *Roster) Add(name, address string) (*Roster, error) {
	next := r.clone()
	if i := r.index(name); i >= 0 {
		next.Servers[i] = Server{Name: name, Address: address}
	} else {
		next.Servers = append(next.Servers, Server{Name: name, Address: address})
	}
	return next.placed()
}

// Remove returns r with the named server leaving.
func (r *Roster) Remove(name string) (*Roster, error) {
	i := r.index(name)
	if i < 0 && slices.Contains(r.Left, name) {
		return r, nil
	} else if i < 0 {
		return nil, fmt.Errorf("the cluster has no server %q", name)
	}
	next := r.clone()
	next.Servers[i].Leaving = true
	return next.placed()
}

// WithReplicas returns r with each shard on n servers, or on all if n is zero.
func (r *Roster) WithReplicas(n int) (*Roster, error) {
	next := r.clone()
	next.Replicas = n
	return next.placed()
}

// WithLoneRuns returns r with those LoneRuns.
func (r *Roster) WithLoneRuns(runs []uint64) *Roster {
	next := r.clone()
	next.LoneRuns = runs
	return next
}

// WithVersion returns r with that Version.
func (r *Roster) WithVersion(version int) *Roster {
	next := r.clone()
	next.Version = version
	return next
}

// Has reports whether a server is a member, leaving or not.
func (r *Roster) Has(id ID) bool {
	return slices.ContainsFunc(r.Servers, func(s Server) bool { return IDOf(s.Name) == id })
}

// Gone reports whether a server is leaving, or is among the latest to have left.
func (r *Roster) Gone(name string) bool {
	if i := r.index(name); i >= 0 {
		return r.Servers[i].Leaving
	}
	return slices.Contains(r.Left, name)
}

// Forget returns r without a server that has finished leaving.
func (r *Roster) Forget(name string) *Roster {
	next := r.clone()
	next.Servers = slices.DeleteFunc(next.Servers, func(s Server) bool { return s.Name == name })
	next.Left = append(slices.Clone(r.Left[max(0, len(r.Left)-leftKept+1):]), name)
	return next
}

// Names returns those of the servers, leaving or not.
func (r *Roster) Names() (names []string) {
	for _, s := range r.Servers {
		names = append(names, s.Name)
	}
	return names
}

// Staying returns the servers that are not leaving.
func (r *Roster) Staying() []ID {
	var ids []ID
	for _, s := range r.Servers {
		if !s.Leaving {
			ids = append(ids, IDOf(s.Name))
		}
	}
	return ids
}

func (r *Roster) index(name string) int {
	return slices.IndexFunc(r.Servers, func(s Server) bool { return s.Name == name })
}

func (r *Roster) clone() *Roster {
	next := *r
	next.Servers = slices.Clone(r.Servers)
	return &next
}

func (r *Roster) placed() (*Roster, error) {
	names := map[ID]string{}
	for _, s := range r.Servers {
		if s.Name == "" {
			return nil, errors.New("a server needs a name")
		}
		if other, clash := names[IDOf(s.Name)]; clash {
			return nil, fmt.Errorf("the names %q and %q give the same id: pick another", other, s.Name)
		}
		names[IDOf(s.Name)] = s.Name
	}
	staying := r.Staying()
	if len(staying) == 0 {
		return nil, errors.New("a cluster needs at least one server")
	}
	if r.Replicas < 0 {
		return nil, fmt.Errorf("replicas is %d: it must be 0 (every server) or more", r.Replicas)
	}
	r.Places = place(r.Places, staying, r.Replicas)
	return r, nil
}
