package server

import (
	"context"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"changewatch.dev/changewatch/internal/replica"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/link"
	"changewatch.dev/changewatch/internal/server/succession"
	"changewatch.dev/changewatch/internal/store/shard"
)

const (
	callSource link.Method[succession.Call, succession.Reply] = PeerPath + "Succession"
	askKept    link.Method[keptQuestion, kept]                = PeerPath + "ProbersKept"
)

const (
	// countWait leaves time to answer the call that asked for the count.
	countWait = 500 * time.Millisecond
	// probersReturn is how long after a start they may take to call again.
	probersReturn = 30 * time.Second
)

func (s *Server) watchSuccession() *succession.Watch {
	return &succession.Watch{
		View: s.successionView, Kept: s.probersKept, Came: s.probersCame, Now: s.replicas.mono, Log: s.cfg.Log,
		File: filepath.Join(s.cfg.Dir, "replaced"),
		Call: func(ctx context.Context, address string, call *succession.Call) (*succession.Reply, error) {
			if err := s.cfg.mayServe(address); err != nil {
				return nil, err
			}
			return callSource.Call(ctx, s.peers, address, call)
		},
	}
}

func (s *Server) successionView() succession.View {
	status, source := s.Node().Status(), s.Node().Source()
	v := succession.View{
		Name: s.cfg.Advertise, Keyed: s.cfg.key != nil, Cluster: status.Cluster, Works: status.Groups[replica.Catalog].Leader != "",
		Source: source.Cluster, SourceMembers: source.Servers,
	}
	for _, server := range status.Servers {
		if v.Members = append(v.Members, server.Name); server.Up {
			v.Up = append(v.Up, server.Name)
		}
	}
	if at, _ := s.firstCalled(status.Cluster); at != 0 {
		v.InUse, v.Since, v.For = true, at, s.replicas.Now().Sub(at)
	}
	return v
}

type keptQuestion struct {
	Shard int        `cbor:"1,keyasint"`
	Since route.Time `cbor:"2,keyasint"`
}

// kept counts the probers that have called for most of the time: those that do now, and those that may yet find a server that has just started.
type kept struct {
	Calling  int `cbor:"1,keyasint"`
	Expected int `cbor:"2,keyasint"`
}

// probersKept asks each shard's leader, and falls back on the copy here.
func (s *Server) probersKept(ctx context.Context, since route.Time) (n int, sure bool) {
	ctx, cancel := context.WithTimeout(ctx, countWait)
	defer cancel()
	shards := s.replicas.shards.All()[:s.replicas.Shards()]
	counts := make([]*kept, len(shards))
	var group errgroup.Group
	for i, sh := range shards {
		group.Go(func() (err error) {
			if counts[i], err = callLeader(ctx, s, &sh.member, askKept, s.keptHere, &keptQuestion{i, since}); err != nil {
				counts[i] = s.keptBy(sh, since)
			}
			return err
		})
	}
	sure = group.Wait() == nil
	var expected int
	for _, count := range counts {
		n, expected = n+count.Calling, expected+count.Expected
	}
	return n + max(expected-1, 0), sure // they may have gone to the rival since, which therefore wins a tie
}

func (s *Server) keptHere(ctx context.Context, q *keptQuestion) (*kept, error) {
	l, err := s.leaderOfShard(q.Shard)
	if err == nil {
		_, err = s.replicas.FreshShard(ctx, q.Shard)
	}
	if err != nil {
		return nil, err
	}
	return s.keptBy(l.shard, q.Since), nil
}

func (s *Server) keptBy(sh *shardReplica, since route.Time) *kept {
	now := max(s.replicas.Now(), route.TimeOf(s.cfg.WallClock())) // just after a start, the cluster's clock may stand where its log ends
	count := &kept{}
	sh.read(func() {
		for _, vp := range sh.state.VPs() {
			switch {
			case vp.Heard <= since || vp.Stops.Away(since, now) >= now.Sub(since)/2:
			case now.Sub(vp.Heard) < shard.UnheardAfter:
				count.Calling++
			case s.replicas.mono() < probersReturn:
				count.Expected++
			}
		}
	})
	return count
}

func (s *Server) probersCame(ctx context.Context, since route.Time) (came int, err error) {
	v := s.survey(ctx, statusWait)
	if v.refusal != nil {
		return 0, v.refusal
	}
	for _, census := range v.censuses {
		for _, vp := range census.VPs {
			if vp.Heard >= since {
				came++
			}
		}
	}
	return came, nil
}
