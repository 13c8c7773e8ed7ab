// Package bgpls takes a topology from a speaker of BGP-LS (RFC 9552). It is a passive peer in the speaker's own AS, and announces nothing.
package bgpls

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/osrg/gobgp/v4/pkg/packet/bgp"

	"changewatch.dev/changewatch/internal/igp"
)

const (
	// longestHold is the most silence that a session outlasts, and shortestHold the least that BGP allows.
	longestHold, shortestHold = 30 * time.Second, 3 * time.Second
	// A first table with no End-of-RIB is whole once no update has come for wholeAfter.
	wholeAfter = 5 * time.Second
	// A change is passed on once none has followed for quietFor, or after mostDelay.
	quietFor, mostDelay = time.Second, 10 * time.Second
	// OfferEvery is how often a table that stands is offered again, which keeps it fresh.
	OfferEvery = 5 * time.Second
	tick       = 250 * time.Millisecond
)

// ErrMalformed is wrapped by the errors of a speaker that does not keep to the protocol, or to the limits.
var ErrMalformed = errors.New("the speaker cannot be followed")

// Offer is a speaker's topology.
type Offer struct {
	igp.Topology
	By igp.Witness
	// Silence is how long ago the speaker last sent anything. The topology is known to have held only until then.
	Silence time.Duration
}

// Listener is told what a session brings.
type Listener struct {
	// Offer is given the whole topology, or the reason why the table makes none. If it fails, it is called again later.
	Offer func(context.Context, Offer, error) error
	// LeftOut is told of each node or link that a topology has to do without.
	LeftOut func(error)
	// Updated is called for each UPDATE, with whether it had nodes or links.
	Updated func(used bool)
}

type session struct {
	conn net.Conn
	in   *bufio.Reader
	hold time.Duration

	mu    sync.Mutex
	table table
	whole bool
	// unsent is when the oldest change that has not been offered came, or zero, and changed when the latest did.
	unsent, changed time.Time
	heard           time.Time
}

// Serve holds a session until it fails or the connection is closed. Its end withdraws nothing.
func Serve(ctx context.Context, conn net.Conn, l Listener) error {
	s := &session{conn: conn, in: bufio.NewReader(conn), hold: longestHold, table: table{}}
	if err := s.open(); err != nil {
		return err
	}
	var workers sync.WaitGroup
	defer workers.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	defer conn.Close() // which ends a write that waits
	workers.Go(func() { every(ctx, s.hold/3, func() { _ = s.send(bgp.NewBGPKeepAliveMessage()) }) })
	workers.Go(func() { s.offer(ctx, l) })
	for {
		kind, body, err := s.receive()
		if err != nil {
			return err
		}
		s.mu.Lock()
		s.heard = time.Now()
		s.mu.Unlock()
		if kind == bgp.BGP_MSG_UPDATE {
			if err := s.update(body, l); err != nil {
				return s.refuse(bgp.BGP_ERROR_UPDATE_MESSAGE_ERROR, bgp.BGP_ERROR_SUB_OPTIONAL_ATTRIBUTE_ERROR, err)
			}
		}
	}
}

func every(ctx context.Context, period time.Duration, do func()) {
	for ticks := time.Tick(period); ctx.Err() == nil; {
		do()
		select {
		case <-ctx.Done():
		case <-ticks:
		}
	}
}

func (s *session) send(m *bgp.BGPMessage) error {
	data, err := m.Serialize()
	if err == nil {
		_ = s.conn.SetWriteDeadline(time.Now().Add(s.hold)) // the write fails too if this does
		_, err = s.conn.Write(data)
	}
	return err
}

func (s *session) refuse(code, subcode uint8, why error) error {
	_ = s.send(bgp.NewBGPNotificationMessage(code, subcode, nil)) // the session ends either way
	return fmt.Errorf("%w: %w", ErrMalformed, why)
}

func (s *session) receive() (kind uint8, body []byte, err error) {
	_ = s.conn.SetReadDeadline(time.Now().Add(s.hold)) // the read fails too if this does
	head, header := make([]byte, bgp.BGP_HEADER_LENGTH), &bgp.BGPHeader{}
	if _, err := io.ReadFull(s.in, head); err != nil {
		return 0, nil, err
	}
	const marker = 16
	if header.DecodeFromBytes(head) != nil || header.Len > bgp.BGP_MAX_MESSAGE_LENGTH || slices.Min(head[:marker]) != 0xff {
		return 0, nil, s.refuse(bgp.BGP_ERROR_MESSAGE_HEADER_ERROR, bgp.BGP_ERROR_SUB_CONNECTION_NOT_SYNCHRONIZED, errors.New("a header is not BGP's"))
	}
	body = make([]byte, header.Len-bgp.BGP_HEADER_LENGTH)
	if _, err = io.ReadFull(s.in, body); err == nil && header.Type == bgp.BGP_MSG_NOTIFICATION {
		err = fmt.Errorf("the speaker ended the session, with code and subcode %v", body[:min(len(body), 2)])
	}
	return header.Type, body, err
}

// open answers the speaker's OPEN with its own AS, so that there is nothing to configure.
func (s *session) open() error {
	kind, body, err := s.receive()
	if err != nil {
		return err
	}
	theirs, read := readOpening(body)
	if kind != bgp.BGP_MSG_OPEN || !read {
		return s.refuse(bgp.BGP_ERROR_OPEN_MESSAGE_ERROR, 0, errors.New("its first message is no OPEN"))
	}
	// The capability of graceful restart asks for an End-of-RIB (RFC 4724, 2).
	ours := []bgp.ParameterCapabilityInterface{bgp.NewCapMultiProtocol(bgp.RF_LS), bgp.NewCapGracefulRestart(false, false, 0, nil)}
	if theirs.wideAS != 0 {
		ours = append(ours, bgp.NewCapFourOctetASNumber(theirs.wideAS))
	}
	hold := time.Duration(theirs.hold) * time.Second
	if !theirs.linkState {
		return s.refuse(bgp.BGP_ERROR_OPEN_MESSAGE_ERROR, bgp.BGP_ERROR_SUB_UNSUPPORTED_CAPABILITY, errors.New("it does not offer the link-state family"))
	} else if hold < shortestHold {
		return s.refuse(bgp.BGP_ERROR_OPEN_MESSAGE_ERROR, bgp.BGP_ERROR_SUB_UNACCEPTABLE_HOLD_TIME, errors.New("with no hold time, its death would go unnoticed"))
	}
	s.hold = min(hold, longestHold)
	answer, err := bgp.NewBGPOpenMessage(theirs.as, uint16(s.hold/time.Second), s.identifier(netip.AddrFrom4(theirs.id)), []bgp.OptionParameterInterface{bgp.NewOptionParameterCapability(ours)})
	if err != nil {
		return err
	}
	return s.send(answer)
}

// identifier is this end's address, or failing that the last of its bits. It must differ from the speaker's.
func (s *session) identifier(theirs netip.Addr) netip.Addr {
	local, _ := netip.ParseAddrPort(s.conn.LocalAddr().String())
	bytes := local.Addr().As16()
	id := netip.AddrFrom4([4]byte(bytes[12:]))
	for id == theirs || id.IsUnspecified() {
		id = id.Next()
	}
	return id
}

func (s *session) update(body []byte, l Listener) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	used, end, err := s.table.apply(body)
	if s.whole = s.whole || end; used {
		if s.changed = time.Now(); s.unsent.IsZero() {
			s.unsent = s.changed
		}
	}
	if err != nil {
		s.table, s.unsent, s.whole = table{}, time.Time{}, false // what is left of it must not be offered
		return err
	}
	l.Updated(used)
	return nil
}

// offer passes on the table once it is whole and at rest, and again from time to time.
func (s *session) offer(ctx context.Context, l Listener) {
	var topology igp.Topology
	var wrong error
	// vouched is when the speaker had last been heard, by the latest offer.
	var offered, vouched time.Time
	made, witness := false, igp.FirstTable
	every(ctx, tick, func() {
		s.mu.Lock()
		quiet, waiting := time.Since(s.changed), !s.unsent.IsZero()
		s.whole = s.whole || waiting && quiet >= wholeAfter
		if waiting && s.whole && (quiet >= quietFor || time.Since(s.unsent) >= mostDelay) {
			topology, wrong = s.table.topology(l.LeftOut)
			made, offered, s.unsent = true, time.Time{}, time.Time{}
		}
		heard := s.heard
		s.mu.Unlock()
		if !made || time.Since(offered) < OfferEvery && heard.Sub(vouched) < OfferEvery {
			return
		}
		if offered, vouched = time.Now(), heard; l.Offer(ctx, Offer{topology, witness, time.Since(heard)}, wrong) != nil {
			offered, witness = offered.Add(quietFor-OfferEvery), igp.FirstTable // it may be filling again
		} else if wrong == nil {
			witness = igp.Withdrawals
		}
	})
}
