package query

import (
	"slices"
	"strconv"
	"strings"
	"sync"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/catalog"
)

// profiles is what one ranking has read of destinations in the catalog, and has added up. The shards that a server ranks together
// share it, since they have the same destinations, and reading those and naming their origins would take nine tenths of their time.
type profiles struct {
	mu sync.Mutex
	// Most shards number their destinations as the first does. places holds by that number one more than a profile's place in all.
	first  []route.Addr
	places []uint32
	all    []profile
	// others numbers the destinations of the other shards, and theirs holds those profiles.
	others route.Numbering
	theirs []profile
	// kinds begins with that of the destinations which the filter leaves out.
	kinds  []kind
	byName map[kindName]int32
}

// profile is the weight of one path to a destination, and what that is ranked under. It is zero if the filter leaves it out.
type profile struct {
	weight float64
	kind   int32
}

type kindName struct {
	origin route.ASN
	// labels are joined by labelGap.
	labels string
}

// labelGap is in no text.
const labelGap = "\xff"

type kind struct {
	kindName
	load
}

// of appends the profiles of some destinations.
func (p *profiles) of(each []profile, r *read, f filter, dests []uint32, addrs []route.Addr) ([]profile, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.kinds == nil {
		p.kinds, p.byName, p.first = make([]kind, 1), map[kindName]int32{}, addrs
		p.places = make([]uint32, len(addrs))
	}
	err := r.work(func() error {
		r.store.Catalog(func(c *catalog.State) {
			for _, d := range dests {
				each = append(each, p.find(c, f, d, addrs[d]))
			}
		})
		return nil
	})
	return each, err
}

func (p *profiles) find(c *catalog.State, f filter, d uint32, dest route.Addr) profile {
	if int(d) < len(p.first) && p.first[d] == dest {
		if p.places[d] == 0 {
			p.all = append(p.all, p.read(c, f, dest))
			p.places[d] = uint32(len(p.all))
		}
		return p.all[p.places[d]-1]
	}
	n := p.others.Add(dest)
	if int(n) == len(p.theirs) {
		p.theirs = append(p.theirs, p.read(c, f, dest))
	}
	return p.theirs[n]
}

func (p *profiles) read(c *catalog.State, f filter, dest route.Addr) profile {
	if !f.anyDest() && !f.matches(c, dest) {
		return profile{}
	}
	var texts []string
	origin, labels := f.owner(c, dest)
	for key, value := range labels {
		if key != catalog.WeightLabel {
			texts = append(texts, key+"="+value)
		}
	}
	slices.Sort(texts)
	name := kindName{origin, strings.Join(texts, labelGap)}
	k := p.byName[name]
	if k == 0 {
		k, p.kinds = int32(len(p.kinds)), append(p.kinds, kind{kindName: name})
		p.byName[name] = k
	}
	return profile{c.Weights().Of(dest), k}
}

// count adds so many paths to each of some destinations.
func (p *profiles) count(each []profile, paths []uint32) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for i, n := range paths {
		k := &p.kinds[each[i].kind]
		k.Paths, k.Weight = k.Paths+n, k.Weight+float64(n)*each[i].weight
	}
}

// sumUp moves what has been counted into one shard's answer, which then stands for all of them.
func (p *profiles) sumUp(v *victims) {
	for _, k := range p.kinds[min(len(p.kinds), 1):] {
		if k.origin != 0 {
			v.Origins.add("AS"+strconv.Itoa(int(k.origin)), k.load)
		}
		if k.labels != "" {
			for label := range strings.SplitSeq(k.labels, labelGap) {
				v.Labels.add(label, k.load)
			}
		}
	}
	p.kinds = nil
}
