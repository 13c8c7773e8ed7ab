package replica

import (
	"errors"
	"io"

	"changewatch.dev/changewatch/internal/replica/core"
	"changewatch.dev/changewatch/internal/replica/reach"
	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/replica/store"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/blob"
	"changewatch.dev/changewatch/internal/store/codec"
)

// parcel is one frame between servers: a packet or a beacon.
type parcel struct {
	Packet *core.Packet  `cbor:"1,keyasint,omitempty"`
	Beacon *reach.Beacon `cbor:"2,keyasint,omitempty"`
	// Wall is the sender's wall clock. It comes with each report, since a server needs those in order to take part.
	Wall route.Time `cbor:"3,keyasint,omitempty"`
	// Reached is its reading of the cluster's. After a time without a quorum, that is later than any log.
	Reached route.Time `cbor:"4,keyasint,omitempty"`
	// Callers is the time by its callers' clocks. Release 0.4.0 does not say.
	Callers route.Time `cbor:"5,keyasint,omitempty"`
}

// onlyMessages begins a frame that holds a packet with nothing but groups' messages. Thousands go by each second,
// and CBOR took twice as long over one as protobuf does over its messages. Any other frame is a CBOR map.
const onlyMessages = 0

func writeParcel(w io.Writer, p *parcel) (err error) {
	var frame []byte
	if k := p.Packet; k != nil && k.Incarnations == nil && !k.Ask && k.Report == nil {
		frame, err = packMessages(k)
	} else {
		frame, err = codec.Marshal(p)
	}
	if err != nil {
		return err
	}
	return store.WriteFrame(w, frame)
}

func (n *Node) readParcel(r io.Reader) (*parcel, error) {
	frame, err := store.ReadFrame(r)
	if err != nil {
		return nil, err
	}
	n.received.Add(uint64(len(frame)))
	p := &parcel{}
	if len(frame) > 0 && frame[0] == onlyMessages {
		p.Packet, err = unpackMessages(frame)
		return p, err
	}
	if err := codec.Unmarshal(frame, p); err != nil {
		return nil, err
	}
	if (p.Packet == nil) == (p.Beacon == nil) {
		return nil, errors.New("a frame must hold a packet or a beacon")
	}
	return p, nil
}

func packMessages(p *core.Packet) ([]byte, error) {
	w := append(make(blob.Writer, 0, 32+32*len(p.Messages)+p.EntryBytes()), onlyMessages)
	for _, number := range [...]uint64{p.Cluster, p.From, p.To, uint64(p.Version)} {
		w.Uint(number)
	}
	data := make([]byte, 0, 64)
	for _, m := range p.Messages {
		var err error
		if data, err = m.Raft.AppendBinary(data[:0]); err != nil {
			return nil, err
		}
		w.Uint(uint64(m.Group))
		w.Uint(m.Members)
		w.Bytes(data)
	}
	return w, nil
}

func unpackMessages(frame []byte) (*core.Packet, error) {
	in := blob.NewReader(frame[1:])
	p := &core.Packet{Cluster: in.Uint(), From: in.Uint(), To: in.Uint(), Version: int(in.Uint())}
	for in.More() {
		m := core.Message{Group: roster.Group(in.Below(MaxShards + 1)), Members: in.Uint()}
		in.Fail(m.Raft.UnmarshalBinary(in.Bytes()))
		p.Messages = append(p.Messages, m)
	}
	return p, in.Err()
}
