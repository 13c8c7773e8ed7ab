package impact

import (
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert/digest"
	"changewatch.dev/changewatch/internal/alert/host"
	"changewatch.dev/changewatch/internal/alert/inventory"
	"changewatch.dev/changewatch/internal/alert/recovery"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/asn"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/catalog"
)

const (
	// An answer starts on no further event after effectsWithin, and works on effectsAtOnce side by side.
	effectsWithin = time.Second
	effectsAtOnce = 4
	// An effect is kept while its event's counts stand still, since new routes may still come.
	// That of a large event is kept for a moment even while they move, and scaled to them.
	keepOpenEffect    = 10 * time.Second
	keepClosedEffect  = 5 * time.Minute
	keepMovingEffect  = 3 * time.Second
	mostEffectsKept   = 4096
	RankedInHeadlines = 3
	RoundsAssessed    = 10
)

// effectKey names the paths that an effect is about.
type effectKey struct {
	event  uint64
	round  uint32
	filter [sha256.Size]byte
	// bare says that who is hit is left out.
	bare bool
	naming
}

// naming is the editions of what filters pick by, and what those who are hit are called by.
type naming struct {
	labels  *catalog.LabelsEdition
	weights *catalog.Weights
	origins *asn.Table
}

// standing is the counts by which an effect is known to be out of date.
type standing struct {
	reported, verified uint32
	closed             bool
}

type keptEffect struct {
	at time.Time
	standing
	*api.Effect
}

// effects remembers the effects of listed events, since pages and streams ask for them again and again.
type effects struct {
	mu     sync.Mutex
	kept   map[effectKey]keptEffect
	naming naming
	// turns has a channel for each effect that is being worked out, which is closed at the end.
	turns sync.Map
}

// awaitTurn lets one caller at a time work on an effect, so that the others find it kept.
func (c *effects) awaitTurn(ctx context.Context, key effectKey) (end func(), err error) {
	for own := make(chan struct{}); ; {
		other, taken := c.turns.LoadOrStore(key, own)
		if !taken {
			return func() { c.turns.Delete(key); close(own) }, nil
		}
		select {
		case <-other.(chan struct{}):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (c *effects) get(key effectKey, now standing) *api.Effect {
	c.mu.Lock()
	defer c.mu.Unlock()
	k, found := c.kept[key]
	switch age := time.Since(k.at); {
	case !found || k.closed != now.closed:
	case k.standing == now && (age < keepOpenEffect || now.closed && age < keepClosedEffect):
		return scaled(k.Effect, now.reported)
	case age < keepMovingEffect && k.reported > host.SampleSize && max(k.reported, now.reported)/5*4 < min(k.reported, now.reported):
		return scaled(k.Effect, now.reported)
	}
	return nil
}

func (c *effects) put(key effectKey, now standing, x *api.Effect) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.kept == nil || len(c.kept) >= mostEffectsKept || c.naming != key.naming { // old tables must not be held for good
		c.kept, c.naming = map[effectKey]keptEffect{}, key.naming
	}
	c.kept[key] = keptEffect{time.Now(), now, x}
}

// scaled returns a copy of an effect for another number of paths.
func scaled(x *api.Effect, paths uint32) *api.Effect {
	out := proto.CloneOf(x)
	scale := func(n uint32) uint32 {
		return uint32((uint64(n)*uint64(paths) + uint64(x.GetPaths()) - 1) / uint64(max(x.GetPaths(), 1)))
	}
	if paths != x.GetPaths() && x.GetPaths() > 0 {
		out.Unreachable, out.Unknown, out.Measured = scale(x.GetUnreachable()), scale(x.GetUnknown()), min(x.GetMeasured(), paths)
		for _, n := range []*uint32{out.Healed, out.AlreadyUnreachable, out.NeverAnswered, out.OffCause} {
			if n != nil {
				*n = scale(*n)
			}
		}
		if out.Slower != nil {
			out.Slower.Paths = scale(out.Slower.Paths)
		}
	}
	out.Paths = paths
	return out
}

// AddEffects fills in the effects of as many listed events as it has time for, and returns their number.
func (d *Assessor) AddEffects(ctx context.Context, events []*api.Event, filter *api.PathFilter) (int, error) {
	var group errgroup.Group
	group.SetLimit(effectsAtOnce)
	n := 0
	for began := time.Now(); n < len(events) && (n == 0 || time.Since(began) < effectsWithin); n++ {
		if e := events[n]; e.GetMergedInto() == 0 {
			group.Go(func() error { return d.addEffect(ctx, e, filter) })
		}
	}
	return n, group.Wait()
}

func (d *Assessor) keyOf(ctx context.Context, e *api.Event, filter *api.PathFilter) (effectKey, error) {
	spelt, _ := proto.MarshalOptions{Deterministic: true}.Marshal(filter) // it was decoded a moment ago
	key := effectKey{event: e.GetId(), round: e.GetRound()}
	_, err := d.Host.ReadCatalog(ctx, func(c *catalog.State) {
		key.naming = naming{c.LabelsEdition(), c.Weights(), c.Origins()}
		if wanted, all := filter.GetVantagePointLabels(), c.Rules().VPs; len(wanted) > 0 { // a label may move to another vantage point
			spelt = fmt.Append(spelt, slices.DeleteFunc(slices.Sorted(maps.Keys(all)), func(vp route.VP) bool { return !wire.HasLabels(all[vp].Labels, wanted) }))
		}
	})
	key.filter = sha256.Sum256(spelt)
	return key, err
}

func (d *Assessor) addEffect(ctx context.Context, e *api.Event, filter *api.PathFilter) error {
	if e.GetAtAsn() {
		filter = proto.CloneOf(filter)
		filter.Asn = 0
	}
	key, err := d.keyOf(ctx, e, filter)
	if err != nil {
		return err
	}
	now := standing{e.GetTally().GetReported(), e.GetTally().GetStates()["changed"], e.GetClosedAt() != nil}
	for _, r := range slices.Backward(e.GetRounds()) {
		if r.GetPaths() > 0 {
			if r.GetNumber() != key.round {
				key.round, now = r.GetNumber(), standing{reported: r.GetPaths(), closed: true}
			}
			break
		}
	}
	end, err := d.effects.awaitTurn(ctx, key)
	if err != nil {
		return err
	}
	defer end()
	if e.Effect = d.effects.get(key, now); e.Effect != nil || now.reported == 0 {
		return nil
	}
	res, err := d.Host.GetEvent(ctx, &api.GetEventRequest{Id: key.event, Round: key.round, Filter: filter, Top: RankedInHeadlines})
	var sample digest.Sample
	if err == nil {
		sample, _, err = d.Sample(ctx, res.GetEvent(), filter)
	}
	if connect.CodeOf(err) == connect.CodeNotFound || err == nil && res.GetMergedFrom() != 0 {
		return nil // it has been merged or forgotten since it was listed
	} else if err != nil {
		return err
	}
	x := d.effectOf(sample, res)
	d.effects.put(key, now, x)
	e.Effect = scaled(x, now.reported)
	return nil
}

func (d *Assessor) effectOf(sample digest.Sample, res *api.GetEventResponse) *api.Effect {
	x := sample.EffectOf(res)
	if x.Unreachable > 0 && x.Unreachable < x.Paths {
		x.Hit = sample.CutOff(x.Paths, d.directory())
	}
	if c := res.GetEvent().GetCause(); c.GetKind() == api.CauseKind_CAUSE_KIND_ROUTER && !c.GetSure() && !c.GetHidden() && len(c.GetEnds()) > 0 && x.Unreachable > 0 {
		inv := d.Annotator().Inventory // without which a router's other addresses are not known
		if router := inv.Ports[inventory.AddrOf(c.GetEnds()[0])].Router; router != "" {
			if off := sample.Avoiding(x.Paths, inv.Own(router)); off > x.Paths/10 {
				x.OffCause = &off
			}
		}
	}
	return x
}

// Assess fills in a ranked event's effect and, if it is closed, its recovery. It returns the sample that they rest on.
func (d *Assessor) Assess(ctx context.Context, res *api.GetEventResponse, filter *api.PathFilter) (digest.Sample, error) {
	e := res.GetEvent()
	sample, paths, err := d.Sample(ctx, e, filter)
	if err != nil {
		return nil, err
	}
	paths = paths[:len(sample.Even())]
	if e.Effect = d.effectOf(sample, res); e.GetClosedAt() != nil && len(paths) > 0 {
		if res.Recovery, err = recovery.Estimate(ctx, d.Client, e, filter, paths); err != nil {
			return nil, err
		}
	}
	return sample, d.assessRounds(ctx, e, filter)
}

// assessRounds says what each of a flap's latest rounds did, lest a mild one hide an earlier that cut paths off.
func (d *Assessor) assessRounds(ctx context.Context, e *api.Event, filter *api.PathFilter) error {
	var group errgroup.Group
	group.SetLimit(effectsAtOnce)
	for _, r := range e.GetRounds()[max(len(e.GetRounds())-RoundsAssessed, 0):] {
		switch {
		case e.GetRound() < 2 || r.GetPaths() == 0:
		case r.GetNumber() == e.GetRound():
			r.Effect = proto.CloneOf(e.GetEffect())
			r.Effect.Hit = nil
		default:
			group.Go(func() (err error) {
				r.Effect, err = d.pastEffect(ctx, inRound(e.GetId(), r), filter)
				return err
			})
		}
	}
	return group.Wait()
}

// inRound returns as much of an event as reading one of its rounds takes.
func inRound(id uint64, r *api.Round) *api.Event {
	return &api.Event{Id: id, Round: r.GetNumber(), BeganAt: r.GetBeganAt(), ClosedAt: r.GetClosedAt(), Cause: r.GetCause(), Tally: &api.Tally{Reported: r.GetPaths()}}
}

func (d *Assessor) pastEffect(ctx context.Context, then *api.Event, filter *api.PathFilter) (*api.Effect, error) {
	key, err := d.keyOf(ctx, then, filter)
	if err != nil {
		return nil, err
	}
	now := standing{reported: then.GetTally().GetReported(), closed: true}
	key.bare = true
	if x := d.effects.get(key, now); x != nil {
		return x, nil
	}
	sample, _, err := d.Sample(ctx, then, filter)
	if connect.CodeOf(err) == connect.CodeNotFound {
		return nil, nil // it has just been forgotten
	} else if err != nil {
		return nil, err
	}
	x := sample.EffectOf(&api.GetEventResponse{Event: then})
	d.effects.put(key, now, x)
	return proto.CloneOf(x), nil
}
