package query

import (
	"slices"
	"strconv"
	"strings"
	"sync"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// profiles is what one ranking has read of destinations in the catalog. The shards that a server ranks together share it,
// since they have the same destinations, and reading those would take nine tenths of their time.
type profiles struct {
	mu      sync.Mutex
	numbers route.Numbering
	all     []profile
	kinds   map[string]*kind
}

// profile is the load of one path to a destination, and what that is ranked under. It is zero if the filter leaves it out.
type profile struct {
	load
	kind *kind
}

type kind struct {
	origin string
	labels []string
}

func (p *profiles) of(r *read, f filter, dests []routeset.Dest, addrs []route.Addr) ([]profile, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	each := make([]profile, len(dests))
	return each, r.work(func() error {
		r.store.Catalog(func(c *catalog.State) {
			for i, d := range dests {
				n := p.numbers.Add(addrs[d])
				if int(n) == len(p.all) {
					p.all = append(p.all, p.read(c, f, addrs[d]))
				}
				each[i] = p.all[n]
			}
		})
		return nil
	})
}

func (p *profiles) read(c *catalog.State, f filter, dest route.Addr) profile {
	if !f.matches(c, dest) {
		return profile{}
	}
	var k kind
	as, labels := f.owner(c, dest)
	if as != 0 {
		k.origin = "AS" + strconv.Itoa(int(as))
	}
	for key, value := range labels {
		if key != catalog.WeightLabel {
			k.labels = append(k.labels, key+"="+value)
		}
	}
	slices.Sort(k.labels)
	name := k.origin + "\xff" + strings.Join(k.labels, "\xff") // which no text holds
	if p.kinds == nil {
		p.kinds = map[string]*kind{}
	}
	if p.kinds[name] == nil {
		p.kinds[name] = new(k)
	}
	return profile{load{Paths: 1, Weight: c.Weights().Of(dest)}, p.kinds[name]}
}
