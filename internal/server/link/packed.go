package link

import (
	"bytes"
	"reflect"
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/blob"
	"changewatch.dev/changewatch/internal/store/codec"
)

// A line packs by hand what nearly every call has. Whatever has any other field goes in CBOR, so a field that is added later is never lost.

// packer is one end's memory of a line.
type packer struct {
	// dense says that the other end reads more than release 0.5.0 does, which has only checks packed.
	dense bool
	// head is the last request without what changes from call to call, and encoded is that as it was sent.
	head    probe.SyncRequest
	encoded []byte
}

// The forms of an order or a result.
const (
	asCBOR = iota
	asCheck
	asTrace
	forms
)

func writeCBOR(w *blob.Writer, v any) error {
	data, err := codec.Marshal(v)
	w.Bytes(data)
	return err
}

func readCBOR(in *blob.Reader, v any) { in.Fail(codec.Unmarshal(in.Bytes(), v)) }

func readByte(in *blob.Reader) uint8 { return uint8(in.Below(1 << 8)) }

// roomFor is how many items are allocated on a sender's word.
const roomFor = 256

func (p *packer) packRequest(w *blob.Writer, req *probe.SyncRequest) error {
	if err := p.packHead(w, *req); err != nil {
		return err
	}
	w.Len(len(req.Batches))
	for _, b := range req.Batches {
		w.Uint(uint64(b.Epoch))
		w.Uint(b.Seq)
		w.Len(len(b.Results))
		last := &probe.Result{}
		for i := range b.Results {
			r := &b.Results[i]
			if err := p.packResult(w, r, last); err != nil {
				return err
			}
			last = r
		}
	}
	return nil
}

// packHead begins a dense one with no CBOR, and leaves out the rest while that stays the same.
func (p *packer) packHead(w *blob.Writer, head probe.SyncRequest) error {
	if head.Batches = nil; !p.dense {
		return writeCBOR(w, &head)
	}
	w.Bytes(nil)
	rest := head
	rest.Call, rest.Now, rest.Backlog, rest.Sent = 0, 0, probe.Backlog{}, probe.Spending{}
	encoded, err := codec.Marshal(&rest)
	same := bytes.Equal(encoded, p.encoded)
	if w.Bool(same); !same {
		w.Bytes(encoded)
		p.encoded = encoded
	}
	w.Uint(head.Call)
	w.Int(int64(head.Now))
	w.Int(int64(head.Backlog.Watch))
	w.Int(int64(head.Backlog.Other))
	w.Len(len(head.Sent))
	for _, packets := range head.Sent {
		w.Uint(packets)
	}
	return err
}

// unpackRequest returns one that may share its lists, besides Batches, with the one before.
func (p *packer) unpackRequest(in *blob.Reader) *probe.SyncRequest {
	req := p.unpackHead(in)
	req.Batches = nil
	for batches := in.Len(); batches > 0 && in.Err() == nil; batches-- {
		b, n := probe.Batch{Epoch: probe.Epoch(in.Uint()), Seq: in.Uint()}, in.Len()
		b.Results = slices.Grow(b.Results, min(n, roomFor))
		for r := (probe.Result{}); n > 0 && in.Err() == nil; n-- {
			r = unpackResult(in, r.Order, r.At)
			b.Results = append(b.Results, r)
		}
		req.Batches = append(req.Batches, b)
	}
	return req
}

func (p *packer) unpackHead(in *blob.Reader) *probe.SyncRequest {
	req, whole := &probe.SyncRequest{}, in.Bytes()
	if p.dense = len(whole) == 0; !p.dense {
		in.Fail(codec.Unmarshal(whole, req))
		return req
	}
	if same := in.Bool(); !same {
		p.head = probe.SyncRequest{}
		readCBOR(in, &p.head)
	}
	*req = p.head
	req.Call, req.Now, req.Backlog = in.Uint(), route.Time(in.Int()), probe.Backlog{Watch: int(in.Int()), Other: int(in.Int())}
	for purpose := range in.Len() {
		if packets := in.Uint(); purpose < len(req.Sent) {
			req.Sent[purpose] = packets
		}
	}
	return req
}

func (p *packer) packResult(w *blob.Writer, r, last *probe.Result) error {
	known := probe.Result{Order: r.Order, Dest: r.Dest, At: r.At, Unanswered: r.Unanswered, TTL: r.TTL, Hop: r.Hop, Manner: r.Manner, Timing: r.Timing}
	form := uint64(asCheck)
	if p.dense && r.Trace != nil {
		form, known.Trace, known.Missed, known.Began, known.Once = asTrace, r.Trace, r.Missed, r.Began, r.Once
	}
	if *r != known {
		w.Uint(asCBOR)
		return writeCBOR(w, r)
	}
	w.Uint(form)
	w.Int(int64(r.Order - last.Order))
	w.Addr(r.Dest)
	w.Int(int64(r.At - last.At))
	w.Uint(uint64(r.Unanswered))
	w.Uint(uint64(r.TTL))
	w.Addr(r.Hop)
	w.Uint(uint64(r.Manner))
	w.Uint(uint64(r.Timing))
	if form == asTrace {
		w.Trace(r.Trace, r.At)
		w.Uint(uint64(r.Missed))
		w.Int(int64(r.At - r.Began))
		w.Uint(uint64(r.Once))
	}
	return nil
}

func unpackResult(in *blob.Reader, lastOrder probe.OrderID, lastAt route.Time) probe.Result {
	form := in.Below(forms)
	if form == asCBOR {
		var r probe.Result
		readCBOR(in, &r)
		return r
	}
	r := probe.Result{
		Order: lastOrder + probe.OrderID(in.Int()), Dest: in.Addr(), At: lastAt + route.Time(in.Int()), Unanswered: readByte(in),
		TTL: readByte(in), Hop: in.Addr(), Manner: probe.Manner(readByte(in)), Timing: probe.Timing(in.Uint()),
	}
	if form == asTrace {
		r.Trace, r.Missed, r.Began, r.Once = in.Trace(r.At), probe.TTLSet(in.Uint()), r.At-route.Time(in.Int()), probe.TTLSet(in.Uint())
	}
	return r
}

func (p *packer) packReply(w *blob.Writer, reply *probe.SyncReply) error {
	if err := p.packReplyHead(w, reply); err != nil {
		return err
	}
	w.Len(len(reply.Orders))
	var last probe.OrderID
	for i := range reply.Orders {
		if err := p.packOrder(w, &reply.Orders[i], last); err != nil {
			return err
		}
		last = reply.Orders[i].ID
	}
	return nil
}

// packReplyHead begins a dense one with no CBOR.
func (p *packer) packReplyHead(w *blob.Writer, r *probe.SyncReply) error {
	rest := *r
	rest.Nonce, rest.Call, rest.Term, rest.Now, rest.Epoch, rest.List, rest.Unwatched, rest.Beat = 0, 0, 0, 0, 0, 0, 0, 0
	rest.Acked, rest.Orders = nil, nil
	if !p.dense || !reflect.ValueOf(&rest).Elem().IsZero() {
		head := *r
		head.Orders = nil
		return writeCBOR(w, &head)
	}
	w.Bytes(nil)
	for _, number := range [...]uint64{r.Nonce, r.Call, uint64(r.Term), uint64(r.Now), uint64(r.Epoch), r.List, uint64(r.Unwatched), uint64(r.Beat)} {
		w.Uint(number)
	}
	w.Len(len(r.Acked))
	for _, id := range r.Acked {
		w.Uint(uint64(id.Epoch))
		w.Uint(id.Seq)
	}
	return nil
}

func unpackReply(in *blob.Reader) *probe.SyncReply {
	reply := unpackReplyHead(in)
	n := in.Len()
	reply.Orders = slices.Grow([]probe.Order(nil), min(n, roomFor))
	for o := (probe.Order{}); n > 0 && in.Err() == nil; n-- {
		o = unpackOrder(in, o.ID)
		reply.Orders = append(reply.Orders, o)
	}
	return reply
}

func unpackReplyHead(in *blob.Reader) *probe.SyncReply {
	r := &probe.SyncReply{}
	if whole := in.Bytes(); len(whole) > 0 {
		in.Fail(codec.Unmarshal(whole, r))
		return r
	}
	r.Nonce, r.Call, r.Term, r.Now, r.Epoch = in.Uint(), in.Uint(), probe.Term(in.Uint()), route.Time(in.Uint()), probe.Epoch(in.Uint())
	r.List, r.Unwatched, r.Beat = in.Uint(), probe.IPVersions(readByte(in)), time.Duration(in.Uint())
	for range in.Len() {
		r.Acked = append(r.Acked, probe.BatchID{Epoch: probe.Epoch(in.Uint()), Seq: in.Uint()})
	}
	return r
}

func (p *packer) packOrder(w *blob.Writer, o *probe.Order, last probe.OrderID) error {
	known := probe.Order{ID: o.ID, Purpose: o.Purpose, Dest: o.Dest, TTLs: o.TTLs, Turn: o.Turn, Yield: o.Yield}
	form := uint64(asCheck)
	if p.dense && *o != known {
		form, known.Kind, known.Known, known.Spare, known.Tries, known.Afresh = asTrace, o.Kind, o.Known, o.Spare, o.Tries, o.Afresh
	}
	if *o != known {
		w.Uint(asCBOR)
		return writeCBOR(w, o)
	}
	w.Uint(form)
	w.Int(int64(o.ID - last))
	w.Uint(uint64(o.Purpose))
	w.Addr(o.Dest)
	for _, ttl := range o.TTLs {
		w.Uint(uint64(ttl))
	}
	w.Bool(o.Turn)
	w.Uint(uint64(o.Yield))
	if form == asTrace {
		for _, number := range [...]uint64{uint64(o.Kind), uint64(o.Spare), uint64(o.Tries), uint64(o.Afresh)} {
			w.Uint(number)
		}
		if w.Bool(o.Known != nil); o.Known != nil {
			w.Route(*o.Known)
		}
	}
	return nil
}

func unpackOrder(in *blob.Reader, last probe.OrderID) probe.Order {
	form := in.Below(forms)
	if form == asCBOR {
		var o probe.Order
		readCBOR(in, &o)
		return o
	}
	o := probe.Order{
		ID: last + probe.OrderID(in.Int()), Purpose: probe.Purpose(readByte(in)), Dest: in.Addr(),
		TTLs: [3]uint8{readByte(in), readByte(in), readByte(in)}, Turn: in.Bool(), Yield: readByte(in),
	}
	if form == asTrace {
		o.Kind, o.Spare, o.Tries, o.Afresh = probe.Kind(readByte(in)), probe.TTLSet(in.Uint()), readByte(in), probe.TTLSet(in.Uint())
		if in.Bool() {
			o.Known = new(in.Route())
		}
	}
	return o
}
