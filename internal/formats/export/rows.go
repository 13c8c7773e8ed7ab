package export

import (
	"strconv"
	"strings"

	"changewatch.dev/changewatch/internal/route"
)

// row is a struct whose parquet tags name the columns of a table, and whose cells are those columns as text.
type row interface{ cells() []string }

// traceRow has one entry for each hop in Hops, RTTs, Carried, ASNs and Names.
type traceRow struct {
	VP      string            `parquet:"vantage_point,dict"`
	Dest    string            `parquet:"destination"`
	At      int64             `parquet:"measured_at,timestamp(millisecond)"`
	Stop    string            `parquet:"stop,dict"`
	Code    int32             `parquet:"code"`
	Mixed   bool              `parquet:"mixed"`
	OwnFlow bool              `parquet:"own_flow"`
	Hops    []string          `parquet:"hops,list"`
	RTTs    []float64         `parquet:"rtts_ms,list"`
	Carried []bool            `parquet:"carried,list"`
	ASNs    []uint32          `parquet:"asns,list"`
	Names   []string          `parquet:"names,list"`
	Origin  uint32            `parquet:"origin_asn"`
	Labels  map[string]string `parquet:"labels"`
	Events  []uint64          `parquet:"event_ids,list"`
}

func rowOfRecord(r Route) traceRow {
	t := &r.Trace
	out := traceRow{
		VP: string(r.VP), Dest: r.Dest.String(), At: int64(t.At), Stop: t.Route.Stop.String(), Code: int32(t.Route.Code),
		Mixed: t.Mixed, OwnFlow: r.OwnFlow, Hops: names(t.Route.Hops), Origin: r.Origin, Labels: r.Labels, Events: r.Events,
	}
	out.ASNs, out.Names = r.columns(out.Hops)
	for i := range t.Route.Hops {
		d := detailAt(t, i)
		out.RTTs, out.Carried = append(out.RTTs, millis(d.RTT)), append(out.Carried, d.Carried)
	}
	return out
}

func (r traceRow) cells() []string {
	rtts, carried := make([]string, len(r.Hops)), make([]string, len(r.Hops))
	for i := range r.Hops {
		rtts[i], carried[i] = strconv.FormatFloat(r.RTTs[i], 'f', -1, 64), strconv.FormatBool(r.Carried[i])
	}
	return []string{
		r.VP, r.Dest, timeCell(r.At), r.Stop, strconv.Itoa(int(r.Code)), strconv.FormatBool(r.Mixed), strconv.FormatBool(r.OwnFlow),
		listCell(r.Hops), listCell(rtts), listCell(carried),
		numbersCell(r.ASNs...), namesCell(r.Names), numbersCell(r.Origin), labelsCell(r.Labels), numbersCell(r.Events...),
	}
}

// pathRow leaves a time or stop null where there is no such route.
type pathRow struct {
	Event          uint64            `parquet:"event"`
	VP             string            `parquet:"vantage_point,dict"`
	Dest           string            `parquet:"destination"`
	State          string            `parquet:"state,dict"`
	OldAt          int64             `parquet:"old_measured_at,optional,timestamp(millisecond)"`
	OldStop        string            `parquet:"old_stop,optional,dict"`
	OldHops        []string          `parquet:"old_hops,list"`
	NewAt          int64             `parquet:"new_measured_at,optional,timestamp(millisecond)"`
	NewStop        string            `parquet:"new_stop,optional,dict"`
	NewHops        []string          `parquet:"new_hops,list"`
	PredictedStop  string            `parquet:"predicted_stop,optional,dict"`
	PredictedHops  []string          `parquet:"predicted_hops,list"`
	Choices        []string          `parquet:"predicted_choices,list"`
	OldASNs        []uint32          `parquet:"old_asns,list"`
	OldNames       []string          `parquet:"old_names,list"`
	NewASNs        []uint32          `parquet:"new_asns,list"`
	NewNames       []string          `parquet:"new_names,list"`
	PredictedASNs  []uint32          `parquet:"predicted_asns,list"`
	PredictedNames []string          `parquet:"predicted_names,list"`
	Origin         uint32            `parquet:"origin_asn"`
	Labels         map[string]string `parquet:"labels"`
}

func rowOfPath(p Path) pathRow {
	out := pathRow{Event: p.Event, VP: string(p.VP), Dest: p.Dest.String(), State: p.State, Origin: p.Origin, Labels: p.Labels}
	if t := p.Old; t != nil {
		out.OldAt, out.OldStop, out.OldHops = int64(t.At), t.Route.Stop.String(), names(t.Route.Hops)
	}
	if t := p.New; t != nil {
		out.NewAt, out.NewStop, out.NewHops = int64(t.At), t.Route.Stop.String(), names(t.Route.Hops)
	}
	if r := p.Predicted; r != nil {
		out.PredictedStop, out.PredictedHops = r.Stop.String(), names(r.Hops)
	}
	out.OldASNs, out.OldNames = p.columns(out.OldHops)
	out.NewASNs, out.NewNames = p.columns(out.NewHops)
	out.PredictedASNs, out.PredictedNames = p.columns(out.PredictedHops)
	for _, c := range p.Choices {
		out.Choices = append(out.Choices, strconv.Itoa(c.TTL)+"="+strings.Join(c.Hops, "|"))
	}
	return out
}

func (r pathRow) cells() []string {
	return []string{
		strconv.FormatUint(r.Event, 10), r.VP, r.Dest, r.State,
		timeCell(r.OldAt), r.OldStop, listCell(r.OldHops),
		timeCell(r.NewAt), r.NewStop, listCell(r.NewHops),
		r.PredictedStop, listCell(r.PredictedHops), listCell(r.Choices),
		numbersCell(r.OldASNs...), namesCell(r.OldNames), numbersCell(r.NewASNs...), namesCell(r.NewNames),
		numbersCell(r.PredictedASNs...), namesCell(r.PredictedNames), numbersCell(r.Origin), labelsCell(r.Labels),
	}
}

func timeCell(ms int64) string {
	if ms == 0 {
		return ""
	}
	return route.Time(ms).Std().Format("2006-01-02T15:04:05.000Z")
}

func listCell(items []string) string { return strings.Join(items, " ") }
