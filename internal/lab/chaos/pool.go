package chaos

import (
	"cmp"

	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/lead"
	"changewatch.dev/changewatch/internal/server/query"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/codec"
)

// hub is the soft state at the catalog's leader.
type hub struct {
	*lead.Pool
	adder  *lead.Adder
	shards int
}

// startPool makes a pool at the catalog's leader, once an entry of its own shows that no earlier pool's is still to come.
func (p *product) startPool(r *replica, term uint64) {
	delete(p.pools, r)
	p.logForPool(r, term, &catalog.Entry{Now: r.clocks().Time}, func() {
		p.count("pools")
		shards := r.node.Roster().Shards()
		p.pools[r] = &hub{lead.NewPool(nil, shards, r.catalog(), r.clocks().Time), lead.NewAdder(shards), shards}
		p.decideLater(r, term)
	})
}

func (p *product) decideLater(r *replica, term uint64) {
	p.after(&r.process, lead.DecideEvery, func() {
		if r.term != term {
			return
		}
		if p.pools[r].shards != r.node.Roster().Shards() {
			p.startPool(r, term)
			return
		}
		p.pools[r].Brief(r.catalog())
		now := r.clocks().Time
		entry := cmp.Or(p.pools[r].Decide(now), &catalog.Entry{Now: now})
		if p.pools[r].adder.Add(r.catalog(), entry) || len(entry.Events) > 0 {
			p.logForPool(r, term, entry, func() { p.decideLater(r, term) })
		} else {
			p.decideLater(r, term)
		}
	})
}

// logForPool calls then if the entry commits in the term, and else starts again with a new pool.
func (p *product) logForPool(r *replica, term uint64, entry *catalog.Entry, then func()) {
	ended := func(_ any, known bool) {
		p.after(&r.process, 0, func() {
			switch {
			case r.term != term:
			case known:
				then()
			default:
				p.after(&r.process, lead.DecideEvery, func() {
					if r.term == term {
						p.startPool(r, term)
					}
				})
			}
		})
	}
	r.flushSoon()
	if r.node.Propose(r.id, term, encode(entry), proposer(ended)) != nil {
		ended(nil, false)
	}
}

// callHub makes a call to the catalog's leader. It ends with the first answer, or with nil when the wait is over.
func callHub[Req, Res any](p *product, o *office, req *Req, serve func(*hub, route.Time, *Req) *Res, then func(*Res)) {
	ended := false
	end := func(res *Res) {
		if !ended && !o.dead && p.offices[o.replica] == o {
			ended = true
			then(res)
		}
	}
	p.after(&o.process, lead.ExchangeWait, func() { end(nil) })
	to := p.serverOf(o.node.Leader(roster.Catalog))
	if to == nil {
		end(nil)
		return
	}
	post(&p.net, &o.host, &to.host, recoded(req), func(got *Req) {
		r := to.life.replicas[roster.Catalog]
		if there := p.pools[r]; there != nil {
			p.count("calls to the catalog's leader")
			post(&p.net, &to.host, &o.host, recoded(serve(there, r.clocks().Time, got)), end)
		} else {
			p.net.send(&to.host, &o.host, func() { end(nil) })
		}
	})
}

func (p *product) report(o *office, report *lead.Report) {
	callHub(p, o, report, (*hub).Exchange, func(news *lead.News) {
		p.assign(o, func() { o.leader.Hear(o.clocks(), report, news) })
	})
}

func (p *product) pushLater(o *office, counter *query.Counter) {
	p.after(&o.process, lead.PushEvery, func() {
		if p.offices[o.replica] != o {
			return
		}
		push, err := counter.Next(o.store(), o.freshAt)
		check(err)
		callHub(p, o, push, func(h *hub, _ route.Time, push *lead.Push) *bool { return new(h.adder.Take(push)) }, func(taken *bool) {
			if taken != nil && *taken {
				counter.Taken()
			}
			p.pushLater(o, counter)
		})
	})
}

// recoded returns a copy that has been through the real encoding.
func recoded[T any](message *T) *T {
	again := new(T)
	check(codec.Unmarshal(encode(message), again))
	return again
}
