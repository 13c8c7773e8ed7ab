//go:build knownissues

package gate_test

import (
	"testing"

	"changewatch.dev/changewatch/api"
)

func TestACopyOfAStandingTokenDoesNotDisplaceASilentProber(t *testing.T) {
	c := start(t, 1)
	token := must(c.Client.CreateToken(t.Context(), &api.CreateTokenRequest{Name: "ams", Role: api.Role_ROLE_JOIN, Standing: true, VantagePoints: []string{"ams"}}))
	first := must(c.enrol("ams", "", token.GetSecret()))
	_, _ = c.enrol("ams", "", token.GetSecret())
	if err := c.sync(first.Net, "ams"); err != nil {
		t.Error(err)
	}
}
