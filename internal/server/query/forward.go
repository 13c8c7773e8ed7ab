package query

import (
	"context"
	"math/rand/v2"
	"slices"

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
	Shard int `cbor:"1,keyasint"`
	// Body is empty in a question that is the same as the one before. Release 0.5.0 does not take that.
	Body []byte `cbor:"2,keyasint"`
	// AsOf is set in an answer, unless the server does not hold that shard.
	AsOf route.Time `cbor:"3,keyasint,omitempty"`
}

// Reply answers a Call's parts, in order.
type Reply struct {
	Parts []Part `cbor:"1,keyasint"`
}

// forwarded holds every op by name.
var forwarded = map[string]func(*answer, *Call) (*Reply, error){}

// Answer answers a call that another server forwarded.
func (s *Service) Answer(ctx context.Context, call *Call) (*Reply, error) {
	serve := forwarded[call.Op]
	if serve == nil || len(call.Parts) == 0 || slices.ContainsFunc(call.Parts, func(p Part) bool { return p.Shard < 0 }) {
		return nil, invalid("this server knows no question %q for those shards", call.Op)
	} else if call.Parts[0].Shard >= s.store.Shards() { // as after a start with an empty or old disk
		return nil, ErrElsewhere
	}
	return serve(s.begin(ctx), call)
}

func (o op[Req, Res]) serve(a *answer, call *Call) (*Reply, error) {
	var req *Req
	shards, asked := make([]int, 0, len(call.Parts)), make(map[int]*Req, len(call.Parts))
	for _, part := range call.Parts {
		if req == nil || len(part.Body) > 0 {
			req = new(Req)
			if err := decode(part.Body, req); err != nil {
				return nil, err
			}
		}
		if part.Shard < a.store.Shards() {
			shards, asked[part.Shard] = append(shards, part.Shard), req
		}
	}
	parts, _, err := o.askHere(a, shards, func(index int) *Req { return asked[index] })
	if err != nil {
		return nil, err
	} else if parts[call.Parts[0].Shard] == nil {
		return nil, ErrElsewhere
	}
	reply, asOf := &Reply{Parts: make([]Part, len(call.Parts))}, a.age()
	for i, part := range call.Parts {
		if res := parts[part.Shard]; res != nil && err == nil {
			reply.Parts[i] = Part{Shard: part.Shard, AsOf: asOf}
			reply.Parts[i].Body, err = encode(res)
		}
	}
	return reply, err
}

// byServer divides shards among few servers, each of which leads the first of its own. It takes them in any order, which spreads the work.
func (a *answer) byServer(shards []int) (here []int, elsewhere [][]int) {
	var servers []string
	for _, place := range a.anyOrder(len(shards)) {
		index := shards[place]
		leader := a.store.Remote(index)
		if leader == "" {
			here = append(here, index)
		} else if i := slices.IndexFunc(servers, func(s string) bool { return s == leader || a.store.HeldBy(s, index) }); i >= 0 {
			elsewhere[i] = append(elsewhere[i], index)
		} else {
			servers, elsewhere = append(servers, leader), append(elsewhere, []int{index})
		}
	}
	return here, elsewhere
}

func (a *answer) anyOrder(n int) []int {
	return rand.New(rand.NewPCG(uint64(a.store.Now()), 1)).Perm(n)
}

// forwardToAny is forward to the first shard's leader. But every list begins with the same shard, so one that is asked alone
// is asked at any of its holders. That must lead another shard, which shows it to be alive.
func (o op[Req, Res]) forwardToAny(a *answer, shards []int, req func(index int) *Req) (map[int]*Res, error) {
	if q, ok := any(req(shards[0])).(brief); ok && q.brief() && len(shards) == 1 && a.unlocated == nil {
		if server := a.anyHolder(shards[0]); server != a.store.Remote(shards[0]) {
			ctx, cancel := context.WithTimeout(a.ctx, helpWait)
			defer cancel()
			if parts, err := o.exchange(ctx, a, server, shards, req); err == nil {
				return parts, a.confirmAside()
			}
		}
	}
	return o.forward(a, "", shards, req)
}

func (a *answer) anyHolder(index int) string {
	for _, other := range a.anyOrder(a.store.Shards()) {
		if leader := a.store.Remote(other); leader != "" && a.store.HeldBy(leader, index) {
			return leader
		}
	}
	return a.store.Remote(index)
}

// forward asks shards at another server, and returns their answers by shard.
func (o op[Req, Res]) forward(a *answer, to string, shards []int, req func(index int) *Req) (map[int]*Res, error) {
	if a.unlocated != nil {
		return nil, a.unlocated
	}
	parts, err := o.exchange(a.ctx, a, to, shards, req)
	if err != nil {
		return nil, err
	}
	// What comes back is put together, and has names added, from the catalog here.
	return parts, a.confirmAside()
}

// exchange makes forward's calls. The shards that the first one's server lacks go in a further one.
func (o op[Req, Res]) exchange(ctx context.Context, a *answer, to string, shards []int, req func(index int) *Req) (map[int]*Res, error) {
	a.beginCatalog()
	answers := make(map[int]*Res, len(shards))
	for ; len(shards) > 0; to = "" {
		call, err := o.call(to, shards, req, a.store.Mixed())
		var reply *Reply
		if err == nil {
			err = admit.Aside(a.ctx, func() (err error) {
				reply, err = a.store.Forward(ctx, call)
				return err
			})
		}
		if err != nil {
			return nil, err
		}
		shards = nil
		for i, part := range reply.Parts {
			if i > 0 && part.AsOf == 0 {
				shards = append(shards, call.Parts[i].Shard)
				continue
			}
			res := new(Res)
			if err := decode(part.Body, res); err != nil {
				return nil, err
			}
			a.drawsOn(part.AsOf)
			answers[part.Shard] = res
		}
	}
	return answers, nil
}

// call encodes a question once for all the shards in a row that it is put to, and unless told to repeat it, sends it once.
func (o op[Req, Res]) call(to string, shards []int, req func(index int) *Req, repeat bool) (call *Call, err error) {
	call = &Call{Op: o.name, To: to, Parts: make([]Part, len(shards))}
	var last *Req
	var body []byte
	for i, index := range shards {
		q := req(index)
		if q != last && err == nil {
			body, err = encode(q)
		} else if !repeat {
			body = nil
		}
		call.Parts[i], last = Part{Shard: index, Body: body}, q
	}
	return call, err
}
