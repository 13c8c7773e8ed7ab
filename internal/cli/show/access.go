package show

import (
	"io"
	"strings"

	"changewatch.dev/changewatch/api"
)

// Tokens writes the list of tokens.
func Tokens(w io.Writer, list *api.ListCredentialsResponse) {
	t := newTable(w, "NAME", "ROLE", "STATE", "CREATED", "EXPIRES", "ONLY FOR")
	for _, token := range list.GetTokens() {
		expired := token.GetExpiresAt() != nil && !list.GetAsOf().AsTime().Before(token.GetExpiresAt().AsTime())
		t.row(token.GetName(), api.Name(token.GetRole()), either(token.GetRevokedAt() != nil, "revoked", either(expired, "expired", "valid")),
			When(token.GetCreatedAt()), When(token.GetExpiresAt()), dash(strings.Join(token.GetVantagePoints(), " ")))
	}
	t.Flush()
	footer(w, list.GetAsOf())
}

// Probers writes the list of enrolled probers.
func Probers(w io.Writer, list *api.ListCredentialsResponse) {
	t := newTable(w, "VANTAGE POINT", "ENROLLED", "BY TOKEN", "REVOKED")
	for _, p := range list.GetProbers() {
		t.row(p.GetVantagePoint(), When(p.GetEnrolledAt()), p.GetToken(), When(p.GetRevokedAt()))
	}
	t.Flush()
	footer(w, list.GetAsOf())
}
