package score

import (
	"context"
	"testing"

	"changewatch.dev/changewatch/api"
)

// pages is an API that answers with prepared updates.
type pages struct {
	API
	updates []*api.MembershipUpdate
}

func (p *pages) GetMembership(context.Context, *api.MembershipRequest) (*api.MembershipUpdate, error) {
	u := p.updates[0]
	p.updates = p.updates[1:]
	return u, nil
}

func TestAnAccountThatComesBeforeItsRoundIsNotToldToClients(t *testing.T) {
	net, err := shift()
	if err != nil {
		t.Fatal(err)
	}
	events, accounts, err := Over(&pages{updates: []*api.MembershipUpdate{
		{More: true, Accounts: []*api.Account{{EventId: 1, Round: 2, VantagePoint: string(net.VPs[0].Name)}}},
		{Events: []*api.Event{{Id: 1, Round: 2}}},
	}}, net).News(t.Context())
	if len(events) != 1 || len(accounts) != 0 || err != nil {
		t.Errorf("the news is %v, %v, %v", events, accounts, err)
	}
}

func TestWhatAFollowerHearsBeforeTheRunIsToldAtItsFirstPoll(t *testing.T) {
	net, err := shift()
	if err != nil {
		t.Fatal(err)
	}
	server := &pages{updates: []*api.MembershipUpdate{{Events: []*api.Event{{Id: 1, Round: 1}}}, {}, {}}}
	product, err := Following(t.Context(), server, net)
	if err != nil || len(server.updates) != 2 {
		t.Fatalf("%d updates are left: %v", len(server.updates), err)
	}
	for _, want := range []int{1, 0} {
		if events, _, err := product.News(t.Context()); len(events) != want || err != nil {
			t.Errorf("the news is %v, %v; want %d events", events, err, want)
		}
	}
}
