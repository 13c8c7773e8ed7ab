package wire

import (
	"strings"

	"changewatch.dev/changewatch/api"
)

// Pin is the round of an event with which a listing began. Its page tokens carry it, since the event may happen again meanwhile.
type Pin struct {
	_     struct{} `cbor:",toarray"`
	Event uint64
	Round uint32
}

// pinMark is in no other token.
const pinMark = "!"

// SetNextPage gives a page its token, pinned to the page's round if it has one.
func SetNextPage(page *api.ListPathsResponse, token string) {
	page.NextPageToken = Pin{Event: page.GetEventId(), Round: page.GetRound()}.On(token)
}

// On adds the pin to a token, unless either is empty.
func (p Pin) On(token string) string {
	if token == "" || p.Event == 0 {
		return token
	}
	return token + pinMark + Token(p)
}

// Unpin parts a token from its pin, which is zero if it has none.
func Unpin(pinned string) (token string, p Pin, ok bool) {
	token, text, has := strings.Cut(pinned, pinMark)
	return token, p, !has || ParseToken(text, &p) && p.Event != 0
}
