// Package hearsay files what routers have said with the events that it is about.
package hearsay

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert/host"
	"changewatch.dev/changewatch/internal/alert/inventory"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/codec"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/heard"
)

// Routers speak before an event is known, and mostly of things that never become one. So all that they say is kept
// for some minutes, and the leader files with each event what was said at its place and time.
const (
	HeardKeys, saidKeys = "heard/", "said/"
	// LeadIn is how long before its first sign a round may have been spoken of.
	LeadIn    = 2 * time.Minute
	HeardLife = 15 * time.Minute
	// mostHeard is the bytes that wait to be filed, and mostFiled the messages that one event keeps.
	mostHeard, mostFiled = 4 << 20, 40
	// mostShown are those of one round: its first and its last, which tell of the failure and the repair.
	mostShown = 12
	// echo is how far apart two servers may hear one message.
	echo = 2 * time.Second
)

// Hear keeps what routers have said. The messages are dated by this machine's clock. Keeping them twice does no harm.
func (d *Clerk) Hear(ctx context.Context, messages []heard.Message) error {
	now, err := d.Host.ReadCatalog(ctx, func(*catalog.State) {})
	if err != nil {
		return err
	}
	dated, skew := slices.Clone(messages), now.Sub(route.TimeOf(time.Now()))
	for i := range dated {
		dated[i].At = dated[i].At.Add(skew)
	}
	data, _ := codec.Marshal(dated) // plain data always encodes
	_, err = d.Host.Commit(ctx, &catalog.Entry{Swap: &catalog.Swap{Key: fmt.Sprintf("%s%d/%s", HeardKeys, now, rand.Text()), New: data}})
	return err
}

func saidKey(id uint64) string { return fmt.Sprint(saidKeys, id) }

func decodeMessages(data []byte) (messages []heard.Message) {
	_ = codec.Unmarshal(data, &messages) // there are none if the setting is absent
	return messages
}

// spot is something that both a message and a cause can be about. One field is set.
type spot struct {
	// port is either end of a link.
	port   route.Addr
	router string
	as     route.ASN
}

func routerOf(t inventory.Territory, hop route.Addr) spot {
	if !t.Inventory.Listed(hop) {
		return spot{port: hop}
	}
	return spot{router: strings.ToLower(t.Inventory.Ports[hop].Router)}
}

// spokenOf returns both ends of the links that a message names, their routers, and the neighbours on them.
func spokenOf(t inventory.Territory, m heard.Message) (spots []spot) {
	for _, addr := range m.About {
		for _, end := range t.Inventory.BothEnds(addr) {
			spots = append(spots, spot{port: end}, routerOf(t, end))
			if as := cmp.Or(m.AS, t.Told(end), t.Origins.Of(end)); as != 0 && !t.Ours(as) && !t.Inventory.Listed(end) {
				spots = append(spots, spot{as: as})
			}
		}
	}
	return spots
}

// spotsOf returns the narrowest that is known of where a round was.
func spotsOf(t inventory.Territory, r event.Round) (spots []spot) {
	c := r.Cause
	if !c.Sure {
		for _, hop := range r.Suspects {
			spots = append(spots, spot{port: hop})
		}
	}
	if c.Port().Answers() {
		spots = append(spots, spot{port: c.Port()})
	} else if i := slices.IndexFunc(c.Ends, route.Addr.Answers); i >= 0 && len(c.ASes) == 0 {
		spots = append(spots, routerOf(t, c.Ends[i]))
	} else {
		for _, as := range c.ASes {
			spots = append(spots, spot{as: as})
		}
	}

	return spots
}

// hearsay is messages by what they are about.
type hearsay map[spot][]heard.Message

func index(t inventory.Territory, messages []heard.Message) hearsay {
	h := hearsay{}
	for _, m := range messages {
		for _, s := range spokenOf(t, m) {
			h[s] = append(h[s], m)
		}
	}
	return h
}

// saidOf returns what was said at a round's place and time, oldest first.
func saidOf(t inventory.Territory, e *event.Event, number int, sources ...hearsay) []heard.Message {
	r, _ := e.RoundOf(number)
	earlier, _ := e.RoundOf(number - 1)
	var all, distinct []heard.Message
	for _, s := range spotsOf(t, r) {
		for _, h := range sources {
			all = append(all, h[s]...)
		}
	}
	slices.SortFunc(all, func(a, b heard.Message) int {
		return cmp.Or(cmp.Compare(a.At, b.At), cmp.Compare(a.Text, b.Text), a.From.Compare(b.From))
	})
	last, lastWords := map[string]route.Time{}, map[string]string{}
	for _, m := range all {
		topic := fmt.Sprint(m.From, m.Feed, m.About)
		repeats := lastWords[topic] == m.Text || m.At.Sub(last[topic+m.Text]) <= echo
		if m.At > max(r.Began.Add(-LeadIn), earlier.Closed) && (r.Closed == 0 || m.At <= r.Closed) && !repeats {
			distinct, last[topic+m.Text], lastWords[topic] = append(distinct, m), m.At, m.Text
		}
	}
	if len(distinct) > mostShown {
		distinct = slices.Delete(distinct, mostShown*2/3, len(distinct)-mostShown/3)
	}
	return distinct
}

// Of returns those of an event's round.
func Of(d *host.Client, t inventory.Territory, shown *api.Event) (_ []heard.Message, err error) {
	var e *event.Event
	var filed []byte
	d.Peek(func(c *catalog.State) {
		if filed = c.Setting(saidKey(shown.GetId())); filed != nil {
			e, err = c.Event(event.ID(shown.GetId()))
		}
	})
	if e == nil {
		return nil, err
	}
	// Its cause may have moved since they were filed.
	return saidOf(t, e, int(shown.GetRound()), index(t, decodeMessages(filed))), nil
}

// AddTo gives an event those of its round.
func AddTo(d *host.Client, t inventory.Territory, shown *api.Event) error {
	said, err := Of(d, t, shown)
	for _, m := range said {
		router := cmp.Or(t.Inventory.Ports[m.From].Router, m.Name, m.From.String())
		shown.RouterMessages = append(shown.RouterMessages, &api.RouterMessage{At: wire.Stamp(m.At), Feed: m.Feed, Router: router, Text: m.Text})
	}
	return err
}

// Clerk files what routers have said with the events that it is about.
type Clerk struct {
	*inventory.Book
	pruned time.Time
}

func (c *Clerk) Step(ctx context.Context) error {
	var batches map[string][]byte
	var swaps []*catalog.Swap
	now, err := c.Host.ReadCatalog(ctx, func(cat *catalog.State) {
		if batches = maps.Collect(cat.Settings(HeardKeys)); time.Since(c.pruned) > host.PruneEvery {
			swaps, c.pruned = host.Surplus(cat, saidKeys), time.Now()
		}
	})
	if err != nil {
		return err
	}
	var recent []heard.Message
	size := 0
	for _, key := range slices.Backward(slices.Sorted(maps.Keys(batches))) {
		batch := decodeMessages(batches[key])
		// It is filed once more even if it is old, since no server may have led meanwhile.
		if recent, size = append(recent, batch...), size+len(batches[key]); size > mostHeard || len(batch) == 0 || now.Sub(batch[0].At) > HeardLife {
			swaps = append(swaps, &catalog.Swap{Key: key, Old: batches[key]})
		}
	}
	if len(recent) > 0 {
		swaps = append(c.Filings(recent), swaps...)
	}
	return c.SwapEach(ctx, swaps)
}

// Filings returns the swaps that bring events' files up to date.
func (c *Clerk) Filings(recent []heard.Message) (swaps []*catalog.Swap) {
	files := map[*event.Event][]byte{}
	c.Peek(func(cat *catalog.State) {
		for _, e := range cat.Events().All() {
			if e.Opened != 0 && e.Status != event.Merged && (e.Closed == 0 || cat.Now().Sub(e.Closed) < HeardLife) {
				files[e] = cat.Setting(saidKey(uint64(e.ID)))
			}
		}
	})
	t := c.Annotator().Territory
	news := index(t, recent)
	for e, old := range files {
		var file []heard.Message
		filed := index(t, decodeMessages(old))
		for number := e.Round; number >= e.Round-len(e.Rounds) && len(file) <= mostFiled-mostShown; number-- {
			file = append(saidOf(t, e, number, filed, news), file...)
		}
		if data, _ := codec.Marshal(file); len(file) > 0 && !bytes.Equal(data, old) { // plain data always encodes
			swaps = append(swaps, &catalog.Swap{Key: saidKey(uint64(e.ID)), Old: old, New: data})
		}
	}
	return swaps
}
