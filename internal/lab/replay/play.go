package replay

import (
	"fmt"
	"iter"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/formats/routepack"
	"changewatch.dev/changewatch/internal/lab/cores"
	"changewatch.dev/changewatch/internal/lab/network"
	"changewatch.dev/changewatch/internal/plan/atlas"
	"changewatch.dev/changewatch/internal/plan/model"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/asn"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

// player gives a recording's results to the model, shard by shard. It reads nothing that is for the judge.
type player struct {
	*Recording
	routes  []*routeset.Set
	classes []model.Class
	origins *asn.Table
	cluster *model.Cluster
	shardOf []int
	// given counts each vantage point's results so far, and traced has the paths with a trace among them.
	given  []int
	traced network.Paths
}

func newPlayer(rec *Recording) (*player, error) {
	p := &player{Recording: rec, given: make([]int, len(rec.VPs)), traced: noPaths(len(rec.VPs))}
	origins, table := &asn.Table{}, routeset.NewTable()
	for _, row := range rec.Prefixes {
		origins.Add(row.Prefix, row.AS)
	}
	for _, dest := range rec.Dests {
		table.AddDest(dest)
	}
	for vp, imported := range rec.Imports {
		set := routeset.New(table)
		for _, data := range imported.Packs {
			pack, err := routepack.Decode(data)
			if err != nil {
				return nil, fmt.Errorf("the routes of %s: %w", rec.VPs[vp], err)
			}
			set.Graft(pack)
		}
		p.routes, p.shardOf = append(p.routes, set), append(p.shardOf, shard.Of(rec.VPs[vp], rec.Shards))
	}
	const signers = 8 // the atlas tells classes apart by so many vantage points
	drawn := atlas.Draw(table, p.routes[:min(len(p.routes), signers)], origins.Of, func() {})
	for d := range rec.Dests {
		c := drawn.Class(routeset.Dest(d))
		p.classes = append(p.classes, model.Class{Origin: uint32(c.Origin ^ c.Origin>>32), Alike: uint32(c.Alike), Dest: uint32(d)})
	}
	p.origins, p.cluster = origins, model.NewCluster(rec.Shards, p, origins)
	return p, nil
}

// First implements model.Store.
func (p *player) First(id model.PathID, buf []route.Addr) model.Trace {
	r, _ := p.routes[id.VP].Route(routeset.Dest(id.Dest), buf)
	at, _ := p.routes[id.VP].Times(routeset.Dest(id.Dest))
	return model.Trace{Route: r, At: at, Imported: p.routes[id.VP].Source(routeset.Dest(id.Dest)) != routeset.Probed}
}

// Fold implements model.Store.
func (p *player) Fold(id model.PathID, t model.Trace) {
	source := routeset.Probed
	if t.Imported {
		source = routeset.ImportedOwnFlow
	}
	p.routes[id.VP].Put(routeset.Dest(id.Dest), t.Route, t.At, source)
}

// Describe implements model.Store.
func (p *player) Describe(id model.PathID) (route.VP, model.Class) {
	return p.VPs[id.VP], p.classes[id.Dest]
}

// Through implements model.Store.
func (p *player) Through(shard int, hop route.Addr) iter.Seq[model.PathID] {
	return func(yield func(model.PathID) bool) {
		for vp, set := range p.routes {
			if p.shardOf[vp] != shard {
				continue
			}
			for dest := range roaring.Values(set.Through(hop)) {
				if !yield(model.PathID{VP: uint32(vp), Dest: dest}) {
					return
				}
			}
		}
	}
}

// advance gives the model what had been stored by a time, and holds that second's elections.
func (p *player) advance(now time.Duration) {
	for _, e := range p.Elections {
		if e.At != now {
			continue
		}
		if e.Catalog {
			p.cluster.ElectPool()
		}
		for _, s := range e.Shards {
			p.cluster.Elect(s)
			for vp := range p.VPs {
				if p.shardOf[vp] == s {
					p.given[vp] = 0 // its new leader reads the log again
				}
			}
		}
	}
	cores.Each(p.Shards, func(s int) {
		for vp, results := range p.Results {
			for ; p.shardOf[vp] == s && p.given[vp] < len(results) && results[p.given[vp]].Stored <= int32(now/time.Second); p.given[vp]++ {
				p.give(vp, &results[p.given[vp]])
			}
		}
	})
}

func (p *player) give(vp int, r *Result) {
	to, id, at := p.cluster.Shards[p.shardOf[vp]], model.PathID{VP: uint32(vp), Dest: r.Dest}, p.Zero+route.Time(r.At)
	switch t := r.Trace; {
	case t == nil:
		to.AddCheck(id, model.Check{At: at, Hop: p.Hops[r.Hop], TTL: r.TTL})
	case !t.Mixed:
		fact := model.Trace{Route: p.route(t.Route), At: at, Carried: t.Carried, Imported: t.Imported}
		for _, other := range t.Others {
			fact.Varying = append(fact.Varying, fact.Route.At(int(other[0])), p.Hops[other[1]])
		}
		to.AddTrace(id, fact)
		p.traced[vp].Add(r.Dest)
	}
}

func (p *player) routeAt(path *model.Path, vp, dest int, at time.Duration) model.Answer {
	p.cluster.Shards[p.shardOf[vp]].Path(model.PathID{VP: uint32(vp), Dest: uint32(dest)}, path)
	return p.cluster.Board.RouteAt(path, p.Zero.Add(at))
}

// moved lists the paths that each switch has moved at a time.
func (p *player) moved(at time.Duration) (lists []network.Paths) {
	index := map[model.Link]int{}
	for _, sw := range p.cluster.Board.All().Switches {
		if sw.When.At(p.Zero.Add(at)) != model.Off {
			index[sw.Link], lists = len(lists), append(lists, noPaths(len(p.VPs)))
		}
	}
	cores.Each(len(p.VPs), func(vp int) {
		candidates := []*roaring.Bitmap{p.traced[vp]}
		for link := range index {
			candidates = append(candidates, p.routes[vp].Through(link.Hop))
		}
		var path model.Path
		for dest := range roaring.Values(roaring.FastOr(candidates...)) {
			p.cluster.Shards[p.shardOf[vp]].Path(model.PathID{VP: uint32(vp), Dest: dest}, &path)
			for _, link := range p.cluster.Board.MovedBy(&path, p.Zero.Add(at)) {
				lists[index[link]][vp].Add(dest)
			}
		}
	})
	return lists
}
