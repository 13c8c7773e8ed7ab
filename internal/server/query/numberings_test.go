package query_test

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/client"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/query"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/shard"
)

// followAnew returns a new follower's whole copy, and what it was sent.
func followAnew(t failer, next func(*api.MembershipRequest) (*api.MembershipUpdate, error), most int) (members *client.Members, updates, bytes int) {
	members = &client.Members{}
	for more := true; more; updates++ {
		u := must(next(&api.MembershipRequest{Cursor: members.Cursor}))
		more, bytes = u.GetMore(), bytes+proto.Size(u)
		want(t, "the update fits", proto.Size(u) <= most, true)
		u.FillNumberings()
		want(t, "error", members.Apply(u), nil)
	}
	return members, updates, bytes
}

func TestShardsThatNumberAlikeAreNumberedOnce(t *testing.T) {
	const shards, dests, room = 16, 3000, 24_000
	var moved []string
	still := scattered(shards, dests, func(vp route.VP, i int) { moved = append(moved, fmt.Sprint(vp, farDest(i))) })
	// Two that began like the rest go on each in its own way, and so does one that is longer.
	for index, more := range map[int][]int{1: {dests, dests + 1}, 2: {dests + 1, dests}, 4: {dests, dests + 1, dests + 2}} {
		e := shard.Entry{Now: start}
		for _, i := range more {
			e.Records = append(e.Records, route.Record{VP: vpName(2 * index), Dest: farDest(i), Trace: route.Trace{Route: via(west, 0), At: start.Add(-time.Hour)}})
		}
		_, rows := shard.NewInMemory()
		still.States[index].Do(&e, rows)
	}
	s := query.New(member{Still: still, calls: new(atomic.Int64)})
	s.LimitUpdates(room)
	_, _, plain := followAnew(t, func(req *api.MembershipRequest) (*api.MembershipUpdate, error) {
		return s.GetMembership(t.Context(), req)
	}, room*4/3)
	members, _, bytes := followAnew(t, func(req *api.MembershipRequest) (*api.MembershipUpdate, error) {
		return s.MembershipAlike(t.Context(), req)
	}, room*4/3)
	for index, state := range still.States {
		_, numbered := state.Table().Numbered()
		want(t, fmt.Sprint("the numbering of shard ", index), slices.Equal(members.Destinations[uint32(index)], wire.Addrs(numbered)), true)
	}
	var got []string
	for vp, dest := range members.Paths(1, api.PathState_PATH_STATE_INFERRED_CHANGED) {
		got = append(got, fmt.Sprint(route.VP(vp), addr(dest)))
	}
	want(t, "the paths", slices.Equal(slices.Sorted(slices.Values(got)), slices.Sorted(slices.Values(moved))), true)
	if bytes > plain/2 { // a quarter of the shards are like no other
		t.Errorf("%d bytes were sent, and %d without the header", bytes, plain)
	}
}

func BenchmarkNewFollower(b *testing.B) {
	still := scattered(3, 250_000, func(route.VP, int) {})
	still.States = slices.Repeat(still.States[:1], 48)
	s := query.New(member{Still: still, calls: new(atomic.Int64)})
	for name, next := range map[string]func(context.Context, *api.MembershipRequest) (*api.MembershipUpdate, error){"each": s.GetMembership, "alike": s.MembershipAlike} {
		b.Run(name, func(b *testing.B) {
			var updates, bytes int
			for b.Loop() {
				_, updates, bytes = followAnew(b, func(req *api.MembershipRequest) (*api.MembershipUpdate, error) { return next(b.Context(), req) }, 4<<20)
			}
			b.ReportMetric(float64(updates), "updates")
			b.ReportMetric(float64(bytes)/1e6, "MB")
		})
	}
}
