package wire

import (
	"encoding/base64"
	"errors"
	"slices"
	"strings"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/codec"
)

// Place is a page token that names the path, or the row of its history, at which a listing goes on.
// It can be made from an answer alone, so any page can be cut anywhere.
type Place struct {
	_    struct{} `cbor:",toarray"`
	VP   route.VP
	Dest route.Addr
	At   route.Time
	// Nth tells apart the rows of one time.
	Nth int
}

// placeMark is in no other token.
const placeMark = "."

// PlaceOf returns the place of a listed path.
func PlaceOf(p interface {
	GetVantagePoint() string
	GetDestination() string
},
) Place {
	dest, _ := route.ParseAddr(p.GetDestination())
	return Place{VP: route.VP(p.GetVantagePoint()), Dest: dest}
}

// Token writes the place.
func (p Place) Token() string { return placeMark + Token(p) }

// ParsePlace reports whether a token is a place.
func ParsePlace(token string) (p Place, ok bool) {
	text, marked := strings.CutPrefix(token, placeMark)
	return p, marked && ParseToken(text, &p)
}

// Precedes reports whether p is an earlier row of the same history.
func (p Place) Precedes(other Place) bool {
	return p.VP == other.VP && p.Dest == other.Dest && (p.At < other.At || p.At == other.At && p.Nth < other.Nth)
}

// Token writes a page token or cursor.
func Token(v any) string {
	data, _ := codec.Marshal(v) // plain data always encodes
	return base64.RawURLEncoding.EncodeToString(data)
}

// ParseToken reverses Token, and reports whether it could.
func ParseToken(text string, v any) bool {
	data, err := base64.RawURLEncoding.DecodeString(text)
	return err == nil && codec.Unmarshal(data, v) == nil
}

// largestPage is the most rows in a page.
const largestPage = 10_000

// From returns a sorted list from the key that a page token names. That key need no longer be in it.
func From[K any](sorted []K, token string, parse func(string) (K, error), compare func(K, K) int) ([]K, error) {
	if token == "" {
		return sorted, nil
	}
	key, err := parse(token)
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, errors.New("the page token is not one that this list gave"))
	}
	i, _ := slices.BinarySearchFunc(sorted, key, compare)
	return sorted[i:], nil
}

// Full reports whether a page has all the rows that were asked for. A size of zero asks for the whole list.
func Full(rows int, size uint32) bool { return size > 0 && rows >= int(min(size, largestPage)) }

// CutEvents ends a page before its nth event.
func CutEvents(page *api.ListEventsResponse, n int) {
	if n < len(page.GetEvents()) {
		page.Events, page.NextPageToken = page.Events[:n], Token(page.Events[n].GetId())
	}
}

// TrimHopTable gives a compact page a table of only the hops that its paths refer to.
func TrimHopTable(page *api.ListPathsResponse) {
	table, numbers := page.HopTable, map[uint32]uint32{}
	page.HopTable = nil
	renumber := func(refs []uint32) {
		for i, old := range refs {
			if _, met := numbers[old]; !met {
				numbers[old], page.HopTable = uint32(len(page.HopTable)), append(page.HopTable, table[old])
			}
			refs[i] = numbers[old]
		}
	}
	for _, p := range page.GetPaths() {
		for _, r := range [...]*api.Route{p.GetOldRoute(), p.GetNewRoute(), p.GetRoute()} {
			renumber(r.GetHopRefs())
			for _, c := range r.GetChoices() {
				renumber(c.GetOtherRefs())
			}
		}
	}
}
