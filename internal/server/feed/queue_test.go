package feed

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/seeded"
)

func numbered(i int) subject {
	return subject{prefix: netip.PrefixFrom(netip.AddrFrom4([4]byte{10, byte(i >> 16), byte(i >> 8), byte(i)}), 32)}
}

func speakerOf(i int) speaker {
	return speaker{router: ip("192.0.2.1"), peer: peerKey{address: netip.AddrFrom4([4]byte{198, 18, byte(i >> 8), byte(i)})}}
}

// clocked drives a queue in virtual time, and notes when each subject was sent.
type clocked struct {
	*queue
	now  time.Duration
	sent map[subject][]time.Duration
}

func newClocked() *clocked {
	return &clocked{queue: newQueue(func(outcome, int) {}), sent: map[subject][]time.Duration{}}
}

func (c *clocked) time() time.Time { return time.Unix(1, 0).Add(c.now) }

func (c *clocked) say(who speaker, s subject) {
	if !c.floods(c.time(), who) {
		c.add(c.time(), who, []subject{s})
	}
}

func (c *clocked) run(d time.Duration, each func()) {
	for end := c.now + d; c.now < end; c.now += sendEvery {
		each()
		for _, s := range c.take(c.time(), batchSize) {
			c.sent[s.subject] = append(c.sent[s.subject], c.now)
		}
	}
}

func TestAHintIsSentAtOnceAndAgainAfterItsLastMention(t *testing.T) {
	c, s := newClocked(), numbered(1)
	c.run(2*time.Second, func() { c.say(speakerOf(0), s); c.say(speakerOf(1), s) })
	c.run(time.Minute, func() {})
	if want := []time.Duration{0, repeatAfter, 2 * repeatAfter}; !slices.Equal(c.sent[s], want) {
		t.Errorf("sent at %v, want %v", c.sent[s], want)
	}
}

func TestATableBecomesOneHintAndHoldsUpNoOtherPeer(t *testing.T) {
	c, n := newClocked(), 100
	table := func() {
		for range 2000 {
			n++
			c.say(speakerOf(0), numbered(n))
		}
	}
	c.run(10*time.Second, table)
	c.say(speakerOf(1), numbered(1))
	c.run(10*time.Second, table)
	if len(c.sent) != 2 || c.sent[subject{hop: route.AddrOf(speakerOf(0).peer.address)}] == nil || c.sent[numbered(1)][0] != 10*time.Second {
		t.Errorf("sent %v", c.sent)
	}
	c.run(2*time.Second, func() {})
	c.say(speakerOf(0), numbered(2))
	if c.run(sendEvery, func() {}); c.sent[numbered(2)] == nil {
		t.Error("the peer was not heard again after its flood")
	}
}

func TestAQuietPeerGoesAheadOfManyBusyOnes(t *testing.T) {
	c, n := newClocked(), 100
	c.run(time.Minute, func() {
		for peer := range 200 {
			n++
			c.say(speakerOf(peer), numbered(n))
		}
	})
	c.say(speakerOf(999), numbered(1))
	if c.run(sendEvery, func() {}); c.sent[numbered(1)] == nil {
		t.Error("it had to wait")
	}
}

func TestTheQueueIsBoundedAndDrains(t *testing.T) {
	seeded.Check(t, func(t *rapid.T) {
		c := newClocked()
		for range rapid.IntRange(1, 20).Draw(t, "bursts") {
			who, first := speakerOf(rapid.IntRange(0, 5).Draw(t, "peer")), rapid.IntRange(0, 3000).Draw(t, "first")
			for i := range rapid.IntRange(0, 1500).Draw(t, "prefixes") {
				c.say(who, numbered(first+i))
			}
			if l := c.lanes[who]; l != nil && len(l.waiting) > mostPerSpeaker {
				t.Fatalf("a lane holds %d", len(l.waiting))
			}
			c.run(time.Duration(rapid.IntRange(0, 4).Draw(t, "pause"))*time.Second, func() {})
		}
		c.run(staleAfter+2*repeatAfter, func() {})
		if len(c.pending)+len(c.lanes)+len(c.repeats) > 0 {
			t.Fatalf("left: %d subjects, %d lanes and %d repeats", len(c.pending), len(c.lanes), len(c.repeats))
		}
		for s, times := range c.sent {
			for i := 2; i < len(times); i++ {
				if times[i]-times[i-2] < repeatAfter {
					t.Fatalf("%v was sent at %v", s, times)
				}
			}
		}
	})
}
