package lead

import (
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
	"changewatch.dev/changewatch/internal/store/watched"
)

// punctual is how soon one call follows another that was answered.
const punctual = time.Second

// hear appends what a call says of its prober's watching. The tray must be locked.
// A call may have waited long in a socket, so it vouches only for the moment when it was made,
// and only once the prober has set its clock by this leader's.
func (l *Leader) hear(all []shard.Heard, now route.Time, call *probe.SyncRequest) []shard.Heard {
	if call.Now == 0 || call.Term != l.cfg.Term {
		return all
	}
	heard := shard.Heard{VP: call.VP, At: min(call.Now, now), Doing: l.doing(call), Severed: call.Severed, Sourceless: l.sourceless(call)}
	if l.state.Follows(roster.ThirdVersion) {
		heard.Quiet = min(max(call.Quiet, 0), probe.NoticeWithin)
	}
	if vp := l.state.VP(call.VP); vp != nil && !vp.Stops.Unheard(heard.At) {
		switch {
		case vp.Stops.Unheard(now) && heard.At.Sub(vp.Stops.Reported) > punctual:
			return all // it would split the silence into two that are each too short to count
		case vp.Stops.Doing == watched.Watching && vp.Stops.Reported < call.Idled:
			idle := heard
			idle.At, idle.Doing, idle.Quiet = min(call.Idled, heard.At), watched.Idle, 0
			all = append(all, idle)
		}
	}
	return append(all, heard)
}

// doing returns what a call shows its prober to be doing. The tray must be locked.
func (l *Leader) doing(call *probe.SyncRequest) watched.Reason {
	switch {
	case !call.Measuring():
		return watched.Blind
	case l.tray.news.rules.Pauses(call.VP):
		return watched.Paused
	case call.Idle:
		return watched.Idle
	case call.CutOff:
		return watched.CutOff
	}
	return watched.Watching
}

// exclusions are those of the shard's first destinations that a version of the rules excludes.
type exclusions struct {
	version uint64
	tested  int
	dests   *roaring.Bitmap
	// allowed holds the others, of IPv4 and of IPv6.
	allowed [2]roaring.Bitmap
	// logged is the shard's own set, when it was last found to be the same.
	logged *roaring.Bitmap
}

// exclusions returns the excluded destinations for the next entry, or nil if the log has them. The tray must be locked.
func (l *Leader) exclusions() *roaring.Bitmap {
	x, rules, table := &l.tray.excluded, l.tray.news.rules, l.state.Table()
	if x.dests == nil || x.version != rules.ExcludedVersion {
		*x = exclusions{version: rules.ExcludedVersion, dests: roaring.New()}
	}
	for ; x.tested < table.Dests(); x.tested++ {
		switch dest := table.Addr(routeset.Dest(x.tested)); {
		case rules.Excludes(dest):
			x.dests.AddInt(x.tested)
			x.logged = nil
		case dest.IP().Is4():
			x.allowed[0].AddInt(x.tested)
		default:
			x.allowed[1].AddInt(x.tested)
		}
	}
	if own := l.state.Excluded(); x.logged == own || x.dests.Equals(own) {
		x.logged = own
		return nil
	}
	x.dests.RunOptimize()
	return x.dests.Clone()
}

// unwatched returns the IP versions over which a vantage point surely has no path to probe. The tray must be locked.
func (l *Leader) unwatched(vp *shard.VantagePoint) (versions probe.IPVersions) {
	x := &l.tray.excluded
	for i := range x.allowed {
		if x.tested == l.state.Table().Dests() && !x.allowed[i].Intersects(vp.Routes.Tracked()) {
			versions |= probe.IPv4 << i
		}
	}
	return versions
}

// sourceless returns the IP version, if any, over which a vantage point has routes to watch but its prober has no address. The tray must be locked.
func (l *Leader) sourceless(call *probe.SyncRequest) probe.IPVersions {
	vp := l.state.VP(call.VP)
	if vp == nil || call.About.V4.Answers() == call.About.V6.Answers() { // one that names neither is not bound to an address
		return 0
	}
	version, dests := probe.IPv4, &l.tray.excluded.allowed[0]
	if call.About.V4.Answers() {
		version, dests = probe.IPv6, &l.tray.excluded.allowed[1]
	}
	if dests.AndCardinality(vp.Routes.Tracked()) == dests.AndCardinality(vp.Routes.Unrouted()) {
		return 0
	}
	return version
}

var noSource = map[probe.IPVersions]string{
	probe.IPv4: "it has no IPv4 source address, so its IPv4 paths are not watched",
	probe.IPv6: "it has no IPv6 source address, so its IPv6 paths are not watched",
}
