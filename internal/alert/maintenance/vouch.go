package maintenance

import (
	"cmp"
	"context"
	"net/netip"
	"slices"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert/inventory"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/border"
	"changewatch.dev/changewatch/internal/server/wire"
)

// Some prober is always down, and some network excluded. Watched paths speak for those that took no part in a window, if they cross the same work.

// worksite is one thing that a window names: some hops, a prefix, an AS or, with none of those, a vantage point.
type worksite struct {
	through string
	prefix  netip.Prefix
	as      route.ASN
	// vp is set if only its own paths can speak for it.
	vp string
}

// worksites returns those that a vantage point's paths may cross.
func worksites(inv inventory.Table, w *api.Window, vp string) (sites []worksite) {
	named := slices.Contains(w.GetVantagePoints(), vp)
	if !named {
		vp = ""
	} else if !inv.Scope(w.GetHops()).Private {
		sites = append(sites, worksite{vp: vp})
	}
	for _, as := range w.GetAsns() {
		sites = append(sites, worksite{as: route.ASN(as), vp: vp})
	}
	for _, hop := range w.GetHops() {
		if through, concerned := hopsOfWindow(inv, &api.Window{Hops: []string{hop}}, named); through != "" {
			sites = append(sites, worksite{through: through, vp: vp})
		} else if concerned {
			prefix, _ := wire.ParsePrefix(hop) // a name stands for the vantage point here
			sites = append(sites, worksite{prefix: prefix, vp: vp})
		}
	}
	return sites
}

// regionOf returns nil unless it is a prefix or an AS.
func (d *Keeper) regionOf(site worksite) *border.Region {
	if site.as != 0 {
		return &border.Region{AS: site.as, Owners: d.Annotator().Owners()}
	} else if site.prefix.IsValid() {
		return &border.Region{Prefix: site.prefix, Private: site.vp != ""}
	}
	return nil
}

// vouch marks those of some unseen paths that others speak for.
func (d *Keeper) vouch(ctx context.Context, inv inventory.Table, w *api.Window, all []*unseen) (err error) {
	crossing := func(site worksite, u *unseen, at route.Time) uint32 {
		n, failure := count(ctx, d.among(u.own, d.regionOf(site)), (&unseen{vp: u.vp, through: site.through, since: at}).request())
		err = cmp.Or(err, failure)
		return n
	}
	type question struct {
		worksite
		lasting bool
	}
	known := map[question]bool{}
	// Paths that are in doubt themselves may speak, since they hold the window until they are traced.
	othersCross := func(q question) bool {
		if _, asked := known[q]; !asked {
			var mute uint32
			for _, u := range all {
				if u.early && (u.lasting || !q.lasting) && cmp.Or(q.vp, u.vp) == u.vp {
					mute += crossing(q.worksite, u, 0)
				}
			}
			known[q] = crossing(q.worksite, &unseen{vp: q.vp}, 0) > mute
		}
		return known[q]
	}
	for _, u := range all {
		alone := func(site worksite) bool {
			return !othersCross(question{site, u.lasting}) && crossing(site, u, u.since) > 0
		}
		workedOn := u.whole() && slices.Contains(w.GetVantagePoints(), u.vp)
		u.vouched = u.early && !workedOn && !slices.ContainsFunc(worksites(inv, w, u.vp), alone)
	}
	return err
}
