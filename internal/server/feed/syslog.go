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
	"strconv"
	"time"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/heard"
)

const mostSyslog = 8 << 10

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

// splitSyslog takes messages that follow their length, or end in a line feed or a NUL (RFC 6587).
func splitSyslog(data []byte, atEOF bool) (advance int, message []byte, err error) {
	size := 0
	if match := counted.FindSubmatch(data); match != nil {
		size, _ = strconv.Atoi(string(match[1]))
		if start := len(match[1]) + 1; len(data)-start >= size {
			advance, message = start+size, data[start:start+size]
		}
	} else if end := bytes.IndexAny(data, "\n\x00"); end >= 0 {
		advance, message = end+1, data[:end]
	} else if size = len(data); atEOF && size > 0 {
		advance, message = size, data
	}
	if max(size, len(message)) > mostSyslog {
		return 0, nil, fmt.Errorf("%w: a message is over %d bytes long", errFraming, mostSyslog)
	}
	return advance, message, nil
}

// header matches a message's priority, and its time if that is written as RFC 3164 or RFC 5424 has it.
var header = regexp.MustCompile(`^<\d{1,3}>(\w{3} [ \d]\d \d\d:\d\d:\d\d |1 \S+ )?`)

func (f *Feeds) hearSyslog(now time.Time, sender netip.Addr, message []byte) outcome {
	message = bytes.Replace(message, []byte("\ufeff"), nil, 1) // which begins a text in UTF-8 (RFC 5424, 6.4)
	said := heard.Message{At: route.TimeOf(now), Feed: "syslog"}
	hops, o := f.inventory.Load().hopsIn(sender, string(bytes.ToLower(message)), &said)
	if o == used {
		said.Text = heard.Line(header.ReplaceAll(message, nil))
		f.record.add(said)
	}
	who := speaker{router: said.From.IP()} // the sender may be a relay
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
