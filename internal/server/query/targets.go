package query

import (
	"context"
	"net/netip"
	"slices"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/shard"
	"changewatch.dev/changewatch/internal/store/target"
)

// FindPath is ParsePath, with a listed prefix standing for its target.
func (s *Service) FindPath(ctx context.Context, vp, dest string) (Path, error) {
	p, row, err := parsePath(vp, dest)
	if err != nil {
		return p, err
	}
	dests, err := s.begin(ctx).targetsOf(row)
	if err != nil {
		return p, err
	}
	if p.Dest = dests[0]; !p.Dest.Answers() {
		return p, notFound("%v is not listed, and %v is probed for another prefix", row, row.First())
	}
	return p, nil
}

// targetsOf returns the address that each row names. That is silent for an unlisted prefix whose first host is another's.
func (a *answer) targetsOf(rows ...target.Row) (dests []route.Addr, err error) {
	for _, row := range rows {
		dests = append(dests, row.First())
	}
	if !slices.ContainsFunc(rows, func(row target.Row) bool { return !row.Fixed() }) {
		return dests, nil
	}
	if err := a.awaitCatalog(); err != nil {
		return nil, err
	}
	a.store.Catalog(func(c *catalog.State) {
		for i, row := range rows {
			var own bool
			if dests[i], own = c.Targets().Of(row); !own {
				dests[i] = route.Silent
			}
		}
	})
	return dests, nil
}

// withStandIn has the target of the listed prefix around a filter's addresses answer for them, unless it is routed separately.
// It takes their place if none of them has been a destination, and otherwise joins them as the filter's StandIn.
func (a *answer) withStandIn(f filter) (filter, error) {
	if err := a.awaitCatalog(); err != nil {
		return f, err
	}
	asked := route.AddrOf(f.Prefix.Addr())
	var probed route.Addr
	a.store.Catalog(func(c *catalog.State) { _, probed = c.Targets().Around(asked) })
	if !probed.Answers() || f.Prefix.Contains(probed.IP()) || a.origins().Separates(asked, probed) {
		return f, nil
	}
	own, err := a.watched(filter{VP: f.VP, Prefix: f.Prefix}, 0, 0)
	if err != nil {
		return f, err
	}
	if standIn := target.BareRow(probed).Prefix; own.GetPaths() == 0 {
		f.Prefix, f.standInName = standIn, new(probed.String())
	} else {
		f.StandIn, f.standInName = &standIn, new(probed.String())
	}
	return f, nil
}

// nearest returns a tracked destination that may stand for an address. That is the target of the listed prefix around it,
// or else a close one that is not known to be in another prefix.
func (r *read) nearest(s *shard.State, vp *shard.VantagePoint, addr route.Addr) (near route.Addr, found bool) {
	r.store.Catalog(func(c *catalog.State) {
		own, chosen := c.Targets().Around(addr)
		for _, guess := range append([]route.Addr{chosen}, closeTo(addr)...) {
			if d, known := s.Table().DestOf(guess); !known || !vp.Routes.Tracked().Contains(uint32(d)) {
				continue
			}
			if its, _ := c.Targets().Around(guess); its == own && !c.Origins().Separates(addr, guess) {
				near, found = guess, true
				return
			}
		}
	})
	return near, found
}

// closeTo returns likely destinations in the smallest prefix around an address that is routed between networks:
// the first hosts of its subnets, and then those that differ only in their last byte.
func closeTo(addr route.Addr) (guesses []route.Addr) {
	ip, shortest := addr.IP(), 48
	if ip.Is4() {
		shortest = 24
	}
	for bits := ip.BitLen(); bits >= shortest; bits-- {
		guesses = append(guesses, target.Row{Prefix: netip.PrefixFrom(ip, bits).Masked()}.First())
	}
	for flip := range 256 {
		guess := addr
		guess[len(guess)-1] ^= byte(flip)
		guesses = append(guesses, guess)
	}
	return guesses
}
