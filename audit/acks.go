package main

import (
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"time"

	"github.com/fxamacker/cbor/v2"
)

// syncEntry is the part of an entry of `prober --audit-log` that the checks use.
type syncEntry struct {
	VP       string `cbor:"1,keyasint"`
	Answered moment `cbor:"3,keyasint"`
	Acked    []struct {
		Results []loggedResult `cbor:"3,keyasint"`
	} `cbor:"5,keyasint"`
	Started []struct {
		Order struct {
			ID uint64 `cbor:"1,keyasint"`
		} `cbor:"1,keyasint"`
	} `cbor:"6,keyasint"`
}

type loggedResult struct {
	Dest  []byte `cbor:"2,keyasint"`
	AtMS  int64  `cbor:"3,keyasint"`
	TTL   int    `cbor:"5,keyasint"`
	Hop   []byte `cbor:"6,keyasint"`
	Trace *struct {
		Route struct {
			Hops [][]byte `cbor:"1,keyasint"`
		} `cbor:"1,keyasint"`
		Details []struct {
			Carried bool `cbor:"3,keyasint"`
		} `cbor:"3,keyasint"`
		Mixed bool `cbor:"4,keyasint"`
	} `cbor:"7,keyasint"`
}

func (r *record) readAcks(name string) error {
	file, err := os.Open(name)
	if err != nil {
		return err
	}
	defer file.Close()
	for decoder := cbor.NewDecoder(file); ; {
		var e syncEntry
		if err := decoder.Decode(&e); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return nil // a kill may cut the last entry short
		} else if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		for _, s := range e.Started {
			r.Orders = append(r.Orders, order{e.VP, s.Order.ID})
		}
		for _, batch := range e.Acked {
			for _, l := range batch.Results {
				r.Results = append(r.Results, l.result(e))
			}
		}
	}
}

func (l loggedResult) result(e syncEntry) result {
	out := result{Path: path{e.VP, hopText(l.Dest)}, Acked: e.Answered, TTL: l.TTL, Hop: hopText(l.Hop)}
	out.Route.At = moment(l.AtMS) * time.Millisecond
	if l.Trace != nil {
		out.Trace, out.Route.Mixed = true, l.Trace.Mixed
		for i, hop := range l.Trace.Route.Hops {
			out.Route.Measured = append(out.Route.Measured, len(l.Trace.Details) == 0 || !l.Trace.Details[i].Carried)
			out.Route.Hops = append(out.Route.Hops, hopText(hop))
		}
	}
	return out
}

const silent = "*"

func hopText(b []byte) string {
	if ip, ok := netip.AddrFromSlice(b); ok {
		return ip.Unmap().String()
	}
	return silent
}
