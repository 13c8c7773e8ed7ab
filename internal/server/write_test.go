package server

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"testing/synctest"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/server/limit"
	"changewatch.dev/changewatch/internal/server/wanted"
)

func TestAWriteThatWasConfirmedGoesAheadOfAllThatCameLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := &member{}
		m.term.Store(&term{ctx: t.Context()})
		var l line
		var order []string
		write := func(name string, holds wanted.Condition) {
			go func() {
				if _, leave, err := l.enter(wanted.Only(t.Context(), holds), m); err == nil {
					order = append(order, name)
					leave()
				}
			}()
			synctest.Wait()
		}
		reply := make(chan error)
		write("slow", func(context.Context) error { return <-reply })
		write("given up", func(context.Context) error { return errWithdrawn })
		write("later", func(context.Context) error { return nil })
		reply <- nil
		if synctest.Wait(); !slices.Equal(order, []string{"slow", "later"}) {
			t.Errorf("the writes were made in the order %q", order)
		}
	})
}

func TestAWriteIsOfferedAgainOnlyIfItCannotHaveBeenStored(t *testing.T) {
	lost, revoked := unavailable("the link is cut"), connect.NewError(connect.CodeUnauthenticated, errors.New("revoked"))
	for name, c := range map[string]struct {
		asked             bool
		unwanted, failure error
		again             bool
	}{
		"it never arrived":        {false, nil, lost, true},
		"the answer was lost":     {true, nil, lost, false},
		"the leader stepped down": {true, nil, errNotProposed, true},
		"it is no longer wanted":  {true, revoked, lost, false},
	} {
		o := &offer{call: wanted.While(t.Context(), func(context.Context) error { return c.unwanted })}
		if c.asked && (o.take(t.Context()) == nil) != (c.unwanted == nil) {
			t.Errorf("%s: the leader got the wrong answer", name)
		}
		if c.asked && o.take(t.Context()) == nil {
			t.Errorf("%s: a second copy was let through", name)
		}
		if _, ends := errors.AsType[final](o.withdraw(c.failure)); ends == c.again {
			t.Errorf("%s: offered again: %v", name, !ends)
		}
		if o.take(t.Context()) == nil {
			t.Errorf("%s: it was let through after its withdrawal", name)
		}
	}
}

func TestACallThatEndsBeforeItsTurnIsNotAnsweredWithSuccess(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	req, res := httptest.NewRequestWithContext(ctx, http.MethodPost, api.ChangewatchSetVantagePointsProcedure, nil), httptest.NewRecorder()
	req.Header.Set("Content-Type", "application/json")
	limit.New().Guard(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("it was carried out") })).ServeHTTP(res, req)
	if res.Code != http.StatusServiceUnavailable {
		t.Errorf("the status is %d", res.Code)
	}
}
