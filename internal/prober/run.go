package prober

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/prober/lease"
	"changewatch.dev/changewatch/internal/prober/packet"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/prober/spool"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/codec"
)

// Options is what Run needs.
type Options struct {
	VP route.VP
	// Limit and GapLimit are as in Config.
	Limit, GapLimit int
	Dir             string
	SpoolLimit      int64
	Source          packet.Source
	Conn            packet.Conn
	// Sharers, if set, counts the probers that share the budget.
	Sharers func() int
	// Sync makes one attempt to reach the shard's leader, and gives up by itself.
	Sync func(context.Context, *probe.SyncRequest) (*probe.SyncReply, error)
	// Audit, if set, gets an AuditRecord after each sync.
	Audit io.Writer
	Log   *slog.Logger
}

// process is a Core with its socket, disk and clock. The spool and the file of exclusions belong to the call that is under way.
type process struct {
	Options
	core       *Core
	spool      *spool.Spool
	exclusions *exclusionsFile
	audit      AuditRecord
	born       time.Time
	buf        []byte
	// drained is when the sockets were last found empty, and checked when the source addresses were looked for.
	drained, checked lease.Mono
	// counted is when the sharers of the budget were.
	counted lease.Mono

	calling  bool
	outcomes chan outcome
	// meanwhile takes batches to the call under way, to be spooled. spooled is when some last were.
	meanwhile chan []probe.Batch
	spooled   lease.Mono
	// state is the last one logged, and complained is when each kind of warning last was.
	state      string
	contact    time.Time
	complained map[string]time.Time
	// unmatched counts the replies since the last that answered a probe.
	unmatched int
}

type outcome struct {
	reply                            *probe.SyncReply
	callErr, spoolErr, exclusionsErr error
}

// Run probes until ctx ends. It outlasts any fault of the cluster, the network or the disk.
func Run(ctx context.Context, o Options) error {
	disk, found, err := spool.Open(o.Dir, o.VP, o.SpoolLimit)
	if err != nil {
		return err
	}
	if found.Damaged > 0 {
		o.Log.Warn("skipped a damaged part of the spool", "bytes", found.Damaged)
	}
	exclusions, err := openExclusions(o.Dir)
	if err != nil {
		o.Log.Warn("cannot read the exclusions of the last run, which only a restored cluster would ask for", "error", err)
	}
	var nonce [8]byte
	_, _ = rand.Read(nonce[:]) // it never fails
	cfg := Config{
		VP: o.VP, Limit: o.Limit, GapLimit: o.GapLimit, Source: o.Source, Stalled: o.Conn.Stalled, Spooled: found.Batches, Remembered: *exclusions.kept,
		Process: probe.Process{Nonce: binary.BigEndian.Uint64(nonce[:]), Seat: disk.Seat()}, Reserve: true,
	}
	p := &process{
		Options: o, spool: disk, exclusions: exclusions, born: time.Now(), contact: time.Now(),
		outcomes: make(chan outcome, 1), meanwhile: make(chan []probe.Batch), complained: map[string]time.Time{},
	}
	if o.Audit != nil {
		cfg.Acked = func(b probe.Batch) { p.audit.Acked = append(p.audit.Acked, b) }
		cfg.Started = func(order probe.Order) {
			order.Known = nil
			p.audit.Started = append(p.audit.Started, StartedOrder{order, time.Now().UnixNano()})
		}
	}
	p.core = New(cfg)
	o.Log.Info("started", "v4", o.Source.V4, "v6", o.Source.V6, "protocol", o.Source.Flow.Protocol, "spooled_batches", len(found.Batches))
	p.loop(ctx)
	return errors.Join(disk.Keep(p.core.Unacked()), exclusions.keep(p.core.remembered), disk.Close())
}

func (p *process) now() lease.Mono { return time.Since(p.born) }

func (p *process) loop(ctx context.Context) {
	ticker := time.NewTicker(DefaultStep)
	defer ticker.Stop()
	onBeat := time.NewTimer(0) // which may fall between two steps
	defer onBeat.Stop()
	for ctx.Err() == nil {
		p.checkSources()
		p.countSharers()
		p.receive()
		p.send()
		if p.calling {
			p.spoolMeanwhile()
		} else if p.core.Due(p.now()) {
			p.call(ctx)
		} else if wait := p.core.nextSync() - p.now(); wait < DefaultStep && p.core.outbox.beat.known {
			onBeat.Reset(wait)
		}
		select {
		case <-ticker.C:
		case <-onBeat.C:
		case o := <-p.outcomes:
			p.conclude(o)
		}
	}
	if p.calling {
		p.conclude(<-p.outcomes)
	} else {
		p.writeAudit(true)
	}
}

// checkSources notices a lost or replaced address well before a trace could take the silence for a black hole.
func (p *process) checkSources() {
	if p.now()-p.checked < darkSpan/3 {
		return
	}
	p.checked = p.now()
	if source := p.Conn.Follow(p.Source); source != p.Source {
		p.Log.Info("the host has taken to another source address", "v4", source.V4, "v6", source.V6)
		p.Source = source
		p.core.SetSource(p.checked, source)
	}
	for _, source := range []route.Addr{p.Source.V4, p.Source.V6} {
		if source.Answers() {
			p.core.SetSourceFault(p.checked, source, p.Conn.Holds(source))
		}
	}
}

func (p *process) countSharers() {
	if p.Sharers != nil && (p.counted == 0 || p.now()-p.counted >= handover/5) {
		p.counted = p.now()
		p.core.SetSharers(p.counted, p.Sharers())
	}
}

func (p *process) receive() {
	// A flood of other ICMP must not keep the prober from sending.
	const mostAtOnce, worrying = 20_000, 1000
	for range mostAtOnce {
		before := p.now()
		data, age := p.Conn.Receive()
		if data == nil {
			p.drained = before
			return
		}
		reply, ok := p.Source.Flow.Parse(data)
		if !ok || packet.Damaged(data) {
			continue
		}
		reply.Stamp = packet.StampOf(data)
		now := p.now()
		if p.unmatched++; p.core.Receive(min(max(now-age, p.drained), now), reply) {
			p.unmatched = 0
		} else if p.unmatched > worrying {
			p.complain("replies match no probe; a middlebox may be rewriting them, so try another protocol", nil)
		}
	}
}

func (p *process) send() {
	p.core.Held(p.now(), p.Conn.Held())
	for {
		next, ok := p.core.Next(p.now())
		if !ok {
			return
		}
		if !p.Source.For(next.Dest).Answers() {
			p.complain("cannot probe some destinations", fmt.Errorf("there is no source address for %s", next.Dest))
			continue
		}
		p.core.Send(p.now(), next, func(next packet.Probe) error {
			p.buf = p.Source.Append(p.buf[:0], next)
			return p.Conn.Send(p.buf)
		})
	}
}

// call spools and syncs in the background, so that neither a slow disk nor a slow leader holds up packets.
func (p *process) call(ctx context.Context) {
	req := p.core.Request(p.now())
	if req.Warning != "" {
		p.complain("the probes are in trouble", errors.New(req.Warning))
	}
	unacked, remembered := slices.Clone(p.core.Unacked()), p.core.remembered
	p.calling, p.spooled, p.audit.Asked = true, p.now(), time.Now().UnixNano()
	go func() {
		// Batches that cannot be spooled are sent all the same: an acknowledgement is the way to be rid of them.
		o := outcome{spoolErr: p.spool.Keep(unacked), exclusionsErr: p.exclusions.keep(remembered)}
		answered := make(chan struct{})
		go func() {
			o.reply, o.callErr = p.Sync(ctx, &req)
			close(answered)
		}()
		for {
			select {
			case batches := <-p.meanwhile:
				o.spoolErr = p.spool.Keep(batches)
			case <-answered:
				p.outcomes <- o
				return
			}
		}
	}()
}

// spoolMeanwhile saves the results that come while a call hangs.
func (p *process) spoolMeanwhile() {
	const every = 500 * time.Millisecond
	if p.now()-p.spooled < every {
		return
	}
	p.spooled = p.now()
	select {
	case p.meanwhile <- slices.Clone(p.core.Unacked()):
	default: // the disk is still at the last
	}
}

func (p *process) conclude(o outcome) {
	defer p.writeAudit(o.callErr != nil)
	p.calling = false
	problem := ""
	if o.spoolErr != nil {
		problem = "cannot spool results: " + o.spoolErr.Error()
	}
	p.core.SetProblem(problem)
	if o.exclusionsErr != nil {
		p.complain("cannot note the exclusions on disk", o.exclusionsErr)
	}
	if o.callErr != nil {
		// A redirect or an election is routine.
		if time.Since(p.contact) > 3*time.Second {
			p.state = ""
			p.complain("cannot reach the shard's leader", o.callErr)
		}
		return
	}
	p.contact = time.Now()
	p.core.Accept(p.now(), o.reply)
	p.audit.Ordered = len(o.reply.Orders)
	state := "probing"
	switch {
	case problem != "":
		state = "stopped: " + problem
	case o.reply.Epoch == 0:
		state = "waiting: another prober holds this vantage point's lease, or its server is out of touch with the others"
	case p.core.Paused():
		state = "paused"
	}
	if state != p.state {
		p.state = state
		p.Log.Info(state)
	}
}

func (p *process) writeAudit(failed bool) {
	if p.Audit == nil {
		return
	}
	p.audit.VP, p.audit.Answered, p.audit.Failed = p.VP, time.Now().UnixNano(), failed
	data, err := codec.Marshal(&p.audit)
	if err == nil {
		_, err = p.Audit.Write(data)
	}
	if err != nil {
		p.complain("cannot write the audit log", err)
	}
	p.audit = AuditRecord{Started: p.audit.Started[:0]}
}

// complain logs each kind of trouble once in half a minute at most.
func (p *process) complain(what string, err error) {
	if time.Since(p.complained[what]) > 30*time.Second {
		p.complained[what] = time.Now()
		p.Log.Warn(what, "error", err)
	}
}
