package traces

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"reflect"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"
	"unicode/utf16"

	"github.com/klauspost/compress/zstd"
	"github.com/ulikunitz/xz"

	"changewatch.dev/changewatch/internal/route"
)

const (
	atlasLine = `{"type":"traceroute","prb_id":7,"dst_addr":"192.0.2.9","dst_name":"a\"}]\\","timestamp":1700000000,"result":[` +
		`{"hop":1,"result":[{"from":"10.0.0.2","rtt":1},{"from":"10.0.0.1","rtt":3},{"from":"::ffff:10.0.0.1","rtt":2.5,` +
		`"icmpext":{"obj":[{"mpls":[{"label":16},{"label":17}]}]}}]},` +
		`{"hop":2,"result":[{"x":"*"},{"from":"10.0.0.1","late":1},{"from":"10.0.0.1","dup":true}]},` +
		`{"hop":3,"result":[{"from":"192.0.2.9","rtt":9}]}]}`
	scamperLine = `{"type":"trace","src":"10.0.0.7","dst":"192.0.2.9","stop_reason":"UNREACH","start":{"sec":1700000000,"usec":5000},"hops":[` +
		`{"addr":"198.51.100.1","probe_ttl":3,"rtt":2,"icmp_type":3,"icmp_code":13},` +
		`{"addr":"10.0.0.1","probe_ttl":1,"rtt":1,"icmp_type":11,"icmpext":[{"mpls_labels":[{"mpls_label":16}]}]}]}`
	mtrLine = `{"report":{"mtr":{"src":"box","dst":"192.0.2.9"},"hubs":[{"count":1,"host":"gw (10.0.0.1)","Best":1.5},` +
		`{"count":2,"host":"???"},{"count":3,"host":"192.0.2.9"}]}}`
	exportLine = `{"changewatch":1,"vantage_point":"a","destination":"192.0.2.9",` +
		`"route":{"measured_at":"2024-01-01T00:00:00Z","stop":"gap","hops":[{"address":"10.0.0.1"}]}}`
)

func read(content io.Reader) (records []route.Record, reader *Reader, err error) {
	reader = &Reader{}
	err = reader.Read(context.Background(), Source{"f.json", content, 1234}, collect(&records))
	return records, reader, err
}

func readOne(t *testing.T, text string) route.Record {
	t.Helper()
	records, _, err := read(strings.NewReader(text))
	if err != nil || len(records) != 1 {
		t.Fatalf("%d records, error %v", len(records), err)
	}
	return records[0]
}

func TestRoutes(t *testing.T) {
	edit := func(text string, pairs ...string) string { return strings.NewReplacer(pairs...).Replace(text) }
	// Hop 9 is the destination, and hop 0 is silent.
	names := strings.NewReplacer("10.0.0.9", "192.0.2.9", `"from":"10.0.0.0"`, `"x":"*"`)
	// scamperOf takes a hop and an ICMP type for each TTL.
	scamperOf := func(method string, replies ...string) string {
		for i, r := range replies {
			hop, kind, _ := strings.Cut(r, " ")
			replies[i] = names.Replace(fmt.Sprintf(`{"addr":"10.0.0.%s","probe_ttl":%d,"icmp_type":%s,"icmp_code":3}`, hop, i+1, kind))
		}
		return `{"type":"trace","method":"` + method + `","src":"10.0.0.7","dst":"192.0.2.9","start":{"sec":1},"hops":[` + strings.Join(replies, ",") + `]}`
	}
	atlasOf := func(hops ...int) string {
		var rows []string
		for i, h := range hops {
			rows = append(rows, names.Replace(fmt.Sprintf(`{"hop":%d,"result":[{"from":"10.0.0.%d"}]}`, i+1, h)))
		}
		return `{"prb_id":"7","dst_addr":"192.0.2.9","timestamp":1,"result":[` + strings.Join(rows, ",") + `]}`
	}
	for name, c := range map[string]struct{ text, want string }{
		"atlas":                           {atlasLine, "7 10.0.0.1 * 192.0.2.9 (reached) 0"},
		"hop 255":                         {edit(atlasLine, `"hop":3`, `"hop":255`), "7 10.0.0.1 (gap) 0"},
		"past the limit":                  {edit(atlasLine, `"hop":3`, `"hop":65`), "7 10.0.0.1 (too_long) 0"},
		"filtered host":                   {edit(atlasLine, `"rtt":9`, `"err":10`), "7 10.0.0.1 * 192.0.2.9 (unreachable) 10"},
		"closed port":                     {edit(atlasLine, `"rtt":9`, `"err":"p"`), "7 10.0.0.1 * 192.0.2.9 (reached) 0"},
		"repeat":                          {atlasOf(1, 2, 2, 2), "7 10.0.0.1 10.0.0.2 10.0.0.2 10.0.0.2 (gap) 0"},
		"loop":                            {atlasOf(2, 3, 2, 3, 2), "7 10.0.0.2 10.0.0.3 10.0.0.2 10.0.0.3 10.0.0.2 (loop) 0"},
		"scamper":                         {scamperLine, "10.0.0.7 10.0.0.1 * 198.51.100.1 (unreachable) 13"},
		"M-Lab":                           {`{"Metadata":{"UUID":"x"},"CycleStart":{},"Trace":` + scamperLine + `,"CycleStop":{}}`, "10.0.0.7 10.0.0.1 * 198.51.100.1 (unreachable) 13"},
		"mtr":                             {mtrLine, "box 10.0.0.1 * 192.0.2.9 (reached) 0"},
		"old mtr":                         {edit(mtrLine, `:1,`, `:"1",`, `:2,`, `:"2",`, `:3,`, `:"3",`), "box 10.0.0.1 * 192.0.2.9 (reached) 0"},
		"mtr to a name":                   {edit(mtrLine, `"dst":"192.0.2.9"`, `"dst":"example.org"`, `"host":"192.0.2.9"`, `"host":"example.org (192.0.2.9)"`), "box 10.0.0.1 * 192.0.2.9 (reached) 0"},
		"mtr that ends in a name":         {edit(mtrLine, `"host":"192.0.2.9"`, `"host":"edge.example.org"`), "box 10.0.0.1 (gap) 0"},
		"mtr that was refused":            {edit(mtrLine, `"host":"192.0.2.9"`, `"host":"10.0.0.3"`), "box 10.0.0.1 * 10.0.0.3 (gap) 0"},
		"mtr lists it twice":              {edit(mtrLine, `"???"`, `"192.0.2.9"`), "box 10.0.0.1 192.0.2.9 (reached) 0"},
		"a reply past the destination":    {atlasOf(1, 2, 9, 3), "7 10.0.0.1 10.0.0.2 192.0.2.9 (reached) 0"},
		"the first hop borrows":           {atlasOf(9, 2, 9), "7 * 10.0.0.2 192.0.2.9 (reached) 0"},
		"and is all that does":            {atlasOf(9, 2), "7 * 10.0.0.2 (gap) 0"},
		"the last hops borrow":            {atlasOf(1, 9, 9, 9), "7 10.0.0.1 * * 192.0.2.9 (reached) 0"},
		"a borrower, then routers":        {atlasOf(1, 9, 2, 3, 4), "7 10.0.0.1 * 10.0.0.2 10.0.0.3 10.0.0.4 (gap) 0"},
		"a borrower, then silence":        {atlasOf(1, 9, 0, 0, 0, 0, 0), "7 10.0.0.1 (gap) 0"},
		"closed port at another address":  {edit(atlasLine, `"192.0.2.9","rtt":9`, `"10.0.0.8","err":"p"`), "7 10.0.0.1 * 192.0.2.9 (reached) 0"},
		"closed port without UDP":         {edit(atlasLine, `"rtt":9`, `"err":"p"`, `"prb_id"`, `"proto":"ICMP","prb_id"`), "7 10.0.0.1 * 192.0.2.9 (unreachable) 3"},
		"echo reply from another address": {scamperOf("icmp-echo", "1 11", "8 0"), "10.0.0.7 10.0.0.1 192.0.2.9 (reached) 0"},
		"scamper -N":                      {scamperOf("udp-paris", "1 11", "9 3", "9 3", "9 3", "9 3"), "10.0.0.7 10.0.0.1 192.0.2.9 (reached) 0"},
		"scamper -N refused":              {scamperOf("udp-paris", "1 11", "1 3", "1 3"), "10.0.0.7 10.0.0.1 10.0.0.1 (unreachable) 3"},
		"scamper stops at a borrower":     {scamperOf("icmp-echo", "1 11", "9 11"), "10.0.0.7 10.0.0.1 (gap) 0"},
		"mtr that fell short":             {edit(mtrLine, `"host":"192.0.2.9"`, `"host":"???"`), "box 10.0.0.1 (gap) 0"},
	} {
		t.Run(name, func(t *testing.T) {
			r := readOne(t, c.text)
			if got := fmt.Sprint(r.VP, " ", r.Trace.Route, " ", r.Trace.Route.Code); got != c.want || r.Dest.String() != "192.0.2.9" {
				t.Errorf("to %v: %s, want %s", r.Dest, got, c.want)
			}
		})
	}
}

func TestDetails(t *testing.T) {
	other, _ := route.ParseAddr("10.0.0.2")
	for _, c := range []struct {
		text  string
		at    route.Time
		first route.Detail
	}{
		{atlasLine, 1700000000000, route.Detail{RTT: 2500 * time.Microsecond, Labels: []uint32{16, 17}, Others: []route.Addr{other}}},
		{scamperLine, 1700000000005, route.Detail{RTT: time.Millisecond, Labels: []uint32{16}}},
		{mtrLine, 1234, route.Detail{RTT: 1500 * time.Microsecond}},
	} {
		if got := readOne(t, c.text).Trace; got.At != c.at || !reflect.DeepEqual(got.Details[0], c.first) {
			t.Errorf("at %d %+v, want at %d %+v", got.At, got.Details[0], c.at, c.first)
		}
	}
}

func packed[W io.WriteCloser](open func(io.Writer) (W, error), text string) string {
	var out bytes.Buffer
	w, _ := open(&out)
	_, _ = io.WriteString(w, text)
	_ = w.Close()
	return out.String()
}

func gzipped(text string) string {
	return packed(func(w io.Writer) (*gzip.Writer, error) { return gzip.NewWriter(w), nil }, text)
}

func TestLayoutsGiveOneResult(t *testing.T) {
	want := []route.Record{readOne(t, atlasLine), readOne(t, atlasLine)}
	lines, array := atlasLine+"\n"+atlasLine+"\n", "["+atlasLine+","+atlasLine+"]"
	var indented bytes.Buffer
	_ = json.Indent(&indented, []byte(array), "", "\t")
	wide, _ := binary.Append(nil, binary.LittleEndian, utf16.Encode([]rune("\ufeff"+lines)))
	for name, text := range map[string]string{
		"lines":              lines,
		"array":              array,
		"indented":           strings.ReplaceAll(indented.String(), "\n", "\r\n"),
		"two arrays":         "[" + atlasLine + "][]\n[" + atlasLine + "]",
		"results":            `{"meta":{"results":[1]},"probes":[1,[2]],"results" : ` + array + `,"next":[null]}`,
		"stream":             `["atlas_subscribed", {"msm": [1]}]` + strings.Repeat("\n"+`[ "atlas_result", `+atlasLine+"]", 2) + `["atlas_error","x"]`,
		"stream in an array": `[["atlas_result",` + atlasLine + `],{"type":"atlas_result","payload":` + atlasLine + `}]`,
		"info":               `{"info":` + array + `}`,
		"data frame":         strings.NewReplacer(`:7,`, `:7.0,`, `"hop":3`, `"hop":"3"`, "1700000000", "1700000000000", `"rtt":9`, `"rtt":9,"late":null,"err":null`).Replace(lines),
		"marked":             "\ufeff" + lines,
		"UTF-16":             string(wide),
		"joined gzip":        gzipped(atlasLine) + gzipped(atlasLine),
		"zstd":               packed(func(w io.Writer) (*zstd.Encoder, error) { return zstd.NewWriter(w) }, lines),
		"xz":                 packed(xz.NewWriter, lines),
	} {
		for _, content := range []io.Reader{strings.NewReader(text), iotest.OneByteReader(strings.NewReader(text))} {
			if got, _, err := read(content); err != nil || !reflect.DeepEqual(got, want) {
				t.Errorf("%s: %d records, error %v", name, len(got), err)
			}
		}
	}
}

func TestSkipsAreCounted(t *testing.T) {
	text := strings.Join([]string{
		`{"prb_id":1,"type":"dns","result":{"rt":1}}`,
		`{"prb_id":1,"type":"traceroute","timestamp":5,"result":[{"error":"name resolution failed"}]}`,
		strings.Replace(atlasLine, "1700000000", "0", 1),
		strings.Replace(atlasLine, `"hop":1`, `"hop":[]`, 1),
		strings.Replace(scamperLine, `"src"`, `"x"`, 1),
		strings.Replace(scamperLine, `"trace"`, `"tracelb"`, 1),
		`{"hello":1}`,
		`{"Metadata":{},"Tracelb":{}}`,
		`{"report":{"mtr":{"src":"box","dst":"example.org"},"hubs":[{"count":1,"host":"10.0.0.1"}]}}`,
		atlasLine,
	}, "\n")
	want := map[Reason]int{NotATrace: 1, NoDestination: 2, NoTime: 1, Malformed: 1, NoSource: 1, Multipath: 2, Unrecognised: 1}
	if _, reader, err := read(strings.NewReader(text)); err != nil || reader.Traces != 1 || !maps.Equal(reader.Skipped, want) {
		t.Errorf("%d traces, skipped %v, error %v", reader.Traces, reader.Skipped, err)
	}
}

func TestBrokenFiles(t *testing.T) {
	good := atlasLine + "\n"
	whole := gzipped(good)
	for name, c := range map[string]struct {
		text   string
		before int
		want   string
	}{
		"cut short":      {good + atlasLine[:90], 1, "line 2, column 1: the file ends in the middle of a record"},
		"cut in the mid": {good + atlasLine[:40] + "\n" + good + good, 1, "line 2, column 41: broken JSON"},
		"open array":     {"[" + good, 1, "line 2, column 1: the file ends in the middle of a list"},
		"syntax":         {good + good + `{"a":tru}`, 2, "line 3, column 9: broken JSON"},
		"unclosed hubs":  {"{\"report\": {\n\"mtr\": {},\n\"hubs\": [\n}\n}\n", 0, "line 4, column 1: broken JSON"},
		"text":           {"Dear all,\n1 thing\n", 0, "line 1, column 1: not RIPE Atlas"},
		"other JSON":     {`{"name":"x"}`, 0, "line 1: not RIPE Atlas"},
		"newer export":   {good + `{"changewatch":2}`, 1, "line 2, column 1: this export has layout 2"},
		"cut gzip":       {whole[:len(whole)-4], 1, "line 2, column 1: the compressed data is cut short"},
		"endless record": {`{"a":"` + strings.Repeat("x", maxObject), 0, "line 1, column 1: a record is over 16 MiB"},
	} {
		records, _, err := read(strings.NewReader(c.text))
		if len(records) != c.before || err == nil || !strings.HasPrefix(err.Error(), "f.json: "+c.want) {
			t.Errorf("%s: %d records and %v, want %d and %s", name, len(records), err, c.before, c.want)
		}
	}
}

func TestWartsErrors(t *testing.T) {
	const cut = wartsMagic + "\x00\x01\x00\x00\x00\x20abc"
	t.Run("cut short", func(t *testing.T) {
		needConverter(t)
		if _, _, err := read(strings.NewReader(cut)); err == nil || !strings.Contains(err.Error(), "byte 0: the file ends in the middle") {
			t.Error(err)
		}
	})
	t.Setenv("PATH", t.TempDir())
	if _, _, err := read(strings.NewReader(cut)); err == nil || !strings.Contains(err.Error(), "install scamper") {
		t.Error(err)
	}
}

// endless repeats a text for ever.
type endless struct {
	text string
	at   int
}

func (e *endless) Read(p []byte) (int, error) {
	n := copy(p, e.text[e.at:])
	e.at = (e.at + n) % len(e.text)
	return n, nil
}

func TestReadsOnlyALittleAhead(t *testing.T) {
	const wanted = 5000
	var reader Reader
	enough := errors.New("enough")
	content := io.MultiReader(strings.NewReader(`{"results":[`), &endless{text: atlasLine + ","})
	err := reader.Read(t.Context(), Source{Content: content}, func(route.Record) error {
		if reader.Traces == wanted {
			return enough
		}
		return nil
	})
	ahead := reader.Bytes() - int64(wanted*len(atlasLine))
	if !errors.Is(err, enough) || ahead > (2*maxCores+4)*batchBytes {
		t.Errorf("read %d bytes ahead, error %v", ahead, err)
	}
}

func TestOrderIsKeptAcrossBatches(t *testing.T) {
	var text strings.Builder
	const n = 5000
	for i := range n {
		text.WriteString(strings.Replace(atlasLine, "1700000000", fmt.Sprint(i+1), 1))
	}
	records, _, err := read(strings.NewReader(text.String()))
	if err != nil || len(records) != n {
		t.Fatalf("%d records, error %v", len(records), err)
	}
	for i, r := range records {
		if r.Trace.At != route.Time(i+1)*1000 {
			t.Fatalf("record %d is dated %d", i, r.Trace.At)
		}
	}
}

func FuzzRead(f *testing.F) {
	for _, seed := range []string{atlasLine, scamperLine, mtrLine, exportLine, `{"info":[` + atlasLine + `]}`,
		`["atlas_result",` + atlasLine + `]`, `{"Metadata":{},"Trace":` + scamperLine + `}`} {
		f.Add(seed)
	}
	for _, c := range printedTraces {
		f.Add(c.text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if text == "" || text[0] < ' ' || text[0] > '~' || text[0] == 'B' || text[0] == '(' {
			t.Skip("the decompressors and the warts converter are not ours")
		}
		var records []route.Record
		_ = (&Reader{VP: "vp"}).Read(t.Context(), Source{"f", strings.NewReader(text), 1234}, collect(&records))
		for _, r := range records {
			if hops := r.Trace.Route.Hops; !strings.Contains(text, "changewatch") && r.Trace.Route.Stop == route.Reached && slices.Index(hops, r.Dest) != len(hops)-1 {
				t.Fatalf("the destination is not the last hop of %+v", r)
			}
			hops, details := r.Trace.Route.Hops, r.Trace.Details
			if r.VP == "" || !r.Dest.Answers() || r.Trace.At <= 0 || len(hops) > route.MaxHops ||
				len(route.Trim(hops)) != len(hops) || details != nil && len(details) != len(hops) {
				t.Fatalf("invalid record %+v", r)
			}
		}
	})
}
