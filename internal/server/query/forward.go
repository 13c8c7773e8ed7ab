package query

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/admit"
)

// Call is a question to some shards, on its way to a server that holds the first, and probably the rest.
type Call struct {
	Op    string `cbor:"1,keyasint"`
	Parts []Part `cbor:"2,keyasint"`
	// To names the server. If it is empty, the call goes to the first shard's leader.
	To string `cbor:"-"`
}

// Part is one shard's question, or its answer.
type Part struct {
	Shard int    `cbor:"1,keyasint"`
	Body  []byte `cbor:"2,keyasint"`
	// AsOf is set in an answer, unless the server does not hold that shard.
	AsOf route.Time `cbor:"3,keyasint,omitempty"`
}

// Reply answers a Call's parts, in order.
type Reply struct {
	Parts []Part `cbor:"1,keyasint"`
}

// forwarded holds every op by name, with its messages encoded.
var forwarded = map[string]func(*read, []byte) ([]byte, error){}

// Answer answers a call that another server forwarded.
func (s *Service) Answer(ctx context.Context, call *Call) (*Reply, error) {
	run, reply := forwarded[call.Op], &Reply{Parts: make([]Part, len(call.Parts))}
	a := s.begin(ctx)
	var group errgroup.Group
	for i, part := range call.Parts {
		group.Go(func() error {
			if run == nil || part.Shard < 0 {
				return invalid("this server knows no question %q for shard %d", call.Op, part.Shard)
			} else if part.Shard >= s.store.Shards() { // as after a start with an empty or old disk
				return ErrElsewhere
			}
			r, err := a.read(part.Shard)
			if err == nil {
				part.Body, err = run(r, part.Body)
			}
			if err == nil {
				reply.Parts[i] = Part{Shard: part.Shard, Body: part.Body, AsOf: a.age()}
			} else if i > 0 && errors.Is(err, ErrElsewhere) {
				return nil
			}
			return err
		})
	}
	return reply, group.Wait()
}

// forward asks shards at another server. Those that the first one's server lacks go in a further call.
func (o op[Req, Res]) forward(a *answer, to string, shards []int, req func(index int) *Req) ([]*Res, error) {
	if a.unlocated != nil {
		return nil, a.unlocated
	}
	call, place := &Call{Op: o.name, To: to}, map[int]int{}
	for i, index := range shards {
		body, err := encode(req(index))
		if err != nil {
			return nil, err
		}
		call.Parts, place[index] = append(call.Parts, Part{Shard: index, Body: body}), i
	}
	// What comes back is put together, and has names added, from the catalog here.
	answers, confirmed := make([]*Res, len(shards)), a.confirmCatalog()
	for len(call.Parts) > 0 {
		var reply *Reply
		if err := admit.Aside(a.ctx, func() (err error) {
			reply, err = a.store.Forward(a.ctx, call)
			return err
		}); err != nil {
			return nil, err
		}
		left := &Call{Op: o.name}
		for i, part := range reply.Parts {
			if i > 0 && part.AsOf == 0 {
				left.Parts = append(left.Parts, call.Parts[i])
				continue
			}
			res := new(Res)
			if err := decode(part.Body, res); err != nil {
				return nil, err
			}
			a.drawsOn(part.AsOf)
			answers[place[part.Shard]] = res
		}
		call = left
	}
	return answers, confirmed()
}
