package replica

import (
	"bufio"
	"errors"
	"math/rand/v2"
	"time"

	"changewatch.dev/changewatch/internal/replica/core"
	"changewatch.dev/changewatch/internal/replica/store"
)

const (
	// snapshotsAtOnce bounds the shards' snapshots that one server sends, to leave its disk and links for live work.
	snapshotsAtOnce = 2
	snapshotRetry   = 200 * time.Millisecond
)

func (n *Node) sendSnapshot(packet *core.Packet) {
	group, turn := packet.Messages[0].Group, n.sends
	if group == Catalog { // which is small, and lets an emptied server answer from the others' shards
		turn = make(chan struct{}, 1)
	}
	select {
	case turn <- struct{}{}:
	case <-n.life.Done():
		return
	}
	var to string
	n.inspect(func(c *core.Node) { to = c.Name(packet.To) })
	err := n.post(to, snapshotPath, func(w *bufio.Writer) error {
		view := n.disk.View()
		defer view.Close()
		if err := writeParcel(w, &parcel{Packet: packet}); err != nil {
			return err
		}
		return store.SendSnapshot(w, view, group)
	})
	<-turn
	if err != nil && n.life.Err() == nil {
		n.cfg.Log.Warn("could not send a snapshot", "group", group, "server", to, "error", err)
		time.Sleep(snapshotRetry)
	}
	n.with(func(c *core.Node) { c.SnapshotSent(packet, err == nil) })
}

func (n *Node) receiveSnapshot(from *bufio.Reader) error {
	first, err := n.readParcel(from)
	if err != nil || first.Packet == nil {
		return errors.Join(errors.New("a snapshot must begin with its packet"), err)
	}
	packet := first.Packet
	rows := store.Rows{Generation: store.Generation(rand.Uint64())}
	var wanted bool
	if n.with(func(c *core.Node) { rows.Group, wanted = c.WantsSnapshot(packet) }); !wanted {
		return errors.New("this server is not ready for that snapshot")
	}
	checkpoint, err := rows.ReceiveSnapshot(from, n.disk)
	if err != nil {
		batch := n.disk.Batch()
		rows.Delete(batch)
		return errors.Join(err, batch.Commit(false))
	}
	n.with(func(c *core.Node) { c.ReceiveSnapshot(packet, rows, checkpoint) })
	return nil
}
