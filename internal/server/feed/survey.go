package feed

import (
	"cmp"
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

func (s source) feed() asn.Feed { return asn.Feed{Router: s.session.router, Peer: s.peer.address} }

// Survey answers from what the connected routers have. A feed that is in doubt is listed as such, and spoils no other.
func (f *Feeds) Survey(now time.Time, question *asn.Survey) *asn.Findings {
	a := &f.announced
	a.mu.Lock()
	defer a.mu.Unlock()
	counts, whole, routers := a.counts(), map[asn.Feed]bool{}, map[netip.Addr]bool{}
	early := func(from source) bool {
		return now.Sub(a.sources[from].began) < settling || a.isArriving(from.session, now)
	}
	for from, doubt := range a.sources {
		if counts(from) {
			was, seen := whole[from.feed()]
			whole[from.feed()], routers[from.session.router] = (was || !seen) && !doubt.damaged && !doubt.twoReadings && !early(from), true
		}
	}
	found := &asn.Findings{Routers: slices.Collect(maps.Keys(routers))}
	unusual, routes := a.unusual(question)
	views := slices.DeleteFunc(slices.Collect(maps.Keys(a.tables)), func(v view) bool {
		return !counts(v.source) || a.sources[v.source].twoReadings || !a.tables[v].Intersects(unusual)
	})
	slices.SortFunc(views, func(x, y view) int { // so that a route keeps its witness
		return cmp.Or(a.sources[x.source].began.Compare(a.sources[y.source].began), x.peer.address.Compare(y.peer.address))
	})
	taken := map[netip.Addr]int{}
	for _, v := range views {
		for numbers := roaring.And(a.tables[v], unusual).Iterator(); numbers.HasNext(); {
			if taken[v.session.router]++; taken[v.session.router] > mostOfRouter || len(found.Routes) == mostSurveyed {
				whole[v.feed()] = false
				break
			}
			number := numbers.Next()
			r := routes[number]
			r.From, r.Accepted, r.Early = v.feed(), v.accepted, early(v.source)
			found.Routes = append(found.Routes, r)
			unusual.Remove(number)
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
