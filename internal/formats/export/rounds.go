package export

import (
	"io"
	"strconv"
	"time"
)

// Round is one time that an event happened.
type Round struct {
	Event       uint64    `json:"event" parquet:"event"`
	Round       uint32    `json:"round" parquet:"round"`
	Status      string    `json:"event_status" parquet:"event_status,dict"`
	Began       time.Time `json:"began_at" parquet:"began_at,timestamp(millisecond)"`
	Closed      time.Time `json:"closed_at,omitzero" parquet:"closed_at,optional,timestamp(millisecond)"`
	Background  bool      `json:"background" parquet:"background"`
	Maintenance string    `json:"maintenance" parquet:"maintenance"`
	Paths       uint32    `json:"paths" parquet:"paths"`
	Verified    uint32    `json:"verified" parquet:"verified"`
	Unreachable uint32    `json:"unreachable" parquet:"unreachable"`
	Unknown     uint32    `json:"unknown" parquet:"unknown"`
	Weight      float64   `json:"weight" parquet:"weight"`
	Place       string    `json:"place" parquet:"place"`
	Sure        bool      `json:"sure" parquet:"sure"`
	Side        string    `json:"side" parquet:"side,dict"`
	Neighbour   uint32    `json:"neighbour_asn" parquet:"neighbour_asn"`
	Relation    string    `json:"relation" parquet:"relation,dict"`
	Hit         []string  `json:"worst_hit" parquet:"worst_hit,list"`
	Headline    string    `json:"headline" parquet:"headline"`
}

func (r Round) cells() []string {
	closed := ""
	if !r.Closed.IsZero() {
		closed = timeCell(r.Closed.UnixMilli())
	}
	return []string{
		numbersCell(r.Event), numbersCell(r.Round), r.Status, timeCell(r.Began.UnixMilli()), closed, strconv.FormatBool(r.Background), r.Maintenance,
		numbersCell(r.Paths), numbersCell(r.Verified), numbersCell(r.Unreachable), numbersCell(r.Unknown), strconv.FormatFloat(r.Weight, 'f', -1, 64),
		r.Place, strconv.FormatBool(r.Sure), r.Side, numbersCell(r.Neighbour), r.Relation, namesCell(r.Hit), r.Headline,
	}
}

// Rounds returns a writer of events' rounds.
func Rounds(w io.Writer, format Format) (Writer[Round], error) {
	same := func(r Round) Round { return r }
	return open(w, format, same, same)
}
