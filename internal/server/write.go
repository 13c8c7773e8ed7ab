package server

import (
	"context"
	"crypto/rand"
	"errors"
	"sync"
	"time"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/internal/server/link"
	"changewatch.dev/changewatch/internal/server/wanted"
)

// A write can be held up for any time on its way, in a socket or a paused server, while its caller gives up and makes
// others. So the leader first gives it a place in line, and only then asks whether it is still wanted. If it is, whatever
// the caller sends afterwards comes behind it. No clock has a part in that. Each write is granted once, so no copy lands too.

// takeOffer is a leader's call back to the server that passed a write on.
const takeOffer link.Method[string, struct{}] = PeerPath + "TakeOffer"

// takeWait is how long a write may hold up the line while its sender does not answer.
const takeWait = 2 * time.Second

// passed is a write on its way to a leader.
type passed[Req any] struct {
	From    string `cbor:"1,keyasint"`
	Offer   string `cbor:"2,keyasint"`
	Request Req    `cbor:"3,keyasint"`
}

// offer is one attempt to have a leader make a write.
type offer struct {
	call context.Context

	mu               sync.Mutex
	taken, withdrawn bool
	unwanted         error
}

var errWithdrawn = unavailable("the write was withdrawn, or has been taken already")

// take gives leave to make the write, once at most.
func (o *offer) take(context.Context) error {
	ctx, cancel := context.WithTimeout(o.call, takeWait)
	defer cancel()
	err := wanted.Check(ctx)
	if err != nil && ctx.Err() != nil {
		err = unavailable("the write could not be confirmed in time, and was not stored")
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	switch {
	case o.taken || o.withdrawn:
		return errWithdrawn
	case err != nil:
		if o.call.Err() == nil {
			o.unwanted = err
		}
		return errWithdrawn
	}
	o.taken = true
	return nil
}

// withdraw ends the attempt. It makes a failure final unless the write is still wanted, and surely not stored.
func (o *offer) withdraw(failure error) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.withdrawn = true
	switch {
	case failure == nil:
		return nil
	case o.unwanted != nil:
		return final{o.unwanted}
	case connect.CodeOf(failure) == connect.CodeAborted:
		return unavailable("%s", failure.Error())
	case !o.taken:
		return failure
	case isOurs(failure):
		return final{plain(failure)}
	}
	return final{unavailable("the write may or may not have been stored, and can be sent again: %s", failure.Error())}
}

// final is a failure after which atLeader must not try again.
type final struct{ error }

// errNotProposed says that a write whose offer was taken has not been stored, and will not be.
var errNotProposed = connect.NewError(connect.CodeAborted, errors.New("this server no longer leads"))

// writeAtLeader has a group's leader make a write, once at most. here must go through a line.
func writeAtLeader[Req, Res any](ctx context.Context, s *Server, m *member, method link.Method[passed[Req], Res],
	here func(context.Context, *Req) (*Res, error), req *Req,
) (*Res, error) {
	return atLeader(ctx, m, func(ctx context.Context, leader string) (res *Res, err error) {
		o := &offer{call: ctx}
		if leader == s.cfg.Advertise {
			res, err = here(wanted.Only(ctx, o.take), req)
		} else {
			id := rand.Text()
			s.offers.Store(id, o)
			defer s.offers.Delete(id)
			res, err = method.Call(ctx, s.peers, leader, &passed[Req]{s.cfg.Advertise, id, *req})
		}
		return res, o.withdraw(err)
	})
}

// onOffer serves here to the servers that pass writes on.
func onOffer[Req, Res any](s *Server, here func(context.Context, *Req) (*Res, error)) func(context.Context, *passed[Req]) (*Res, error) {
	return func(ctx context.Context, w *passed[Req]) (*Res, error) {
		return here(wanted.Only(ctx, func(ctx context.Context) error {
			ctx, cancel := context.WithTimeout(ctx, takeWait)
			defer cancel()
			if _, err := takeOffer.Call(ctx, s.peers, w.From, &w.Offer); err != nil {
				return unavailable("%s did not confirm its write: %s", w.From, err.Error())
			}
			return nil
		}), &w.Request)
	}
}

func (s *Server) takeOfferHere(ctx context.Context, id *string) (*struct{}, error) {
	if o, ok := s.offers.Load(*id); ok {
		return &struct{}{}, o.(*offer).take(ctx)
	}
	return nil, errWithdrawn
}

// line lets writes go ahead in the order in which they came.
type line struct {
	mu sync.Mutex
	// last ends when all who are in line have left.
	last context.Context
}

// enter takes a place, checks that the write is still wanted, and waits for its turn. The write must then be proposed
// in that term or not at all, and before leave is called.
func (l *line) enter(ctx context.Context, m *member) (t *term, leave func(), err error) {
	if t = m.term.Load(); !t.live() {
		return nil, nil, m.notLeader()
	}
	mine, done := context.WithCancel(context.Background())
	l.mu.Lock()
	ahead := l.last
	l.last = mine
	l.mu.Unlock()
	if leave = done; ahead != nil {
		leave = func() { context.AfterFunc(ahead, done) }
	}
	if err = wanted.Check(ctx); err == nil && ahead != nil {
		select {
		case <-ahead.Done():
		case <-t.ctx.Done():
			err = errNotProposed
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	if err != nil {
		leave()
		return nil, nil, err
	}
	return t, leave, nil
}
