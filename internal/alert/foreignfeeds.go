package alert

import (
	"cmp"
	"slices"

	"changewatch.dev/changewatch/internal/alert/foreign"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/asn"
)

// Several routers may have one foreign route. That one has withdrawn it says nothing of another that is away.

// An alert's routes share mostOtherFeeds, since all alerts are written at each change of any. Each may keep leastOtherFeeds.
const mostOtherFeeds, leastOtherFeeds = 2048, 4

// OtherFeed is one that a route is not followed at. Its times are as in ForeignRoute.
type OtherFeed struct {
	Feed     asn.Feed   `cbor:"1,keyasint"`
	Since    route.Time `cbor:"2,keyasint"`
	Unseen   route.Time `cbor:"3,keyasint,omitempty"`
	PeerDown route.Time `cbor:"4,keyasint,omitempty"`
}

func (r *ForeignRoute) ownFeed() OtherFeed {
	return OtherFeed{r.Stray.From, r.Since, r.Unseen, r.PeerDown}
}

// awaited reports whether a feed in which the route is not found may still have it.
func (o *OtherFeed) awaited(survey *Survey) bool {
	o.Unseen = cmp.Or(o.Unseen, survey.At)
	standing := survey.Lacking(o.Feed, survey.At.Sub(o.Since))
	if standing == asn.PeerDown {
		o.PeerDown = cmp.Or(o.PeerDown, survey.At)
		return survey.At.Sub(o.PeerDown) < peerAwaited
	}
	o.PeerDown = 0
	return standing == asn.Unseen && survey.At.Sub(o.Unseen) < routerAwaited
}

// noteOthers takes the route as a survey has found it, and keeps so many.
func (r *ForeignRoute) noteOthers(survey *Survey, found foreign.Stray, most int) {
	var others []OtherFeed
	for _, o := range append(slices.Clip(r.Others), r.ownFeed()) {
		if has := slices.Contains(found.Also, o.Feed); o.Feed != found.From && (has && o.Unseen == 0 || !has && o.awaited(survey)) {
			others = append(others, o)
		}
	}
	for _, feed := range found.Also {
		if feed != found.From && len(others) < most && !slices.ContainsFunc(others, func(o OtherFeed) bool { return o.Feed == feed }) {
			others = append(others, OtherFeed{Feed: feed, Since: survey.At})
		}
	}
	r.Others = others
}

// passToOther has a route that is not found followed at a feed that cannot say, once its own is no longer awaited.
func (r *ForeignRoute) passToOther(survey *Survey) {
	var others []OtherFeed
	for _, o := range r.Others {
		if o.awaited(survey) {
			others = append(others, o)
		}
	}
	if own := r.ownFeed(); len(others) > 0 && !own.awaited(survey) {
		next := others[0]
		r.Stray.From, r.Since, r.Unseen, r.PeerDown, others = next.Feed, next.Since, next.Unseen, next.PeerDown, others[1:]
	}
	r.Others = others
}
