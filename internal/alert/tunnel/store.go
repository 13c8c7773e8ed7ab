package tunnel

import (
	"cmp"
	"context"
	"time"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert/host"
	"changewatch.dev/changewatch/internal/alert/inventory"
	"changewatch.dev/changewatch/internal/igp"
	"changewatch.dev/changewatch/internal/igp/bgpls"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/codec"
)

const (
	// UsualFreshFor is how long a topology that was loaded is good for, unless its request says.
	UsualFreshFor               = time.Hour
	leastFreshFor, mostFreshFor = 10 * time.Second, 366 * 24 * time.Hour
	// feedFreshFor outlasts a speaker's restart.
	feedFreshFor = 2 * time.Minute
	// takeOverAfter is how long a source is silent before a feed takes its place. Two at once would each undo what the other has seen first.
	takeOverAfter = 3 * bgpls.OfferEvery
	loaded        = "`topology load`"
)

// Topologies takes in topologies. It is safe for concurrent use.
type Topologies struct{ *inventory.Book }

// SetTopology replaces the topology, or clears it.
func (s *Topologies) SetTopology(ctx context.Context, req *api.SetTopologyRequest) (*api.Ack, error) {
	if req.GetTopology() == nil {
		for _, key := range []string{inventory.TopologyKey, inventory.HeardKey} {
			if _, err := s.Change(ctx, key, func(route.Time, []byte) ([]byte, error) { return nil, nil }); err != nil {
				return nil, err
			}
		}
		return host.Acked(s.Host.ReadCatalog(ctx, func(*catalog.State) {}))
	}
	t, err := wire.ParseTopology(req.GetTopology())
	freshFor := cmp.Or(req.GetFreshFor().AsDuration(), UsualFreshFor)
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	} else if freshFor < leastFreshFor || freshFor > mostFreshFor {
		return nil, host.Refuse(connect.CodeInvalidArgument, "a topology can be good for %s to a year, not for %s", leastFreshFor, freshFor)
	}
	return host.Acked(s.take(ctx, bgpls.Offer{Topology: t, By: igp.Dump}, inventory.Heard{Source: loaded, FreshFor: freshFor}))
}

// OfferTopology takes a feed's, unless another source is giving one.
func (s *Topologies) OfferTopology(ctx context.Context, source string, o bgpls.Offer) error {
	_, err := s.take(ctx, o, inventory.Heard{Source: source, FreshFor: feedFreshFor})
	return err
}

// take logs the topology before its time, so that none is taken for fresher than it is.
func (s *Topologies) take(ctx context.Context, o bgpls.Offer, from inventory.Heard) (route.Time, error) {
	heard, now, err := s.Setting(ctx, inventory.HeardKey)
	var last inventory.Heard
	_ = codec.Unmarshal(heard, &last) // there may be none
	if err != nil || from.Source != loaded && !follows(last, from.Source, now.Add(-o.Silence), now) {
		return now, err
	}
	from.At, err = s.Change(ctx, inventory.TopologyKey, func(now route.Time, old []byte) ([]byte, error) {
		return s.follow(old, last, o.Topology, o.By, from.Source, now)
	})
	if err != nil {
		return 0, err
	}
	from.At = from.At.Add(-o.Silence)
	return s.Change(ctx, inventory.HeardKey, func(route.Time, []byte) ([]byte, error) { return codec.Marshal(from) })
}

// follows reports whether a speaker that was last heard at some time is the one to go by.
// One that has restarted may have left a dead session under the same name, whose table is the older.
func follows(last inventory.Heard, source string, heard, now route.Time) bool {
	if source == last.Source {
		return now.Sub(heard) < bgpls.OfferEvery || heard > last.At
	}
	return now.Sub(last.At) >= takeOverAfter && now.Sub(heard) < takeOverAfter && heard > last.At
}

// follow returns the record that a topology makes of the last. A link that has left while that was stale is a fault all the same.
func (s *Topologies) follow(old []byte, last inventory.Heard, t igp.Topology, by igp.Witness, source string, now route.Time) (_ []byte, err error) {
	var r igp.Record
	_ = codec.Unmarshal(old, &r) // there may be none
	if source == loaded {
		r = r.ComparableTo(t)
	}
	if s.Host.Mixed() { // or servers would infer different ways
		t = t.Flat()
	}
	if source != last.Source {
		by = min(by, igp.Dump) // the other may have known more areas
	}
	next, err := r.With(t, by, last.At, now)
	if last.Stale(now) {
		if next, err = r.With(t, igp.FirstTable, last.At, now); err != nil {
			next, err = igp.Record{Topology: t}, nil
		}
	}
	if err != nil {
		return nil, host.Refuse(connect.CodeFailedPrecondition, "nothing was changed, since %w. If the network has shrunk so, run `changewatch topology clear` first", err)
	}
	return codec.Marshal(next)
}
