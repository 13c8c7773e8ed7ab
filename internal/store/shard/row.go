package shard

import (
	"hash/crc32"
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/blob"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/kv"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// rowKind is what became of a row's trace when it was stored.
type rowKind uint8

// The values are stored; add new ones at the end.
const (
	// adoptedRow became the current route.
	adoptedRow rowKind = iota
	// repeatRow found the route that the day's earlier trace had. The path's next one replaces it, within the span that repeatsSince gives.
	repeatRow
	// lateRow was no newer than the current route.
	lateRow
	// asideRow was Mixed, and so was never the path's route.
	asideRow
	// witnessed has no details: it is a row's beside, the route in memory, or the time of a repeatRow.
	witnessed
	// importedRow was imported, and is not Mixed. Format 1 had those as adoptedRow and lateRow.
	importedRow
	// droppedRow is the route that was in memory when its path was removed. It is read as witnessed.
	droppedRow
)

// sample is a route at a time.
type sample struct {
	route.Trace
	source routeset.Source
	fate   FateKind
	event  event.ID
}

// row is a trace beside the route that was current when it came. Holding both makes a row stand alone:
// an imported route needs no row of its own, and deleting old rows loses nothing about later times.
type row struct {
	sample
	kind   rowKind
	beside *sample
	// short says that an import is Mixed only because it fell short of the route that its path had then.
	// On an importedRow, which is not Mixed, it says that the import came late and may have. That begins with the third cluster version.
	short bool
	// weighed says that an import came when our probes had seen where its path ends. That begins with the fourth.
	weighed bool
	afterthought
}

// storedRow is an encoded row, less its fate.
type storedRow struct {
	Key  []byte `cbor:"1,keyasint"`
	Body []byte `cbor:"2,keyasint"`
}

const (
	hasBeside = 1 << iota
	hasDetails
	hasExtras
	_
	_
	_
	_
	isMixed
	isShort
	isWeighed
	isAfterthought

	besideSourceShift = 3
	sourceShift       = 5
	timeSize          = 6
)

func (a *applier) writeRow(vp *VantagePoint, d routeset.Dest, r row) storedRow {
	r.afterthought = a.afterthoughtOf(vp, d, &r)
	stored := storedRow{Key: pathKey(a.dayForRow(r.At), vp, d), Body: r.encode(a.table, a.table.Addr(d))}
	at := timeKey(r.At)
	switch r.kind {
	case adoptedRow:
		stored.Key = append(stored.Key, at...)
	case repeatRow:
		// Its time outlasts it, in a row of its own. A trace that comes late would otherwise seem to have held past this one.
		witness := blob.Writer{}
		if r.sealed != 0 {
			witness.Uint(r.packed())
		}
		a.write.Set(slices.Concat(stored.Key, at, []byte{byte(witnessed)}), witness)
		if a.Follows(roster.SecondVersion) {
			stored.Key = slices.Concat(stored.Key, timeKey(vp.repeatsSince(d, r.At)), []byte{byte(repeatRow)})
		}
	default:
		// Two such rows may share a time and a route, while one that is stored twice must not be kept twice.
		content := stored.Body
		if a.format1 {
			content = []byte(r.Route.String())
		}
		stored.Key = slices.Concat(stored.Key, at, []byte{byte(r.kind)}, order.AppendUint32(nil, crc32.ChecksumIEEE(content)))
	}
	a.noteRow(vp, d, &r)
	stored.write(a.write, r.fate, r.event)
	return stored
}

func timeKey(t route.Time) []byte { return order.AppendUint64(nil, uint64(t))[8-timeSize:] }

// repeatsSince returns from when on a path's repeats replace each other. The last before a change must stay, since a round
// has its round trips from that one. A course forgets its changes, so no span is as long as it is kept.
func (v *VantagePoint) repeatsSince(d routeset.Dest, at route.Time) route.Time {
	since := max(spanOf(at), v.Closings.sparedUntil(d, at))
	if v.courses.has(d) {
		c := v.passingCourse(d)
		since = max(since, c[len(c)-1].began)
	}
	return since
}

func (r storedRow) write(rows kv.Writer, fate FateKind, id event.ID) {
	value := make(blob.Writer, 0, len(r.Body)+8)
	value.Uint(uint64(id)<<3 | uint64(fate))
	rows.Set(r.Key, append(value, r.Body...))
}

func (r *row) encode(table *routeset.Table, dest route.Addr) []byte {
	flags := uint64(r.source) << sourceShift
	if r.beside != nil {
		flags |= hasBeside | uint64(r.beside.source)<<besideSourceShift
	}
	if slices.ContainsFunc(r.Details, func(d route.Detail) bool { return d.Carried || d.RTT > 0 }) {
		flags |= hasDetails
	}
	if slices.ContainsFunc(r.Details, hasExtra) {
		flags |= hasExtras
	}
	if r.Mixed {
		flags |= isMixed
	}
	w := make(blob.Writer, 0, 96)
	w.Uint(flags | bitIf(r.short, isShort) | bitIf(r.weighed, isWeighed) | bitIf(r.sealed != 0, isAfterthought))
	if r.sealed != 0 {
		w.Uint(r.packed())
	}
	if r.kind == repeatRow {
		w.Uint(uint64(r.At))
	}
	hops, ending := routeset.Split(r.Route, dest)
	w.Uint(uint64(ending))
	writeHops(&w, table, hops)
	if r.beside != nil {
		w.Int(int64(r.At - r.beside.At))
		other, ending := routeset.Split(r.beside.Route, dest)
		head, tail := overlap(hops, other)
		w.Uint(uint64(ending))
		w.Len(head)
		w.Len(tail)
		writeHops(&w, table, other[head:len(other)-tail])
	}
	if flags&hasDetails != 0 {
		writeTimings(&w, r.Details)
	}
	if flags&hasExtras != 0 {
		writeExtras(&w, table, r.Details)
	}
	return w
}

// overlap counts the hops that two routes share at their start, and then at their end.
func overlap(a, b []route.Addr) (head, tail int) {
	n := min(len(a), len(b))
	for head < n && a[head] == b[head] {
		head++
	}
	for head+tail < n && a[len(a)-1-tail] == b[len(b)-1-tail] {
		tail++
	}
	return head, tail
}

// kindAndTime reads what a row's key says. That of a repeatRow has no time.
func kindAndTime(key []byte) (rowKind, route.Time) {
	rest := key[pathKeySize:]
	if len(rest) == 0 {
		return repeatRow, 0
	}
	at := route.Time(order.Uint16(rest))<<32 | route.Time(order.Uint32(rest[2:]))
	if len(rest) == timeSize {
		return adoptedRow, at
	}
	return rowKind(rest[timeSize]), at
}

// decodeRow reads a row, with or without its details.
func (s *State) decodeRow(key, value []byte, details bool) (row, error) {
	in, dest := blob.NewReader(value), s.table.Addr(destOfKey(key))
	fate, flags := in.Uint(), in.Uint()
	r := row{sample: sample{fate: FateKind(fate & 7), event: event.ID(fate >> 3), source: routeset.Source(flags >> sourceShift & 3)}}
	r.Mixed, r.short, r.weighed = flags&isMixed != 0, flags&isShort != 0, flags&isWeighed != 0
	if flags&isAfterthought != 0 {
		r.afterthought = unpackAfterthought(in.Uint())
	}
	if r.kind, r.At = kindAndTime(key); r.kind == repeatRow {
		r.At = route.Time(in.Uint())
	} else if r.kind == droppedRow {
		r.kind = witnessed
	}
	ending := routeset.Ending(in.Uint())
	hops := readHops(&in, s.table, nil, 1)
	r.Route = ending.Join(hops, dest)
	if flags&hasBeside != 0 {
		r.beside = &sample{source: routeset.Source(flags >> besideSourceShift & 3)}
		r.beside.At, ending = r.At-route.Time(in.Int()), routeset.Ending(in.Uint())
		head, tail := in.Below(len(hops)+1), in.Below(len(hops)+1)
		r.beside.Route = ending.Join(append(readHops(&in, s.table, hops[:head], tail+1), hops[len(hops)-tail:]...), dest)
	}
	if !details || flags&(hasDetails|hasExtras) == 0 {
		return r, in.Err()
	}
	r.Details = make([]route.Detail, len(r.Route.Hops))
	if flags&hasDetails != 0 {
		readTimings(&in, r.Details)
	}
	if flags&hasExtras != 0 {
		readExtras(&in, s.table, r.Details)
	}
	return r, in.End()
}

func writeHops(w *blob.Writer, table *routeset.Table, hops []route.Addr) {
	w.Len(len(hops))
	for _, hop := range hops {
		w.Uint(uint64(table.AddHop(hop)))
	}
}

// readHops returns a new slice of before and then the hops read, with room for more.
func readHops(in *blob.Reader, table *routeset.Table, before []route.Addr, room int) []route.Addr {
	n := in.Len()
	if len(before)+n+room == 0 {
		return nil
	}
	return appendHops(append(make([]route.Addr, 0, len(before)+n+room), before...), in, table, n)
}

func appendHops(hops []route.Addr, in *blob.Reader, table *routeset.Table, n int) []route.Addr {
	for range n {
		hops = append(hops, table.Hop(routeset.HopID(in.Below(table.Hops()))))
	}
	return hops
}

// A hop's timing is one of these, or else its RTT less the one before, in microseconds, moved up to clear them.
const (
	untimed = iota
	carried
	firstTiming
)

func writeTimings(w *blob.Writer, details []route.Detail) {
	var last int64
	for _, d := range details {
		switch rtt := d.RTT.Round(time.Microsecond).Microseconds(); {
		case d.Carried:
			w.Int(carried)
		case rtt <= 0:
			w.Int(untimed)
		case rtt < last:
			w.Int(rtt - last)
			last = rtt
		default:
			w.Int(rtt - last + firstTiming)
			last = rtt
		}
	}
}

func readTimings(in *blob.Reader, details []route.Detail) {
	var last int64
	for i := range details {
		step := in.Int()
		if details[i].Carried = step == carried; step == carried || step == untimed {
			continue
		}
		if last += step; step > 0 {
			last -= firstTiming
		}
		details[i].RTT = time.Duration(last) * time.Microsecond
	}
}

func hasExtra(d route.Detail) bool { return len(d.Labels)+len(d.Others) > 0 }

func writeExtras(w *blob.Writer, table *routeset.Table, details []route.Detail) {
	for i, d := range details {
		if hasExtra(d) {
			w.Len(i + 1)
			w.Len(len(d.Labels))
			for _, label := range d.Labels {
				w.Uint(uint64(label))
			}
			writeHops(w, table, d.Others)
		}
	}
	w.Len(0)
}

func readExtras(in *blob.Reader, table *routeset.Table, details []route.Detail) {
	for ttl := in.Below(len(details) + 1); ttl > 0; ttl = in.Below(len(details) + 1) {
		d := &details[ttl-1]
		for range in.Len() {
			d.Labels = append(d.Labels, uint32(in.Uint()))
		}
		d.Others = readHops(in, table, nil, 0)
	}
}
