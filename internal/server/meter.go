package server

import (
	"context"
	"sync"
	"time"

	"changewatch.dev/changewatch/internal/quality"
	"changewatch.dev/changewatch/internal/server/link"
	"changewatch.dev/changewatch/internal/store/shard"
)

const readMeter link.Method[quality.Question, quality.Report] = PeerPath + "ReadMeter"

// meterWait is how long a minute's figures wait for a shard. One server that leads the full size takes 20 s over its reports.
const meterWait = 45 * time.Second

// ReadMeters implements delay.Meters.
func (s *Server) ReadMeters(ctx context.Context, ask func(shard int) *quality.Question) []*quality.Report {
	ctx, cancel := context.WithTimeout(ctx, meterWait)
	defer cancel()
	reports := make([]*quality.Report, s.replicas.Shards())
	var calls sync.WaitGroup
	for i, l := range s.leaders.All()[:len(reports)] {
		calls.Go(func() {
			if r, err := callLeader(ctx, s, &l.shard.member, readMeter, s.readMeterHere, ask(i)); err == nil {
				reports[i] = r
			} else {
				s.cfg.Log.Debug("a minute's delay and loss will lack a shard", "shard", i, "cause", err)
			}
		})
	}
	calls.Wait()
	return reports
}

func (s *Server) readMeterHere(_ context.Context, q *quality.Question) (r *quality.Report, err error) {
	l, err := s.leaderOfShard(q.Shard)
	if err != nil {
		return nil, err
	}
	s.metering.Lock()
	defer s.metering.Unlock()
	o := l.office.Load()
	if o != nil {
		err = s.contain("meter", func() {
			r = o.meter.Report(q, func(read func(*shard.State)) { _ = o.during(func() { read(o.shard.state) }) }, s.replicas.Catalog)
		})
	}
	if o == nil || !o.term.live() { // which is why a read would have failed
		return nil, l.shard.notLeader()
	}
	return r, err
}
