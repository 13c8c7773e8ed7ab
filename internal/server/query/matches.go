package query

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"net/netip"
	"weak"

	"github.com/RoaringBitmap/roaring/v2"
	lru "github.com/hashicorp/golang-lru/v2"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/asn"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

// matchesKept bounds the cache at some 30 MiB for 250,000 destinations.
const matchesKept = 1024

// matchCache holds the destinations that recent filters let through. Alert rules and the pages of a listing ask the same again and again.
type matchCache = lru.Cache[matchKey, matches]

type matchKey struct {
	// numbering stands for the shard. One that is loaded again may have lost data, and numbered its destinations afresh.
	numbering weak.Pointer[routeset.Table]
	filter    [sha256.Size]byte
}

// matches is what a filter made of a shard's first so many destinations, given one edition of the labels and origins. It is never modified.
type matches struct {
	dests   *roaring.Bitmap
	tried   int
	labels  *catalog.LabelsEdition
	origins weak.Pointer[asn.Table] // an old table may take 50 MiB
}

func newMatchCache() *matchCache {
	c, _ := lru.New[matchKey, matches](matchesKept) // it fails only if the size is not positive
	return c
}

// matching returns the destinations that a filter lets through. The result is read-only.
func (r *read) matching(f filter) (destSets, error) {
	usual, err := r.matchingEverywhere(f)
	if err != nil || f.StandIn == nil {
		return destSets{usual: usual}, err
	}
	own, errOwn := r.matchingEverywhere(filter{Prefix: f.Prefix})
	f.Prefix = *f.StandIn
	standIn, err := r.matchingEverywhere(f)
	if err = cmp.Or(errOwn, err); err != nil {
		return destSets{}, err
	}
	sets, both := destSets{usual, map[route.VP]destSet{}}, destSet{roaring.Or(usual.Bitmap, standIn.Bitmap)}
	err = r.hold(func(s *shard.State) error {
		for _, vp := range s.VPs() {
			if !vp.Routes.Tracked().Intersects(own.Bitmap) {
				sets.withStandIn[vp.Name] = both
			}
		}
		return nil
	})
	return sets, err
}

// matchingEverywhere is matching without the filter's StandIn.
func (r *read) matchingEverywhere(f filter) (destSet, error) {
	if f.anyDest() {
		return destSet{}, nil
	}
	if f.AS == 0 && len(f.Labels) == 0 && f.Targets != onlyTargets {
		return r.within(f.Prefix)
	}
	key, now := matchKey{filter: sha256.Sum256(fmt.Appendf(nil, "%v %d %q %d", f.Prefix, f.AS, f.Labels, f.Targets))}, matches{dests: roaring.New()}
	if err := r.hold(func(s *shard.State) error {
		key.numbering = weak.Make(s.Table())
		return nil
	}); err != nil {
		return destSet{}, err
	}
	r.store.Catalog(func(c *catalog.State) { now.labels, now.origins = c.LabelsEdition(), weak.Make(c.Origins()) })
	var known *roaring.Bitmap
	if m, ok := r.matches.Get(key); ok && m.labels == now.labels && m.origins == now.origins {
		known, now.tried = m.dests, m.tried
	}
	err := r.eachDestFrom(now.tried, func(c *catalog.State, d routeset.Dest, addr route.Addr) {
		if now.tried++; f.matches(c, addr) {
			now.dests.Add(uint32(d))
		}
	})
	if known != nil && now.dests.IsEmpty() {
		now.dests = known
	} else if known != nil {
		now.dests.Or(known)
	}
	if err == nil {
		r.matches.Add(key, now)
	}
	return destSet{now.dests}, err
}

// within returns the destinations in a prefix. That is too quick to need the cache, which every path's history would flush.
func (r *read) within(prefix netip.Prefix) (destSet, error) {
	found := roaring.New()
	var addrs []route.Addr
	err := r.hold(func(s *shard.State) error {
		if !prefix.IsSingleIP() {
			_, addrs = s.Table().Numbered()
		} else if d, ok := s.Table().DestOf(route.AddrOf(prefix.Addr())); ok && prefix.Contains(s.Table().Addr(d).IP()) {
			found.Add(uint32(d))
		}
		return nil
	})
	// The first test is on whole words, and leaves few for the second.
	bits := prefix.Bits() + 128 - prefix.Addr().BitLen()
	first, high, low := route.AddrOf(prefix.Addr()), ^(uint64(math.MaxUint64) >> bits), ^(uint64(math.MaxUint64) >> max(bits-64, 0))
	differ := func(a, b []byte) uint64 { return binary.BigEndian.Uint64(a) ^ binary.BigEndian.Uint64(b) }
	for d := range addrs {
		if a := &addrs[d]; differ(a[8:], first[8:])&low|differ(a[:], first[:])&high == 0 && prefix.Contains(a.IP()) {
			found.Add(uint32(d))
		}
	}
	return destSet{found}, err
}
