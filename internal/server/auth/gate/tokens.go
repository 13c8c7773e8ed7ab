package gate

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"time"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/auth"
	"changewatch.dev/changewatch/internal/server/wire"
)

const (
	// JoinLife is how long a join token lasts unless its maker says otherwise, and MaxJoinLife the longest it may.
	JoinLife    = time.Hour
	MaxJoinLife = 30 * 24 * time.Hour
	// recheckEvery is how soon a stream ends after its token does.
	recheckEvery = time.Second
	sightWait    = 500 * time.Millisecond
)

var tokenName = regexp.MustCompile(`^[\w@.+-]{1,64}$`)

func (g *Gate) admitToken(r *http.Request, need need) (auth.Claims, error) {
	scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return auth.Claims{}, unknown("this server needs a token")
	}
	c, err := g.key.Verify(strings.TrimSpace(token))
	switch {
	case err != nil:
		return c, unknown("%w", err)
	case need == needJoin && c.Role != api.Role_ROLE_JOIN:
		return c, denied("a prober enrols with a join token, and %q is not one", c.Name)
	case need != needJoin && c.Role == api.Role_ROLE_JOIN:
		return c, denied("the token %q is only for enrolling probers", c.Name)
	case need == needOperator && c.Role != api.Role_ROLE_OPERATOR && c.Role != api.Role_ROLE_ADMIN:
		return c, denied("the token %q is read-only, and this call needs an operator or admin token", c.Name)
	case need == needAdmin && c.Role == api.Role_ROLE_OPERATOR:
		return c, denied("the token %q is an operator's, and this call needs an admin token", c.Name)
	case need == needAdmin && c.Role != api.Role_ROLE_ADMIN:
		return c, denied("the token %q is read-only, and this call needs an admin token", c.Name)
	case c.Name == auth.KeyHolder:
		return c, g.notKnownBad(c)
	case need == needSight:
		return c, g.admitSight(r.Context(), c)
	case need == needRead:
		return c, g.onRecord(r.Context(), c, forReads)
	}
	return c, g.onRecord(r.Context(), c, forWrites)
}

func (g *Gate) onRecord(ctx context.Context, c auth.Claims, maxAge time.Duration) error {
	return judge(ctx, g, g.tokenKeys+c.Name, maxAge, func(t tokenRecord) error {
		if err := g.refusal(t, c, g.local.Now()); err != nil || t.Claims == c {
			return err
		}
		return unknown("the token %q is no longer on record", c.Name)
	})
}

// admitSight gives a token that this server has not heard of the benefit of the doubt only if the others cannot be asked.
func (g *Gate) admitSight(ctx context.Context, c auth.Claims) error {
	t, err := peek[tokenRecord](g, g.tokenKeys+c.Name)
	if err = cmp.Or(err, g.refusal(t, c, g.local.Now())); err != nil || t.Claims == c {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, sightWait)
	defer cancel()
	if err := g.onRecord(ctx, c, forWrites); connect.CodeOf(err) == connect.CodeUnauthenticated {
		return err
	}
	return nil
}

// notKnownBad goes by the local catalog, which may not have heard of the token yet.
func (g *Gate) notKnownBad(c auth.Claims) error {
	t, err := peek[tokenRecord](g, g.tokenKeys+c.Name)
	return cmp.Or(err, g.refusal(t, c, g.local.Now()))
}

// refusal says why the record, which may be of an earlier or a later token of that name, rules out a token.
func (g *Gate) refusal(t tokenRecord, c auth.Claims, now route.Time) error {
	switch {
	case c.Name != auth.KeyHolder && g.endedByRestore(c):
		return unknown("the token %q was made before the cluster was restored: on a server, make a new one with `changewatch tokens create NAME --role admin --cluster-key FILE`", c.Name)
	case c.Expired(now):
		return unknown("the token %q expired at %s", c.Name, c.Expires.Std().UTC().Format(time.RFC3339))
	case t.Claims.Serial > c.Serial, t.Claims.Serial == c.Serial && t.Revoked != 0:
		return unknown("the token %q was revoked", c.Name)
	}
	return nil
}

// whileValid returns a context that ends when the token does.
func (g *Gate) whileValid(ctx context.Context, c auth.Claims) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	// Nearly every call is over before the first check, and so needs no goroutine.
	checks := time.AfterFunc(recheckEvery, func() {
		defer cancel()
		for g.notKnownBad(c) == nil {
			select {
			case <-ctx.Done():
				return
			case <-time.After(recheckEvery):
			}
		}
	})
	return ctx, func() {
		checks.Stop()
		cancel()
	}
}

// CreateToken makes a token, under a name that no live one has.
func (g *Gate) CreateToken(ctx context.Context, req *api.CreateTokenRequest) (*api.CreateTokenResponse, error) {
	if g.key == nil {
		return nil, errNoKey
	}
	vps, life, err := checkRequest(req)
	if err != nil {
		return nil, err
	}
	request := cmp.Or(req.GetRequestId(), rand.Text())
	t, err := change(ctx, g, g.tokenKeys+req.GetName(), func(now route.Time, t *tokenRecord) error {
		if t.Request == request && !g.predatesRestore(t.Claims.Lineage) {
			return nil
		}
		if t.Claims.Name != "" && g.refusal(*t, t.Claims, now) == nil {
			return connect.NewError(connect.CodeAlreadyExists, fmt.Errorf("there is a token %q already: revoke it, or choose another name", req.GetName()))
		}
		// A count alone would repeat after a restore, and bring a token that the backup never knew back to life.
		c := auth.Claims{Name: req.GetName(), Role: req.GetRole(), Serial: max(t.Claims.Serial+1, uint64(now)), Lineage: g.lineage()}
		if life > 0 {
			c.Expires = now.Add(life)
		}
		*t = tokenRecord{Claims: c, Created: now, VPs: vps, Request: request, Standing: req.GetStanding()}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return &api.CreateTokenResponse{Secret: g.key.Token(t.Claims), Token: t.message()}, nil
}

func checkRequest(req *api.CreateTokenRequest) (vps []route.VP, life time.Duration, err error) {
	join := req.GetRole() == api.Role_ROLE_JOIN
	if life = req.GetLifetime().AsDuration(); join && !req.GetStanding() {
		life = cmp.Or(life, JoinLife)
	}
	switch {
	case !tokenName.MatchString(req.GetName()) || req.GetName() == auth.KeyHolder:
		return nil, 0, invalid("a token's name is 1 to 64 letters, digits and any of _@.+-, other than %s", auth.KeyHolder)
	case api.Name(req.GetRole()) == "":
		return nil, 0, invalid("a token's role is read, operator, admin or join")
	case req.GetStanding() && (!join || len(req.GetVantagePoints()) != 1):
		return nil, 0, invalid("a standing token is a join token that names exactly one vantage point")
	case life < 0 || join && !req.GetStanding() && life > MaxJoinLife:
		return nil, 0, invalid("a token's lifetime must be positive, and a join token's at most %v", MaxJoinLife)
	case !join && len(req.GetVantagePoints()) > 0:
		return nil, 0, invalid("only a join token names vantage points")
	}
	for _, name := range req.GetVantagePoints() {
		vp, err := wire.ParseVP(name)
		if err != nil {
			return nil, 0, invalid("%w", err)
		}
		vps = append(vps, vp)
	}
	return vps, life, nil
}

// RevokeToken ends a token. Probers that it enrolled stay.
func (g *Gate) RevokeToken(ctx context.Context, req *api.RevokeRequest) (*api.Ack, error) {
	return revoke(ctx, g, g.tokenKeys, req, func(now route.Time, t *tokenRecord) bool {
		t.Revoked = cmp.Or(t.Revoked, now)
		return t.Claims.Name != ""
	})
}

// revoke applies end to a record. If that finds it empty, the name is refused, lest a misspelt one seem to have worked.
func revoke[R any](ctx context.Context, g *Gate, keys string, req *api.RevokeRequest, end func(route.Time, *R) bool) (*api.Ack, error) {
	if g.key == nil {
		return nil, errNoKey
	}
	_, err := change(ctx, g, keys+req.GetName(), func(now route.Time, record *R) error {
		if !end(now, record) {
			return connect.NewError(connect.CodeNotFound, fmt.Errorf("there is nothing named %q to revoke", auth.Redact(req.GetName())))
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return &api.Ack{AsOf: wire.Stamp(g.local.Now())}, nil
}

func (t tokenRecord) message() *api.Token {
	m := &api.Token{
		Name: t.Claims.Name, Role: t.Claims.Role,
		CreatedAt: wire.Stamp(t.Created), ExpiresAt: wire.Stamp(t.Claims.Expires), RevokedAt: wire.Stamp(t.Revoked),
	}
	for _, vp := range t.VPs {
		m.VantagePoints = append(m.VantagePoints, string(vp))
	}
	return m
}
