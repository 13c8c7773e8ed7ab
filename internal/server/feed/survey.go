package feed

import (
	"cmp"
	"hash/crc32"
	"maps"
	"net/netip"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/route/asn"
)

const (
	// A router has mostOfRouter routes in an answer, so that one which floods hides no other's, and all have mostSurveyed.
	mostOfRouter, mostSurveyed = 1 << 17, 1 << 19
	// settling is how long a peer that has just come up is taken to be sending its table.
	settling = time.Minute
)

// feed gives a source the name that it has at every server, and after its router connects again.
func (a *announced) feed(s source) asn.Feed {
	instance := a.connected[s.session].instance
	if s.peer.id.IsValid() {
		instance = crc32.Update(instance, crc32.IEEETable, s.peer.id.AsSlice())
	}
	return asn.Feed{Router: s.session.router, Peer: s.peer.address, AFI: s.afi, Accepted: s.accepted, Instance: instance}
}

// sessions lists who is connected, and the peers that they have said are down.
func (a *announced) sessions(now time.Time) *asn.Findings {
	found := &asn.Findings{}
	for s, peers := range a.connected {
		its := asn.Session{Router: s.router, Age: now.Sub(s.began), Lossy: a.lossy[s]}
		note := func(table rib) {
			if !slices.Contains(its.AFIs, table.afi) {
				its.AFIs = append(its.AFIs, table.afi)
			}
		}
		for _, tables := range peers.up {
			for _, table := range tables {
				note(table)
			}
		}
		for peer, tables := range peers.down {
			for _, table := range tables {
				note(table)
				found.Down = append(found.Down, a.feed(source{s, peer, table}))
			}
		}
		if found.Sessions = append(found.Sessions, its); !its.Lossy && !slices.Contains(found.Routers, s.router) {
			found.Routers = append(found.Routers, s.router)
		}
	}
	return found
}

// Survey answers from what the connected routers have. A feed that is in doubt is listed as such, and spoils no other.
func (f *Feeds) Survey(now time.Time, question *asn.Survey) *asn.Findings {
	a := &f.announced
	a.mu.Lock()
	defer a.mu.Unlock()
	found, counts, whole := a.sessions(now), a.counts(), map[asn.Feed]bool{}
	early := func(from source) bool {
		return now.Sub(a.sources[from].began) < settling || a.isArriving(from.session, now)
	}
	for from := range a.sources {
		feed, after := a.feed(from), from
		after.accepted = true
		if _, sent := a.sources[after]; sent { // only that one's routes are given
			from = after
		}
		// A message that could not be read may have been of any family.
		damaged := slices.ContainsFunc(a.connected[from.session].up[from.peer], func(table rib) bool {
			return table.accepted == from.accepted && a.sources[source{from.session, from.peer, table}].damaged
		})
		was, seen := whole[feed]
		whole[feed] = (was || !seen) && !damaged && !a.sources[from].twoReadings && !early(from)
	}
	unusual, routes := a.unusual(question)
	views := slices.DeleteFunc(slices.Collect(maps.Keys(a.tables)), func(v view) bool {
		return !counts(v.source) || a.sources[v.source].twoReadings || !a.tables[v].Intersects(unusual)
	})
	slices.SortFunc(views, func(x, y view) int { // so that a route keeps its witness
		return cmp.Or(a.sources[x.source].began.Compare(a.sources[y.source].began), x.peer.address.Compare(y.peer.address))
	})
	type witness struct {
		session *session
		number  uint32
	}
	taken, followed, given := map[netip.Addr]int{}, map[netip.Prefix]bool{}, map[witness]bool{}
	for _, prefix := range question.Followed {
		followed[prefix] = true
	}
	for _, v := range views {
		for numbers := roaring.And(a.tables[v], unusual).Iterator(); numbers.HasNext(); {
			number := numbers.Next()
			if given[witness{v.session, number}] {
				continue
			} else if taken[v.session.router]++; taken[v.session.router] > mostOfRouter || len(found.Routes) == mostSurveyed {
				whole[a.feed(v.source)] = false
				break
			}
			r := routes[number]
			r.From, r.Accepted, r.Early = a.feed(v.source), v.accepted, early(v.source)
			if found.Routes = append(found.Routes, r); followed[r.Prefix] {
				given[witness{v.session, number}] = true
			} else {
				unusual.Remove(number)
			}
		}
	}
	for feed, is := range whole {
		if is {
			found.Whole = append(found.Whole, feed)
		} else {
			found.Partial = append(found.Partial, feed)
		}
	}
	return found
}

// unusual returns the announcements that a survey asks for, whether or not a table still holds them.
func (a *announced) unusual(question *asn.Survey) (*roaring.Bitmap, map[uint32]asn.Route) {
	numbers, routes, usual := roaring.New(), map[uint32]asn.Route{}, make(map[asn.Ends]bool, len(question.Usual))
	if question.Owners.Len() == 0 {
		return numbers, routes
	}
	for _, ends := range question.Usual {
		usual[ends] = true
	}
	for prefix, known := range a.numbers {
		_, owner, watched := question.Owners.Holder(prefix)
		for _, k := range known {
			if watched && (k.Origin != owner || k.Upstream != 0 && !usual[k.Ends]) {
				numbers.Add(k.number)
				routes[k.number] = asn.Route{Prefix: prefix, Ends: k.Ends}
			}
		}
	}
	return numbers, routes
}
