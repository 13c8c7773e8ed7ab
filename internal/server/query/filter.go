package query

import (
	"cmp"
	"net/netip"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/ledger"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

// filter picks paths by their ends.
type filter struct {
	VP     route.VP
	Prefix netip.Prefix
	AS     route.ASN
	Labels map[string]string
	// VPLabels are those that the vantage point must have.
	VPLabels map[string]string
	// StandIn counts as a part of Prefix at the vantage points that track nothing in that.
	StandIn *netip.Prefix `cbor:",omitempty"`
	// Targets is for those of foreign routes.
	Targets targetUse `cbor:",omitempty"`
	// standInName spells the target that has joined or replaced the prefix which was asked for. No shard is told it.
	standInName *string
}

// targetUse says what a filter makes of the addresses that are probed only for foreign routes.
type targetUse uint8

// They are no customer's, by label or by origin, unless the question is where the customer's traffic goes.
const (
	asNobodys targetUse = iota
	asVictims
	onlyTargets
)

// owner returns the origin and labels under which a destination counts.
func (f filter) owner(c *catalog.State, dest route.Addr) (route.ASN, map[string]string) {
	switch {
	case !c.IsTarget(dest):
		return c.Origins().Of(dest), c.Labels(dest)
	case f.Targets == asVictims:
		return c.Origins().Of(dest), c.VictimLabels(dest)
	}
	return 0, c.Labels(dest)
}

func (a *answer) parseFilter(f *api.PathFilter) (filter, error) {
	out := filter{VP: route.VP(f.GetVantagePoint()), AS: route.ASN(f.GetAsn()), Labels: f.GetLabels(), VPLabels: f.GetVantagePointLabels()}
	if f.GetPrefix() != "" {
		var err error
		if out.Prefix, err = wire.ParsePrefix(f.GetPrefix()); err != nil {
			return out, invalid("%w", err)
		}
		return a.withStandIn(out)
	}
	return out, nil
}

func (f filter) anyDest() bool {
	return !f.Prefix.IsValid() && f.AS == 0 && len(f.Labels) == 0 && f.Targets != onlyTargets
}

func (f filter) empty() bool { return f.VP == "" && len(f.VPLabels) == 0 && f.anyDest() }

// sources returns what tells whether a vantage point passes a filter.
func (s *Service) sources(f filter) func(route.VP) bool {
	var settings map[route.VP]catalog.VantagePoint
	if len(f.VPLabels) > 0 {
		s.store.Catalog(func(c *catalog.State) { settings = c.Rules().VPs })
	}
	return func(vp route.VP) bool {
		return cmp.Or(f.VP, vp) == vp && wire.HasLabels(settings[vp].Labels, f.VPLabels)
	}
}

// matches leaves StandIn out, which depends on the vantage point.
func (f filter) matches(c *catalog.State, dest route.Addr) bool {
	switch {
	case f.Prefix.IsValid() && !f.Prefix.Contains(dest.IP()), f.AS != 0 && c.Origins().Of(dest) != f.AS:
		return false
	case !c.IsTarget(dest):
		return f.Targets != onlyTargets && wire.HasLabels(c.Labels(dest), f.Labels)
	}
	origin, labels := f.owner(c, dest)
	return cmp.Or(f.AS, origin) == origin && wire.HasLabels(labels, f.Labels)
}

// destSet is the destinations that a filter lets through. Nil stands for all.
type destSet struct{ *roaring.Bitmap }

// narrow removes from paths those that the set lacks.
func (s destSet) narrow(paths *roaring.Bitmap) *roaring.Bitmap {
	if s.Bitmap != nil {
		paths.And(s.Bitmap)
	}
	return paths
}

// among is narrow for paths that must not be changed. The result is read-only.
func (s destSet) among(paths *roaring.Bitmap) *roaring.Bitmap {
	if s.Bitmap == nil {
		return paths
	}
	return roaring.And(paths, s.Bitmap)
}

// destSets is a filter's destSet for each vantage point.
type destSets struct {
	usual       destSet
	withStandIn map[route.VP]destSet
}

func (s destSets) at(vp *shard.VantagePoint) destSet { return cmp.Or(s.withStandIn[vp.Name], s.usual) }

// destsAtOnce is how many destinations are looked up in one hold of the catalog.
const destsAtOnce = 8192

// eachDestFrom visits the shard's destinations from a number on, with the catalog held still, a few at a time.
func (r *read) eachDestFrom(first int, visit func(c *catalog.State, d routeset.Dest, addr route.Addr)) error {
	var addrs []route.Addr
	err := r.hold(func(s *shard.State) error {
		_, addrs = s.Table().Numbered()
		return nil
	})
	for lo := first; lo < len(addrs) && err == nil; lo += destsAtOnce {
		err = r.work(func() error {
			r.store.Catalog(func(c *catalog.State) {
				for d := lo; d < min(lo+destsAtOnce, len(addrs)); d++ {
					visit(c, routeset.Dest(d), addrs[d])
				}
			})
			return nil
		})
	}
	return err
}

func parseStates(states []api.PathState) ([]ledger.State, error) {
	var out []ledger.State
	for _, s := range states {
		if api.Name(s) == "" {
			return nil, invalid("%d is not a path state", s)
		}
		out = append(out, ledger.State(s))
	}
	return out, nil
}

// wanted reports whether a state is among those asked for. Asking for none asks for all.
func wanted(states []ledger.State, s ledger.State) bool {
	return s != ledger.None && (len(states) == 0 || slices.Contains(states, s))
}
