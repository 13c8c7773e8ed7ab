package routeset

import (
	"iter"
	"maps"
	"slices"

	"changewatch.dev/changewatch/internal/route"
)

const (
	// pageWorth is how many stamps earn a page.
	pageWorth = 16
	// leastLoose stamps are not worth looking through for pages.
	leastLoose = 2 * pageWorth
)

// stamps holds each path's stamp: in a page if it has enough neighbours, and otherwise loose.
// Destinations are numbered as they come, so imports of many vantage points side by side would take a page for each path.
type stamps struct {
	paged paged[stamp]
	// loose has no zero stamp, and none whose page is in use. stayed is its size when it was last looked through.
	loose  map[Dest]stamp
	stayed int
}

func (s *stamps) get(d Dest) stamp {
	if page := s.paged.page(int(d / pageSize)); page != nil {
		return page[d%pageSize]
	}
	return s.loose[d]
}

func (s *stamps) set(d Dest, st stamp) {
	if page := s.paged.page(int(d / pageSize)); page != nil {
		page[d%pageSize] = st
		return
	}
	if st == (stamp{}) {
		delete(s.loose, d)
		return
	}
	if s.loose == nil {
		s.loose = map[Dest]stamp{}
	}
	if s.loose[d] = st; len(s.loose) > 2*s.stayed+leastLoose {
		s.openPages(s.crowded(maps.Keys(s.loose)))
	}
}

// reserve makes room for exactly the pages that some destinations earn, which set would take in ever larger steps.
func (s *stamps) reserve(dests iter.Seq[Dest]) {
	crowded := s.crowded(dests)
	if len(crowded) == 0 {
		return
	}
	if p := &s.paged; len(p.pages)+len(crowded) > cap(p.pages) {
		p.pages = append(make([][pageSize]stamp, 0, len(p.pages)+len(crowded)), p.pages...)
	}
	s.openPages(crowded)
}

// crowded returns, in order, the pages that some destinations earn and that are not in use.
func (s *stamps) crowded(dests iter.Seq[Dest]) (pages []int) {
	counts := map[int]int{}
	for d := range dests {
		if i := int(d / pageSize); s.paged.page(i) == nil {
			if counts[i]++; counts[i] == pageWorth {
				pages = append(pages, i)
			}
		}
	}
	slices.Sort(pages)
	return pages
}

func (s *stamps) openPages(pages []int) {
	for _, i := range pages {
		s.paged.open(i)
	}
	loose := s.loose
	s.loose, s.stayed = nil, len(loose) // a map never shrinks, and set must not come back here
	for d, st := range loose {
		s.set(d, st)
	}
	s.stayed = len(s.loose)
}

// measuredAfter returns, in order, the paths that were traced after t.
func (s *stamps) measuredAfter(t route.Time) (dests []Dest) {
	for i := range s.paged.places {
		if page := s.paged.page(i); page != nil {
			for j := range page {
				if page[j].measured() > t {
					dests = append(dests, Dest(i*pageSize+j))
				}
			}
		}
	}
	if len(s.loose) == 0 {
		return dests
	}
	for d, st := range s.loose {
		if st.measured() > t {
			dests = append(dests, d)
		}
	}
	slices.Sort(dests)
	return dests
}
