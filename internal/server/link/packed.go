package link

import (
	"slices"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/blob"
	"changewatch.dev/changewatch/internal/store/codec"
)

// Nine in ten orders and results are plain checks, which a line packs by hand. Whatever has any other field goes in CBOR,
// so a field that is added later is never lost.

func writeCBOR(w *blob.Writer, v any) error {
	data, err := codec.Marshal(v)
	w.Bytes(data)
	return err
}

func readCBOR(in *blob.Reader, v any) { in.Fail(codec.Unmarshal(in.Bytes(), v)) }

func readByte(in *blob.Reader) uint8 { return uint8(in.Below(1 << 8)) }

// roomFor is how many items are allocated on a sender's word.
const roomFor = 256

func packRequest(w *blob.Writer, req *probe.SyncRequest) error {
	head := *req
	head.Batches = nil
	if err := writeCBOR(w, &head); err != nil {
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
			if err := packResult(w, r, last); err != nil {
				return err
			}
			last = r
		}
	}
	return nil
}

func unpackRequest(in *blob.Reader) *probe.SyncRequest {
	req := &probe.SyncRequest{}
	readCBOR(in, req)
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

func packResult(w *blob.Writer, r, last *probe.Result) error {
	plain := *r == probe.Result{Order: r.Order, Dest: r.Dest, At: r.At, Unanswered: r.Unanswered, TTL: r.TTL, Hop: r.Hop, Manner: r.Manner, Timing: r.Timing}
	if w.Bool(plain); !plain {
		return writeCBOR(w, r)
	}
	w.Int(int64(r.Order - last.Order))
	w.Addr(r.Dest)
	w.Int(int64(r.At - last.At))
	w.Uint(uint64(r.Unanswered))
	w.Uint(uint64(r.TTL))
	w.Addr(r.Hop)
	w.Uint(uint64(r.Manner))
	w.Uint(uint64(r.Timing))
	return nil
}

func unpackResult(in *blob.Reader, lastOrder probe.OrderID, lastAt route.Time) probe.Result {
	if !in.Bool() {
		var r probe.Result
		readCBOR(in, &r)
		return r
	}
	return probe.Result{
		Order: lastOrder + probe.OrderID(in.Int()), Dest: in.Addr(), At: lastAt + route.Time(in.Int()), Unanswered: readByte(in),
		TTL: readByte(in), Hop: in.Addr(), Manner: probe.Manner(readByte(in)), Timing: probe.Timing(in.Uint()),
	}
}

func packReply(w *blob.Writer, reply *probe.SyncReply) error {
	head := *reply
	head.Orders = nil
	if err := writeCBOR(w, &head); err != nil {
		return err
	}
	w.Len(len(reply.Orders))
	var last probe.OrderID
	for i := range reply.Orders {
		if err := packOrder(w, &reply.Orders[i], last); err != nil {
			return err
		}
		last = reply.Orders[i].ID
	}
	return nil
}

func unpackReply(in *blob.Reader) *probe.SyncReply {
	reply := &probe.SyncReply{}
	readCBOR(in, reply)
	n := in.Len()
	reply.Orders = slices.Grow([]probe.Order(nil), min(n, roomFor))
	for o := (probe.Order{}); n > 0 && in.Err() == nil; n-- {
		o = unpackOrder(in, o.ID)
		reply.Orders = append(reply.Orders, o)
	}
	return reply
}

func packOrder(w *blob.Writer, o *probe.Order, last probe.OrderID) error {
	plain := *o == probe.Order{ID: o.ID, Purpose: o.Purpose, Dest: o.Dest, TTLs: o.TTLs, Turn: o.Turn, Yield: o.Yield}
	if w.Bool(plain); !plain {
		return writeCBOR(w, o)
	}
	w.Int(int64(o.ID - last))
	w.Uint(uint64(o.Purpose))
	w.Addr(o.Dest)
	for _, ttl := range o.TTLs {
		w.Uint(uint64(ttl))
	}
	w.Bool(o.Turn)
	w.Uint(uint64(o.Yield))
	return nil
}

func unpackOrder(in *blob.Reader, last probe.OrderID) probe.Order {
	if !in.Bool() {
		var o probe.Order
		readCBOR(in, &o)
		return o
	}
	return probe.Order{
		ID: last + probe.OrderID(in.Int()), Purpose: probe.Purpose(readByte(in)), Dest: in.Addr(),
		TTLs: [3]uint8{readByte(in), readByte(in), readByte(in)}, Turn: in.Bool(), Yield: readByte(in),
	}
}
