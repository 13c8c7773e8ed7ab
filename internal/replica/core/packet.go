package core

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/replica/store"
	"changewatch.dev/changewatch/internal/store/blob"
)

// Packet goes from one server to another. The sender alters nothing in it once it is made.
type Packet struct {
	// Cluster is zero while the sender knows of none.
	Cluster uint64    `cbor:"1,keyasint"`
	From    roster.ID `cbor:"2,keyasint"`
	To      roster.ID `cbor:"3,keyasint"`
	// Incarnations is the latest run of each server that the sender knows of.
	Incarnations []store.Incarnation `cbor:"4,keyasint"`
	Messages     []Message           `cbor:"5,keyasint,omitempty"`
	// Ask requests a Report that is on the receiver's disk.
	Ask    bool    `cbor:"6,keyasint,omitempty"`
	Report *Report `cbor:"7,keyasint,omitempty"`
	// Catalog comes with Ask. Like a Report, it names the members to a receiver that has forgotten them.
	Catalog *roster.Members `cbor:"8,keyasint,omitempty"`
	// Version is the latest cluster version that the sender knows of.
	Version int `cbor:"9,keyasint"`
	// LatestVersion comes with Ask, since a server on hold makes no Report. Release 0.4.0 does not send it.
	LatestVersion int `cbor:"10,keyasint,omitempty"`
	// Lane is 0 for small and urgent packets, and 1 + the group for log entries.
	// Packets of one lane should stay in order, and should not wait for those of another.
	Lane int `cbor:"-"`
}

// EntryBytes returns the size of the log entries in it.
func (p *Packet) EntryBytes() (size int) {
	for _, m := range p.Messages {
		for _, e := range m.Raft.GetEntries() {
			size += cost(e)
		}
	}
	return size
}

// Message is one group's Raft message.
type Message struct {
	_     struct{} `cbor:",toarray"`
	Group roster.Group
	// Members is the index of the sender's configuration.
	Members uint64
	Raft    RaftMessage
}

// RaftMessage is Raft's own, which encodes as protobuf, or else a Confirmation.
type RaftMessage struct {
	*pb.Message
	Confirmation Confirmation
}

// MarshalBinary implements encoding.BinaryMarshaler.
func (m RaftMessage) MarshalBinary() ([]byte, error) { return m.AppendBinary(nil) }

// AppendBinary implements encoding.BinaryAppender. A Confirmation begins with its step, which as protobuf would be the forbidden field 0.
func (m RaftMessage) AppendBinary(data []byte) ([]byte, error) {
	if m.Message != nil {
		return proto.MarshalOptions{}.MarshalAppend(data, m.Message)
	}
	w, c := blob.Writer(data), m.Confirmation
	for _, number := range [...]uint64{uint64(c.Step), c.Term, c.Round, c.Run, c.Index} {
		w.Uint(number)
	}
	return w, nil
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (m *RaftMessage) UnmarshalBinary(data []byte) error {
	if len(data) > 0 && Step(data[0]) <= Nod {
		in := blob.NewReader(data)
		*m = RaftMessage{Confirmation: Confirmation{Step(in.Uint()), in.Uint(), in.Uint(), in.Uint(), in.Uint()}}
		return in.End()
	}
	*m = RaftMessage{Message: &pb.Message{}}
	return proto.Unmarshal(data, m.Message)
}

// peer is another server.
type peer struct {
	id      roster.ID
	name    string
	address string
	// stranger means that this server's settings name it, and its disk did not have it as a member.
	stranger bool
	cluster  uint64 // that of its last packet
	claimed  uint64 // the index of the catalog's members with which it last called this server one of them

	urgent  []Message
	appends []Message
	round   *Message // the wide group's latest heartbeat for readers, whose answer also serves those before

	runs      []uint64 // the last few incarnations that were known before its present one, oldest first
	started   int      // when that one was first heard of
	grace     int
	heard     int     // when its last report came
	report    *Report // its last report
	era       uint64  // in which that was made, or zero if none has come
	answer    *Report // its last report from disk
	answering bool    // our answer to it waits for the disk
	damaged   bool    // it has said so of its disk, since its last run
	misfit    string  // why it cannot be in one cluster with this server
}

// meet adds a roster's servers to the peers. None is ever dropped: one that has left may still be asked for its vote.
func (n *Node) meet(r *roster.Roster) {
	for _, s := range r.Servers {
		if id := roster.IDOf(s.Name); id != n.id && n.peer(id) == nil {
			n.peers = append(n.peers, &peer{id: id, name: s.Name, address: s.Address})
		} else if id != n.id {
			n.peer(id).address = s.Address
		}
	}
}

func (n *Node) peer(id roster.ID) *peer {
	for _, p := range n.peers {
		if p.id == id {
			return p
		}
	}
	return nil
}

// Name returns a server's name, or "" if it is unknown.
func (n *Node) Name(id roster.ID) string {
	if id == n.id {
		return n.cfg.Name
	}
	if p := n.peer(id); p != nil {
		return p.name
	}
	return ""
}

// Address returns a server's address in the roster, or else the last one heard of, or "".
func (n *Node) Address(name string) string {
	for _, s := range n.Roster().Servers {
		if s.Name == name {
			return s.Address
		}
	}
	if p := n.peer(roster.IDOf(name)); p != nil {
		return p.address
	}
	return ""
}

// Cluster returns the cluster's id, or zero if it is not known yet.
func (n *Node) Cluster() uint64 {
	if genesis := n.Genesis(); genesis != nil {
		return genesis.Cluster
	}
	return 0
}

func (n *Node) packet(to roster.ID, p Packet) *Packet {
	p.Cluster, p.From, p.To, p.Incarnations, p.Version = n.Cluster(), n.id, to, n.incarnations, n.version
	return &p
}

func (n *Node) send(to roster.ID, p Packet) { n.work.Packets = append(n.work.Packets, n.packet(to, p)) }

// post packs the messages that wait for a peer. All groups' heartbeats share one packet.
func (n *Node) post(p *peer) {
	n.work.Round = n.work.Round || p.round != nil
	if p.round != nil && !n.pacing {
		p.urgent, p.round = append(p.urgent, *p.round), nil
	}
	if len(p.urgent) > 0 {
		n.send(p.id, Packet{Messages: p.urgent})
	}
	for rest := p.appends; len(rest) > 0; {
		group := rest[0].Group
		end := slices.IndexFunc(rest, func(m Message) bool { return m.Group != group })
		if end < 0 {
			end = len(rest)
		}
		n.send(p.id, Packet{Messages: rest[:end], Lane: 1 + int(group)})
		rest = rest[end:]
	}
	p.urgent, p.appends = nil, nil
}

// Receive takes a packet from another server, and may alter its messages.
func (n *Node) Receive(packet *Packet) {
	from := n.admit(packet)
	if from == nil {
		return
	}
	if packet.Report != nil {
		n.hear(from, packet)
	}
	if packet.Ask {
		n.answer(from)
	}
	for _, m := range packet.Messages {
		switch g := n.addressee(packet, m); {
		case g == nil, m.Raft.GetType() == pb.MsgSnap:
		case m.Raft.Message == nil:
			g.confirm(from.id, m.Raft.Confirmation)
		default:
			g.step(m.Raft.Message)
		}
	}
}

// admit learns a packet's incarnations. It returns the sender, or nil if the packet must be ignored.
func (n *Node) admit(packet *Packet) *peer {
	from := n.peer(packet.From)
	if packet.To != n.id || n.alone.Forked {
		return nil
	}
	if from != nil {
		from.cluster = packet.Cluster
	}
	if packet.Cluster != 0 && n.Cluster() != 0 && packet.Cluster != n.Cluster() {
		if n.refuseClaim(packet); from != nil {
			n.setMisfit(from, "belongs to another cluster than this server's data does. Check the addresses and the data directories of both.")
		}
		return nil
	}
	if n.refuseFork(packet); !n.sharesHistory(packet) {
		return nil
	}
	n.meetCallers(packet)
	if from = n.peer(packet.From); from == nil {
		return nil
	}
	if n.tooEarly(packet) {
		n.setMisfit(from, tooEarlyAdvice)
		return nil
	}
	if packet.follows() >= n.cfg.OldestVersion {
		from.misfit = ""
	}
	if n.hold != nil {
		n.weigh(packet)
		return nil
	}
	if n.genesis != nil && !n.learnVersion(packet.Version) {
		return nil
	}
	n.learn(packet.Incarnations)
	if incarnations(packet.Incarnations).of(from.id) != n.incarnations.of(from.id) {
		if packet.Ask { // it forgot its last number, and learns it from this
			n.send(from.id, Packet{})
		}
		return nil
	}
	return from
}

// addressee returns the group that a message is for, or nil if the message must be ignored.
func (n *Node) addressee(packet *Packet, m Message) *group {
	if int(m.Group) >= len(n.groups) || m.Raft.Message != nil && m.Raft.GetFrom() != packet.From {
		return nil
	}
	// A message for an earlier run of this server may count on what that run stored.
	if incarnations(packet.Incarnations).of(n.id) != n.incarnations.of(n.id) {
		return nil
	}
	g := n.groups[m.Group]
	if !g.recovered || m.Members < g.record.DroppedAt && !followerReply(m.Raft.GetType()) && m.Raft.Confirmation.Step != Nod {
		return nil
	}
	g.neededAt = max(g.neededAt, m.Members)
	return g
}

// followerReply reports whether a message only answers a leader or a candidate. Such a one counts on nothing that the
// receiver dropped, and a server that is being filled sends it under the first configuration.
func followerReply(kind pb.MessageType) bool {
	return kind == pb.MsgAppResp || kind == pb.MsgHeartbeatResp || kind == pb.MsgVoteResp || kind == pb.MsgPreVoteResp
}
