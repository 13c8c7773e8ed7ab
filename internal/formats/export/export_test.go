package export

import (
	"bytes"
	"encoding/csv"
	"net/netip"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"
	"pgregory.net/rapid"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/seeded"
)

var anyAddr = rapid.Custom(func(t *rapid.T) route.Addr {
	size := rapid.SampledFrom([]int{4, 16}).Draw(t, "size")
	ip, _ := netip.AddrFromSlice(rapid.SliceOfN(rapid.Byte(), size, size).Draw(t, "bytes"))
	return route.AddrOf(ip)
}).Filter(route.Addr.Answers)

func anyTrace(t *rapid.T) route.Trace {
	trace := route.Trace{At: route.Time(rapid.Int64Range(1, 1<<43).Draw(t, "at")), Mixed: rapid.Bool().Draw(t, "mixed")}
	trace.Route.Stop, trace.Route.Code = route.Stop(rapid.IntRange(0, int(route.TooLong)).Draw(t, "stop")), rapid.Uint8().Draw(t, "code")
	hops := rapid.SliceOfN(rapid.OneOf(anyAddr, rapid.Just(route.Silent)), 0, route.MaxHops).Draw(t, "hops")
	trace.Route.Hops = append(trace.Route.Hops, route.Trim(hops)...)
	if rapid.Bool().Draw(t, "bare") {
		return trace
	}
	for range trace.Route.Hops {
		trace.Details = append(trace.Details, route.Detail{
			RTT:     time.Duration(rapid.Int64Range(1, int64(time.Hour)).Draw(t, "rtt")),
			Carried: rapid.Bool().Draw(t, "carried"),
			Labels:  append([]uint32(nil), rapid.SliceOfN(rapid.Uint32(), 0, 2).Draw(t, "labels")...),
			Others:  append([]route.Addr(nil), rapid.SliceOfN(anyAddr, 0, 2).Draw(t, "others")...),
		})
	}
	return trace
}

func written[T any](t rapid.TB, open func(*bytes.Buffer) (Writer[T], error), rows ...T) []byte {
	var out bytes.Buffer
	w, err := open(&out)
	for _, r := range rows {
		if err == nil {
			err = w.Write(r)
		}
	}
	if err != nil || w.Close() != nil {
		t.Fatalf("writing failed: %v", err)
	}
	return out.Bytes()
}

func traceBytes(t rapid.TB, format Format, rows ...route.Record) []byte {
	var noted []Route
	for _, r := range rows {
		noted = append(noted, Route{r, notes})
	}
	return written(t, func(b *bytes.Buffer) (Writer[Route], error) { return Traces(b, format) }, noted...)
}

var notes = Notes{Labels: map[string]string{"route": "a b"}, Origin: 4200000000, Events: []uint64{3}, Hops: map[string]HopNote{"192.0.2.9": {7, "core1 et0"}}}

func TestARoundThatGoesOnHasNoEnd(t *testing.T) {
	open := Round{Event: 3, Began: time.UnixMilli(1700000000123).UTC(), Hit: []string{"customer=acme"}}
	file := written(t, func(b *bytes.Buffer) (Writer[Round], error) { return Rounds(b, Parquet) }, open)
	rounds, err := parquet.Read[Round](bytes.NewReader(file), int64(len(file)))
	if err != nil || !slices.Equal(rounds[0].cells(), open.cells()) || len(open.cells()) != len(parquet.SchemaOf(open).Fields()) {
		t.Errorf("got %+v, %v", rounds, err)
	}
}

func pathBytes(t rapid.TB, format Format, rows ...Path) []byte {
	return written(t, func(b *bytes.Buffer) (Writer[Path], error) { return Paths(b, format) }, rows...)
}

func TestJSONLinesLoseNothing(t *testing.T) {
	seeded.Check(t, func(t *rapid.T) {
		want := route.Record{VP: route.VP(rapid.String().Draw(t, "vp")), Dest: anyAddr.Draw(t, "dest"), Trace: anyTrace(t), OwnFlow: rapid.Bool().Draw(t, "own")}
		got, err := Decode(traceBytes(t, JSONLines, want))
		if err != nil || !reflect.DeepEqual(got, []route.Record{want}) {
			t.Fatalf("got %+v, %v\nwant %+v", got, err, want)
		}
	})
}

var (
	dest   = route.AddrOf(netip.MustParseAddr("192.0.2.9"))
	sample = route.Trace{
		At: 1700000000123, Route: route.Route{Hops: []route.Addr{route.Silent, dest}, Stop: route.Reached},
		Details: []route.Detail{{}, {RTT: 1500 * time.Microsecond, Carried: true}},
	}
	samplePath = Path{Event: 3, VP: "a", Dest: dest, State: "inferred_changed", Old: &sample, Predicted: &sample.Route, Choices: []Choice{{2, []string{"192.0.2.1", "192.0.2.2"}}}}
)

func TestAPredictionIsNotImported(t *testing.T) {
	got, err := Decode(pathBytes(t, JSONLines, samplePath))
	if want := []route.Record{{VP: "a", Dest: dest, Trace: sample}}; err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestCSV(t *testing.T) {
	got := string(traceBytes(t, CSV, route.Record{VP: "a", Dest: dest, Trace: sample})) + string(pathBytes(t, CSV, samplePath))
	want := `vantage_point,destination,measured_at,stop,code,mixed,own_flow,hops,rtts_ms,carried,asns,names,origin_asn,labels,event_ids
a,192.0.2.9,2023-11-14T22:13:20.123Z,reached,0,false,false,* 192.0.2.9,0 1.5,false true,0 7,"["""",""core1 et0""]",4200000000,"{""route"":""a b""}",3
event,vantage_point,destination,state,old_measured_at,old_stop,old_hops,new_measured_at,new_stop,new_hops,predicted_stop,predicted_hops,predicted_choices,old_asns,old_names,new_asns,new_names,predicted_asns,predicted_names,origin_asn,labels
3,a,192.0.2.9,inferred_changed,2023-11-14T22:13:20.123Z,reached,* 192.0.2.9,,,,reached,* 192.0.2.9,2=192.0.2.1|192.0.2.2,0 0,,,,0 0,,0,
`
	if got != want {
		t.Errorf("got\n%s", got)
	}
}

func TestCSVHoldsNoFormula(t *testing.T) {
	for _, name := range []string{"=1+1", "+1", "-1", "@SUM(A1)", "\t=1", " =1", "\r=1", `=A1","`} {
		rows, err := csv.NewReader(bytes.NewReader(traceBytes(t, CSV, route.Record{VP: route.VP(name)}))).ReadAll()
		if err != nil || rows[1][0] != "'"+name {
			t.Errorf("%q became %q, %v", name, rows, err)
		}
	}
}

func TestParquet(t *testing.T) {
	record := route.Record{VP: "=a", Dest: dest, Trace: sample}
	file := traceBytes(t, Parquet, record, record)
	traces, err := parquet.Read[traceRow](bytes.NewReader(file), int64(len(file)))
	if err != nil || len(traces) != 2 || !reflect.DeepEqual(traces[1], rowOfRecord(Route{record, notes})) {
		t.Errorf("got %+v, %v", traces, err)
	}
	file = pathBytes(t, Parquet, samplePath)
	paths, err := parquet.Read[pathRow](bytes.NewReader(file), int64(len(file)))
	if err != nil || len(paths) != 1 || !slices.Equal(paths[0].cells(), rowOfPath(samplePath).cells()) {
		t.Errorf("got %+v, %v", paths, err)
	}
}

func TestDecodeNamesTheFault(t *testing.T) {
	good := string(traceBytes(t, JSONLines, route.Record{VP: "a", Dest: dest, Trace: sample}))
	for want, edit := range map[string][2]string{
		"layout 2":            {`"changewatch":1`, `"changewatch":2`},
		"not a way":           {`"reached"`, `"arrived"`},
		"hop 1":               {`"*"`, `"?"`},
		"end in a silent hop": {`"address":"192.0.2.9"`, `"address":"*"`},
		"measured_at":         {`"measured_at"`, `"time"`},
		"before 1970":         {`"2023-`, `"1923-`},
		"destination":         {`"destination":"192.0.2.9"`, `"destination":"x"`},
	} {
		if _, err := Decode([]byte(strings.Replace(good, edit[0], edit[1], 1))); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
