package oncall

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
	// leadIn is how long before its first sign a round may have been spoken of.
	leadIn    = 2 * time.Minute
	heardLife = 15 * time.Minute
	// mostHeard is the bytes that wait to be filed, and mostFiled the messages that one event keeps.
	mostHeard, mostFiled = 4 << 20, 40
	// mostShown are those of one round: its first and its last, which tell of the failure and the repair.
	mostShown = 12
	// echo is how far apart two servers may hear one message.
	echo = 2 * time.Second
)

// Hear keeps what routers have said. The messages are dated by this machine's clock. Keeping them twice does no harm.
func (d *Desk) Hear(ctx context.Context, messages []heard.Message) error {
	now, err := d.host.ReadCatalog(ctx, func(*catalog.State) {})
	if err != nil {
		return err
	}
	dated, skew := slices.Clone(messages), now.Sub(route.TimeOf(time.Now()))
	for i := range dated {
		dated[i].At = dated[i].At.Add(skew)
	}
	data, _ := codec.Marshal(dated) // plain data always encodes
	_, err = d.host.Commit(ctx, &catalog.Entry{Swap: &catalog.Swap{Key: fmt.Sprintf("%s%d/%s", heardKeys, now, rand.Text()), New: data}})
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

func (t territory) routerOf(hop route.Addr) spot {
	if !t.inventory.Listed(hop) {
		return spot{port: hop}
	}
	return spot{router: strings.ToLower(t.inventory.Ports[hop].Router)}
}

// spokenOf returns both ends of the links that a message names, their routers, and the neighbours on them.
func (t territory) spokenOf(m heard.Message) (spots []spot) {
	for _, addr := range m.About {
		for _, end := range t.inventory.bothEnds(addr) {
			spots = append(spots, spot{port: end}, t.routerOf(end))
			if as := cmp.Or(m.AS, t.told(end), t.origins.Of(end)); as != 0 && !t.ours(as) && !t.inventory.Listed(end) {
				spots = append(spots, spot{as: as})
			}
		}
	}
	return spots
}

// spotsOf returns the narrowest that is known of where a round was.
func (t territory) spotsOf(r event.Round) (spots []spot) {
	c := r.Cause
	if !c.Sure {
		for _, hop := range r.Suspects {
			spots = append(spots, spot{port: hop})
		}
	}
	if c.Port().Answers() {
		spots = append(spots, spot{port: c.Port()})
	} else if i := slices.IndexFunc(c.Ends, route.Addr.Answers); i >= 0 && len(c.ASes) == 0 {
		spots = append(spots, t.routerOf(c.Ends[i]))
	} else {
		for _, as := range c.ASes {
			spots = append(spots, spot{as: as})
		}
	}

	return spots
}

// hearsay is messages by what they are about.
type hearsay map[spot][]heard.Message

func (t territory) index(messages []heard.Message) hearsay {
	h := hearsay{}
	for _, m := range messages {
		for _, s := range t.spokenOf(m) {
			h[s] = append(h[s], m)
		}
	}
	return h
}

// saidOf returns what was said at a round's place and time, oldest first.
func (t territory) saidOf(e *event.Event, number int, sources ...hearsay) []heard.Message {
	r, _ := e.RoundOf(number)
	earlier, _ := e.RoundOf(number - 1)
	var all, distinct []heard.Message
	for _, s := range t.spotsOf(r) {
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
		if m.At > max(r.Began.Add(-leadIn), earlier.Closed) && (r.Closed == 0 || m.At <= r.Closed) && !repeats {
			distinct, last[topic+m.Text], lastWords[topic] = append(distinct, m), m.At, m.Text
		}
	}
	if len(distinct) > mostShown {
		distinct = slices.Delete(distinct, mostShown*2/3, len(distinct)-mostShown/3)
	}
	return distinct
}

// messagesOf returns those of an event's round.
func (d *Desk) messagesOf(t territory, shown *api.Event) (_ []heard.Message, err error) {
	var e *event.Event
	var filed []byte
	d.peek(func(c *catalog.State) {
		if filed = c.Setting(saidKey(shown.GetId())); filed != nil {
			e, err = c.Event(event.ID(shown.GetId()))
		}
	})
	if e == nil {
		return nil, err
	}
	// Its cause may have moved since they were filed.
	return t.saidOf(e, int(shown.GetRound()), t.index(decodeMessages(filed))), nil
}

// addMessages gives an event those of its round.
func (d *Desk) addMessages(t territory, shown *api.Event) error {
	said, err := d.messagesOf(t, shown)
	for _, m := range said {
		router := cmp.Or(t.inventory.Ports[m.From].Router, m.Name, m.From.String())
		shown.RouterMessages = append(shown.RouterMessages, &api.RouterMessage{At: wire.Stamp(m.At), Feed: m.Feed, Router: router, Text: m.Text})
	}
	return err
}

// clerk files what routers have said with the events that it is about.
type clerk struct {
	*Desk
	pruned time.Time
}

func (c *clerk) step(ctx context.Context) error {
	var batches map[string][]byte
	var swaps []*catalog.Swap
	now, err := c.host.ReadCatalog(ctx, func(cat *catalog.State) {
		if batches = maps.Collect(cat.Settings(heardKeys)); time.Since(c.pruned) > pruneEvery {
			swaps, c.pruned = surplus(cat, saidKeys), time.Now()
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
		if recent, size = append(recent, batch...), size+len(batches[key]); size > mostHeard || len(batch) == 0 || now.Sub(batch[0].At) > heardLife {
			swaps = append(swaps, &catalog.Swap{Key: key, Old: batches[key]})
		}
	}
	if len(recent) > 0 {
		swaps = append(c.filings(recent), swaps...)
	}
	return c.swapEach(ctx, swaps)
}

// filings returns the swaps that bring events' files up to date.
func (c *clerk) filings(recent []heard.Message) (swaps []*catalog.Swap) {
	files := map[*event.Event][]byte{}
	c.peek(func(cat *catalog.State) {
		for _, e := range cat.Events().All() {
			if e.Opened != 0 && e.Status != event.Merged && (e.Closed == 0 || cat.Now().Sub(e.Closed) < heardLife) {
				files[e] = cat.Setting(saidKey(uint64(e.ID)))
			}
		}
	})
	t := c.annotator().territory
	news := t.index(recent)
	for e, old := range files {
		var file []heard.Message
		filed := t.index(decodeMessages(old))
		for number := e.Round; number >= e.Round-len(e.Rounds) && len(file) <= mostFiled-mostShown; number-- {
			file = append(t.saidOf(e, number, filed, news), file...)
		}
		if data, _ := codec.Marshal(file); len(file) > 0 && !bytes.Equal(data, old) { // plain data always encodes
			swaps = append(swaps, &catalog.Swap{Key: saidKey(uint64(e.ID)), Old: old, New: data})
		}
	}
	return swaps
}
