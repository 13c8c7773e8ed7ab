// Package heard is what routers have said of their links and sessions, as the catalog keeps it.
package heard

import (
	"strings"
	"unicode"

	"changewatch.dev/changewatch/internal/route"
)

// longest is the most of a message that is kept, in bytes.
const longest = 300

// Message is one router's word that something has come or gone.
type Message struct {
	At   route.Time `cbor:"1,keyasint"`
	Feed string     `cbor:"2,keyasint"`
	// From is an address of the router, and Name what it calls itself, if that is known.
	From route.Addr `cbor:"3,keyasint"`
	Name string     `cbor:"4,keyasint,omitempty"`
	Text string     `cbor:"5,keyasint"`
	// About are the addresses of the ports and neighbours that it names, and AS that of the neighbour, if it says.
	About []route.Addr `cbor:"6,keyasint,omitempty"`
	AS    route.ASN    `cbor:"7,keyasint,omitempty"`
}

// Line makes one short line of valid text out of what a router sent.
func Line(sent []byte) string {
	text := strings.ToValidUTF8(string(sent[:min(len(sent), longest)]), "?")
	if len(sent) > longest {
		text += "…"
	}
	return strings.Join(strings.FieldsFunc(text, func(r rune) bool { return r == ' ' || !unicode.IsPrint(r) }), " ")
}
