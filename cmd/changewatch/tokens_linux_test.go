package main

import (
	"context"
	"testing"

	"changewatch.dev/changewatch/api"
)

type tokenIssuer struct {
	api.UnimplementedChangewatchHandler
	api.UnimplementedAccessHandler
	revoked chan string
}

var _ api.AccessHandler = tokenIssuer{}

func (tokenIssuer) CreateToken(context.Context, *api.CreateTokenRequest) (*api.CreateTokenResponse, error) {
	return &api.CreateTokenResponse{Secret: "secret"}, nil
}

func (i tokenIssuer) RevokeToken(_ context.Context, req *api.RevokeRequest) (*api.Ack, error) {
	i.revoked <- req.GetName()
	return &api.Ack{}, nil
}

func TestATokenThatCannotBeKeptIsRevoked(t *testing.T) {
	issuer := tokenIssuer{revoked: make(chan string, 1)}
	c := createTokenCmd{remote: remote{api: clientOf(t, issuer)}, Name: "me", Role: "read", Output: "/dev/full"}
	if err := c.Run(t.Context()); err == nil || len(issuer.revoked) == 0 || <-issuer.revoked != "me" {
		t.Error("it is still valid, and the error is", err)
	}
}
