package feed

import (
	"fmt"
	"net/netip"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/asn"
)

// Rivals are the routes to prefixes that have several origins.
type Rivals struct {
	// Tables go by names that are the same at every server, so that a router which talks to two counts once.
	Tables map[string]*asn.Table `cbor:"1,keyasint"`
}

func (v view) name() string {
	p := v.peer
	return fmt.Sprintln(v.session.router, p.kind, p.address, p.id, p.as, v.accepted, v.pathID)
}

func (r *Rivals) table(name string) *asn.Table {
	if r.Tables[name] == nil {
		r.Tables[name] = &asn.Table{}
	}
	return r.Tables[name]
}

// Rivals returns the routes to the disputed prefixes, and to those that have had several origins here.
func (f *Feeds) Rivals(disputed *asn.Table) (*Rivals, error) {
	a := &f.announced
	a.mu.Lock()
	defer a.mu.Unlock()
	counted, err := a.counted()
	if err != nil {
		return nil, err
	}
	type rival struct {
		prefix netip.Prefix
		origin route.ASN
	}
	wanted, byNumber, rivals := roaring.New(), map[uint32]rival{}, &Rivals{map[string]*asn.Table{}}
	for prefix, known := range a.numbers {
		if _, asked := disputed.Get(prefix); asked || slices.ContainsFunc(known, func(k announcement) bool { return k.Origin != known[0].Origin }) {
			for _, k := range known {
				wanted.Add(k.number)
				byNumber[k.number] = rival{prefix, k.Origin}
			}
		}
	}
	for v, held := range counted {
		if numbers := roaring.And(held, wanted).ToArray(); len(numbers) > 0 {
			table := rivals.table(v.name())
			for _, number := range numbers {
				table.Add(byNumber[number].prefix, byNumber[number].origin)
			}
		}
	}
	return rivals, nil
}

// Join makes one table of those that the servers have Announced, with the commonest origins of all their routers.
// ask returns the Rivals of each server.
func Join(tables []*asn.Table, ask func(disputed *asn.Table) ([]*Rivals, error)) (*asn.Table, error) {
	all, disputed := &asn.Table{}, &asn.Table{}
	for _, table := range tables {
		for prefix, origin := range table.All() {
			if other, listed := all.Get(prefix); listed && other != origin {
				disputed.Add(prefix, origin)
			}
			all.Add(prefix, origin)
		}
	}
	// The first answers show the prefixes that have rivals at only some servers. The second have every server's routes to those.
	var routes Rivals
	for range 2 {
		answers, err := ask(disputed)
		if err != nil {
			return nil, err
		}
		asked := disputed.Len()
		routes.Tables = map[string]*asn.Table{}
		for _, answer := range answers {
			for name, table := range answer.Tables {
				for prefix, origin := range table.All() {
					routes.table(name).Add(prefix, origin)
					disputed.Add(prefix, origin)
				}
			}
		}
		if disputed.Len() == asked {
			break
		}
	}
	for prefix, votes := range routes.votes() {
		all.Add(prefix, votes.Commonest())
	}
	return all, nil
}

func (r *Rivals) votes() map[netip.Prefix]asn.Votes {
	votes := map[netip.Prefix]asn.Votes{}
	for _, table := range r.Tables {
		for prefix, origin := range table.All() {
			votes[prefix] = votes[prefix].With(asn.Vote{Origin: origin, Routes: 1})
		}
	}
	return votes
}
