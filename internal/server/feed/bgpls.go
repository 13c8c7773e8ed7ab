package feed

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"changewatch.dev/changewatch/internal/igp"
	"changewatch.dev/changewatch/internal/igp/bgpls"
)

// mostSpeakers bounds the memory of their tables, at some tens of MiB each.
const mostSpeakers = 8

// Topologies is where those go that BGP-LS brings.
type Topologies interface {
	OfferTopology(ctx context.Context, source string, t igp.Topology, by igp.Witness) error
}

// RunBGPLS serves that feed until ctx ends. The server has the name given.
func (f *Feeds) RunBGPLS(ctx context.Context, server string, to Topologies) {
	if f.bgpls.listener == nil {
		return
	}
	defer context.AfterFunc(ctx, func() { _ = f.bgpls.listener.Close() })()
	speakers := semaphore.NewWeighted(mostSpeakers)
	f.accept(ctx, f.bgpls, func(from netip.Addr, conn io.Reader) error {
		if !speakers.TryAcquire(1) {
			f.refuse(f.bgpls.name, from)
			return fmt.Errorf("a server takes %d speakers", mostSpeakers)
		}
		defer speakers.Release(1)
		err := bgpls.Serve(ctx, conn.(net.Conn), f.speakerAt(from, server, to))
		if errors.Is(err, bgpls.ErrMalformed) {
			f.metrics.message(f.bgpls.name, malformed)
		}
		return err
	})
}

func (f *Feeds) speakerAt(from netip.Addr, server string, to Topologies) bgpls.Listener {
	complaints := rate.Sometimes{Interval: time.Minute}
	return bgpls.Listener{
		Updated: func(had bool) { f.metrics.message(f.bgpls.name, map[bool]outcome{true: used, false: ignored}[had]) },
		Offer: func(ctx context.Context, t igp.Topology, by igp.Witness, err error) error {
			ctx, cancel := context.WithTimeout(ctx, bgpls.OfferEvery)
			defer cancel()
			if err == nil {
				err = to.OfferTopology(ctx, fmt.Sprintf("BGP-LS from %s at %s", from, server), t, by)
			}
			if err != nil {
				complaints.Do(func() { f.log.Warn("a speaker's topology was not taken", "from", from, "cause", err) })
			}
			return err
		},
	}
}
