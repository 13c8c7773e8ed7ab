package auth

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/codec"
)

// A token is tokenPrefix and, in base64, the cluster's pin, the claims and a seal over both.
// The pin is how its holder knows a true server before handing the token over.
const (
	tokenPrefix = "cw1_"
	sealSize    = 20
)

// The names of the tokens that are made from the key itself, with no cluster running.
const (
	InitialToken = "initial"
	KeyHolder    = "cluster-key"
)

// Claims is what a token says. Any server can check it with no state at all.
type Claims struct {
	Name string   `cbor:"1,keyasint"`
	Role api.Role `cbor:"2,keyasint"`
	// Serial tells a token from an earlier one of the same name.
	Serial  uint64     `cbor:"3,keyasint,omitempty"`
	Expires route.Time `cbor:"4,keyasint,omitempty"`
	// Lineage is the cluster's, which a restore changes.
	Lineage uint64 `cbor:"5,keyasint,omitempty"`
}

// Expired reports whether the token's time is up.
func (c Claims) Expired(now route.Time) bool { return c.Expires != 0 && now >= c.Expires }

// Token signs claims. Equal claims give the same token.
func (k *Key) Token(c Claims) string {
	pin := k.Pin()
	body := slices.Concat(pin[:], must(codec.Marshal(c)))
	return tokenPrefix + base64.RawURLEncoding.EncodeToString(append(body, k.sealOf(body)...))
}

// FirstToken returns the admin token that a new cluster accepts.
func (k *Key) FirstToken() string {
	return k.Token(Claims{Name: InitialToken, Role: api.Role_ROLE_ADMIN})
}

// HolderToken returns an admin token that cannot be revoked, for one command run by whoever holds the key.
func (k *Key) HolderToken(now time.Time) string {
	return k.Token(Claims{Name: KeyHolder, Role: api.Role_ROLE_ADMIN, Expires: route.TimeOf(now.Add(time.Hour))})
}

func (k *Key) sealOf(body []byte) []byte {
	mac := hmac.New(sha256.New, k.seal)
	mac.Write(body)
	return mac.Sum(nil)[:sealSize]
}

// Verify returns the claims of a token that this key signed. They may have expired or been revoked.
func (k *Key) Verify(token string) (c Claims, err error) {
	body, seal, err := splitToken(token)
	if err != nil {
		return c, err
	}
	if !hmac.Equal(seal, k.sealOf(body)) {
		return c, errors.New("the token is damaged, or is for another cluster")
	}
	return c, codec.Unmarshal(body[len(Pin{}):], &c)
}

// PinOf returns the cluster that a token is for.
func PinOf(token string) (Pin, error) {
	body, _, err := splitToken(token)
	if err != nil {
		return Pin{}, err
	}
	return Pin(body[:len(Pin{})]), nil
}

// splitToken never quotes the text, which may be some other secret.
func splitToken(token string) (body, seal []byte, err error) {
	text, ok := strings.CutPrefix(token, tokenPrefix)
	data, err := base64.RawURLEncoding.Strict().DecodeString(text)
	if !ok || err != nil || len(data) <= len(Pin{})+sealSize {
		return nil, nil, errors.New("that is not a whole Changewatch token, which begins with " + tokenPrefix)
	}
	return data[:len(data)-sealSize], data[len(data)-sealSize:], nil
}

// ReadToken reads a token from a file.
func ReadToken(path string) (string, error) {
	if anyToken.MatchString(path) {
		return "", errors.New("a token was given in place of the name of its file")
	}
	data, err := ReadSecret(path)
	if err != nil {
		return "", err
	}
	token := strings.TrimSpace(strings.TrimPrefix(string(data), "\ufeff"))
	if _, err := PinOf(token); err != nil {
		return "", fmt.Errorf("%s: %w", path, err)
	}
	return token, nil
}

var anyToken = regexp.MustCompile(tokenPrefix + `[\w-]{40,}`)

// Redact removes any tokens from text.
func Redact(text string) string { return anyToken.ReplaceAllString(text, tokenPrefix+"...") }

// Vouch returns a word that only a holder of the key can make of some text. With no key it is empty.
func (k *Key) Vouch(text string) string {
	if k == nil {
		return ""
	}
	return base64.RawURLEncoding.EncodeToString(k.sealOf([]byte("vouch " + text))) // a token's body begins with the pin
}
