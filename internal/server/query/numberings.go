package query

import (
	"context"
	"crypto/sha256"
	"slices"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/shard"
)

// A new follower needs each shard's numbering of its destinations, which is 40 million addresses in a large cluster.
// But most shards met them in the same order. So a run of one shard's is sent, and the others say only whether theirs is the same.

// numbersAtOnce is the most destinations that one shard's part of an update numbers.
const numbersAtOnce = 16_384

// numbersThatFit returns how many destinations go in one update, which is one at least if there are any, and the room that is left.
func numbersThatFit(dests []route.Addr, room int) (n, left int) {
	for ; n < len(dests) && (n == 0 || room > 0); n++ {
		if dests[n].IP().Is4() {
			room -= 2 + len("255.255.255.255")
		} else {
			room -= 2 + len("ffff:ffff:ffff:ffff:ffff:ffff:ffff:ffff")
		}
	}
	return n, room
}

func takesAlike(ctx context.Context) bool {
	call, ok := connect.CallInfoForHandlerContext(ctx)
	return ok && call.RequestHeader().Get(api.AlikeHeader) != ""
}

// run stands for a part of a numbering.
type run struct {
	First, Length int
	Digest        [sha256.Size]byte
}

func runOf(first int, dests []route.Addr) run {
	digest, buf := sha256.New(), make([]byte, 0, 4096)
	for some := range slices.Chunk(dests, cap(buf)/len(route.Silent)) {
		for _, dest := range some {
			buf = append(buf, dest[:]...)
		}
		digest.Write(buf)
		buf = buf[:0]
	}
	return run{first, len(dests), [sha256.Size]byte(digest.Sum(nil))}
}

// pattern is a run with its destinations.
type pattern struct {
	Run   run
	Dests []route.Addr
}

type patternQuestion struct{ First, Room int }

var patternOp = newOp("pattern", func(r *read, q *patternQuestion) (*pattern, error) {
	dests, err := r.numbered()
	dests = dests[min(max(q.First, 0), len(dests)):]
	n, _ := numbersThatFit(dests, q.Room)
	return &pattern{runOf(q.First, dests[:n]), dests[:n]}, err
})

func (r *read) numbered() (dests []route.Addr, err error) {
	err = r.hold(func(s *shard.State) error {
		_, dests = s.Table().Numbered()
		return nil
	})
	return dests, err
}

// has reports whether a shard numbers its destinations as a run does.
func (r *read) has(like run) (same bool, err error) {
	dests, err := r.numbered()
	if err != nil || like.First < 0 || like.Length <= 0 || like.Length > len(dests)-like.First {
		return false, err
	}
	err = r.work(func() error {
		same = runOf(like.First, dests[like.First:][:like.Length]) == like
		return nil
	})
	return same, err
}

// patternFor returns a long run, with its Numbering, if two shards have more to number than their parts of an update hold, and begin alike.
func (a *answer) patternFor(parts []*api.MembershipUpdate) (*run, *api.Numbering, error) {
	var behind *api.Numbering
	var seen []*api.Numbering
	for _, part := range parts {
		if behind == nil && part.GetMore() && len(part.GetNumberings()) > 0 && len(part.GetAccounts()) == 0 {
			n := part.GetNumberings()[0]
			if slices.ContainsFunc(seen, func(other *api.Numbering) bool {
				return other.GetFirst() == n.GetFirst() && slices.Equal(other.GetDestinations(), n.GetDestinations())
			}) {
				behind = n
			}
			seen = append(seen, n)
		}
	}
	if behind == nil {
		return nil, nil, nil
	}
	p, err := patternOp.ask(a, int(behind.GetShard()), &patternQuestion{int(behind.GetFirst()), a.updateBytes / 2})
	if err != nil || len(p.Dests) == 0 {
		return nil, nil, err
	}
	return &p.Run, &api.Numbering{Shard: behind.GetShard(), First: behind.GetFirst(), Destinations: wire.Addrs(p.Dests)}, nil
}
