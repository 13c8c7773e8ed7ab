package feed

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/ports"
)

// Routers keep to no one layout of syslog header, so a message is searched for names rather than parsed.
const (
	mostSyslog = 8 << 10
	// The router's name is among the first headerWords words. A message gives mostHops hints at most.
	headerWords, mostHops = 12, 64
)

// linkState matches, in lower case, the news that a link or an adjacency has come or gone.
var linkState = regexp.MustCompile(strings.Join([]string{
	`updown|link-\d-changed|if_down|if_up`,                               // IOS, IOS XR, EOS, NX-OS
	`link[ _]?(is |became )?(down|up)|link_state`,                        // Junos, SR OS, VRP, RouterOS, Linux
	`adjch(g|ange)|adjacency|rpd_(ospf_nbr|isis_adj|bgp_neighbor_state)`, // OSPF, IS-IS and BGP neighbours
	`bfd\S*(down|_up|state_change)`,
}, "|"))

func (f *Feeds) readDatagrams() {
	buf := make([]byte, mostSyslog+1)
	for {
		n, sender, err := f.datagrams.ReadFrom(buf)
		switch {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil || n > mostSyslog:
			f.metrics.message("syslog", malformed)
		case !f.syslog.sources.Contains(addressOf(sender)):
			f.refuse("syslog", addressOf(sender))
		default:
			f.metrics.message("syslog", f.hearSyslog(time.Now(), addressOf(sender), buf[:n]))
		}
	}
}

func (f *Feeds) readSyslog(sender netip.Addr, r io.Reader) error {
	messages := bufio.NewScanner(r)
	messages.Split(splitSyslog)
	for messages.Scan() {
		f.metrics.message("syslog", f.hearSyslog(time.Now(), sender, messages.Bytes()))
	}
	return messages.Err()
}

var counted = regexp.MustCompile(`^(\d{1,10}) <`)

// splitSyslog takes messages that follow their length, or end in a line feed (RFC 6587).
func splitSyslog(data []byte, atEOF bool) (advance int, message []byte, err error) {
	size := 0
	if match := counted.FindSubmatch(data); match != nil {
		size, _ = strconv.Atoi(string(match[1]))
		if start := len(match[1]) + 1; len(data)-start >= size {
			advance, message = start+size, data[start:start+size]
		}
	} else if advance, message, _ = bufio.ScanLines(data, atEOF); advance == 0 {
		size = len(data)
	}
	if max(size, len(message)) > mostSyslog {
		return 0, nil, fmt.Errorf("%w: a message is over %d bytes long", errFraming, mostSyslog)
	}
	return advance, message, nil
}

func (f *Feeds) hearSyslog(now time.Time, sender netip.Addr, message []byte) outcome {
	hops, o := f.inventory.Load().hopsIn(sender, string(bytes.ToLower(message)))
	who := speaker{router: sender}
	if o == used && f.queue.floods(now, who) {
		return flooded
	}
	subjects := make([]subject, len(hops))
	for i, hop := range hops {
		subjects[i].hop = hop
	}
	f.queue.add(now, who, subjects)
	return o
}

// hopsIn returns the hops that a message in lower case gives reason to probe.
func (inv *inventory) hopsIn(sender netip.Addr, message string) (hops []route.Addr, o outcome) {
	news := linkState.FindStringIndex(message)
	if news == nil {
		return nil, ignored
	}
	// A relay keeps the router's name in the message, and a router that speaks for itself may leave it out.
	header := words(message[:news[0]])
	r := inv.routerAmong(header[:min(len(header), headerWords)])
	if r == nil {
		r = inv.byAddress[route.AddrOf(sender)]
	}
	if r == nil {
		return nil, unmatched
	}
	for _, word := range words(message) {
		for _, addr := range r.addressesOf(word) {
			hops = append(append(hops, addr), ports.FarEnds(addr)...)
		}
	}
	for _, word := range words(message[news[1]:]) {
		if neighbour, err := netip.ParseAddr(word); err == nil && neighbour.IsGlobalUnicast() {
			hops = append(hops, route.AddrOf(neighbour))
		}
	}
	if len(hops) == 0 {
		return nil, unmatched
	}
	slices.SortFunc(hops, route.Addr.Compare)
	hops = slices.Compact(hops)
	return hops[:min(len(hops), mostHops)], used
}

func words(text string) []string {
	all := strings.FieldsFunc(text, func(c rune) bool { return c <= ' ' || strings.ContainsRune(`,;()[]<>"'=`, c) })
	for i, word := range all {
		all[i] = strings.TrimRight(word, ".:")
	}
	return all
}
