package replica

import (
	"bufio"
	"bytes"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"changewatch.dev/changewatch/internal/replica/core"
	"changewatch.dev/changewatch/internal/replica/store"
)

func appendOf(group GroupID, size int) *core.Packet {
	m := &pb.Message{Type: pb.MsgApp.Enum(), Entries: []*pb.Entry{{Index: new(uint64(7)), Data: make([]byte, size)}}}
	return &core.Packet{Cluster: 1 << 60, From: 1, To: 2, Lane: 1 + int(group), Messages: []core.Message{{Group: group, Members: 3, Raft: core.RaftMessage{Message: m}}}}
}

func TestAParcelArrivesAsItWasSent(t *testing.T) {
	asking := appendOf(1, 10)
	asking.Ask = true
	confirming := appendOf(1, 10)
	for step := core.Question; step <= core.Nod; step++ {
		c := core.Confirmation{Step: step, Term: 2, Round: 300, Run: 1 << 60, Index: 5}
		confirming.Messages = append(confirming.Messages, core.Message{Group: 2, Raft: core.RaftMessage{Confirmation: c}})
	}
	asking.Messages = confirming.Messages
	for _, p := range []*core.Packet{appendOf(MaxShards, 100), {From: 1, To: 2}, asking, confirming} {
		var wire bytes.Buffer
		if err := writeParcel(&wire, &parcel{Packet: p}); err != nil {
			t.Fatal(err)
		}
		for cut, want := range []bool{true, false} {
			in := bufio.NewReader(bytes.NewReader(wire.Bytes()[:wire.Len()-cut]))
			if _, err := in.Peek(1); err != nil || store.HasFrame(in) != want {
				t.Errorf("with %d bytes missing, HasFrame is not %v (%v)", cut, want, err)
			}
		}
		got, err := new(Node).readParcel(&wire)
		if err != nil || !bytes.Equal(store.Encode(got.Packet), store.Encode(p)) {
			t.Errorf("got %+v (%v), want %+v", got, err, p)
		}
	}
}

func TestSmallEntriesShareALaneAndDoNotOvertakeLargeOnes(t *testing.T) {
	n := &Node{links: map[linkKey]*link{}}
	for _, lane := range []int{0, 2, 3, sharedLane} {
		n.links[linkKey{to: 2, lane: lane}] = &link{}
	}
	expect := func(p *core.Packet, lane int) {
		t.Helper()
		if n.linkFor(p, 0) != n.links[linkKey{to: 2, lane: lane}] {
			t.Errorf("the packet did not take lane %d", lane)
		}
	}
	expect(&core.Packet{To: 2}, 0)
	expect(appendOf(1, 100), sharedLane)
	expect(appendOf(1, 1<<20), 2)
	n.links[linkKey{to: 2, lane: 2}].loaded = time.Now().Add(time.Hour) // however slow this test is
	expect(appendOf(1, 100), 2)
	expect(appendOf(2, 100), sharedLane)
	n.links[linkKey{to: 2, lane: 2}].loaded = time.Now().Add(-ownLaneFor)
	expect(appendOf(1, 100), sharedLane)
}
