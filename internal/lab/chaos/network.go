package chaos

import (
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/replica/core"
	"changewatch.dev/changewatch/internal/store/codec"
)

// host is a place on the network.
type host struct {
	name string
	// running is the process that listens there, if any.
	running *process
	// distance is added to the delay of all that it sends and is sent.
	distance time.Duration
}

// network carries messages between hosts. Each is delayed on its own, so they overtake each other.
type network struct {
	*sim
	latency time.Duration
	// The shares of messages that are lost, repeated, and held for seconds.
	loss, repeats, stragglers float64
	cuts                      []*cut
	// censor, if set, sees each packet between servers, may remove messages, and reports whether it goes on.
	censor func(from, to *server, p *core.Packet) bool
}

// cut loses what some hosts send to the rest, and perhaps what they are sent.
type cut struct {
	inside []*host
	// only, if set, is the one host outside that is cut off from them.
	only    *host
	out, in bool
}

func (n *network) open(from, to *host) bool {
	return !slices.ContainsFunc(n.cuts, func(c *cut) bool {
		fromInside, toInside := slices.Contains(c.inside, from), slices.Contains(c.inside, to)
		if c.only != nil && c.only != from && c.only != to {
			return false
		}
		return c.out && fromInside && !toInside || c.in && toInside && !fromInside
	})
}

// sever makes a cut for a time.
func (n *network) sever(c *cut, lasts time.Duration) {
	n.cuts = append(n.cuts, c)
	n.after(nil, lasts, func() { n.cuts = slices.DeleteFunc(n.cuts, func(other *cut) bool { return other == c }) })
}

func (n *network) delay() time.Duration {
	if n.chance(n.stragglers) {
		return n.upTo(8 * time.Second)
	}
	return n.latency + n.upTo(n.latency/4)
}

// send hands a message to whichever process is at the host when it arrives, which may be a later one than was meant.
func (n *network) send(from, to *host, receive func()) {
	if !n.open(from, to) || n.chance(n.loss) {
		return
	}
	n.after(nil, n.delay()+from.distance+to.distance, func() {
		if p := to.running; p != nil && p.pausedUntil > n.now {
			n.after(p, 0, receive)
		} else if p != nil {
			receive()
		}
	})
}

// post sends a message, and perhaps a copy that has been through the real encoding.
func post[T any](n *network, from, to *host, message *T, receive func(*T)) {
	if n.chance(n.repeats) {
		again := recoded(message)
		n.send(from, to, func() { receive(again) })
	}
	n.send(from, to, func() { receive(message) })
}

func encode(v any) []byte {
	data, err := codec.Marshal(v)
	check(err)
	return data
}

// check is for errors that nothing simulated should cause. Run reports the panic.
func check(err error) {
	if err != nil {
		panic(err)
	}
}
