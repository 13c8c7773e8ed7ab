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

	"changewatch.dev/changewatch/internal/igp/bgpls"
)

// mostSpeakers bounds the memory of their tables, at some tens of MiB each.
const mostSpeakers = 8

// Topologies is where those go that BGP-LS brings.
type Topologies interface {
	OfferTopology(ctx context.Context, source string, o bgpls.Offer) error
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
	complaints, omissions := rate.Sometimes{Interval: time.Minute}, rate.Sometimes{First: 10, Interval: time.Minute}
	return bgpls.Listener{
		Updated: func(had bool) { f.metrics.message(f.bgpls.name, map[bool]outcome{true: used, false: ignored}[had]) },
		LeftOut: func(why error) {
			omissions.Do(func() { f.log.Warn("a part of a speaker's table is left out", "from", from, "cause", why) })
		},
		Offer: func(ctx context.Context, o bgpls.Offer, err error) error {
			ctx, cancel := context.WithTimeout(ctx, bgpls.OfferEvery)
			defer cancel()
			if err == nil {
				err = to.OfferTopology(ctx, fmt.Sprintf("BGP-LS from %s at %s", from, server), o)
			}
			if err != nil {
				complaints.Do(func() { f.log.Warn("a speaker's topology was not taken", "from", from, "cause", err) })
			}
			return err
		},
	}
}
