package gate

import (
	"context"
	"crypto/ecdsa"
	"crypto/sha256"
	"crypto/x509"
	"fmt"
	"net/http"
	"slices"
	"time"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/auth"
	"changewatch.dev/changewatch/internal/server/auth/enrol"
	"changewatch.dev/changewatch/internal/server/wire"
)

// fingerprint is the hash of a public key. The record names a key and not a certificate, so renewing writes nothing.
type fingerprint [sha256.Size]byte

type prober struct {
	vp   route.VP
	cert *x509.Certificate
}

func certificateOf(r *http.Request) *x509.Certificate {
	if r.TLS == nil || len(r.TLS.PeerCertificates) == 0 {
		return nil
	}
	return r.TLS.PeerCertificates[0]
}

func (g *Gate) admitProber(r *http.Request, maxAge time.Duration) (*prober, error) {
	cert := certificateOf(r)
	if cert == nil || auth.ProberOf(cert) == "" {
		return nil, unknown("this prober is not enrolled: start it with a join token")
	}
	const remedy = "start its prober with a new join token that names it"
	vp, key := auth.ProberOf(cert), fingerprint(sha256.Sum256(cert.RawSubjectPublicKeyInfo))
	if g.local.Now().Std().After(cert.NotAfter) {
		return nil, unknown("the certificate of %q expired at %s: %s", vp, cert.NotAfter.Format(time.RFC3339), remedy)
	}
	return &prober{vp, cert}, judge(r.Context(), g, g.proberKeys+string(vp), maxAge, func(p proberRecord) error {
		if g.predatesRestore(p.Lineage) {
			return unknown("%q was enrolled before the cluster was restored: start its prober with a new join token", vp)
		}
		if p.Key != key {
			return unknown("this certificate of %q was revoked or replaced: %s", vp, remedy)
		}
		return nil
	})
}

func (g *Gate) join(ctx context.Context, req *enrol.Request) (*enrol.Reply, error) {
	if _, err := wire.ParseVP(string(req.VP)); err != nil {
		return nil, invalid("%w", err)
	}
	parsed, _ := x509.ParsePKIXPublicKey(req.PublicKey)
	public, ok := parsed.(*ecdsa.PublicKey)
	if !ok {
		return nil, invalid("a prober's key must be an ECDSA key in PKIX form")
	}
	if err := g.host.Fence(ctx); err != nil { // as every other write does, in the server's interceptor
		return nil, err
	}
	name := callerOf(ctx).token.Name
	token, err := peek[tokenRecord](g, g.tokenKeys+name)
	if err != nil {
		return nil, err
	}
	named, key := slices.Contains(token.VPs, req.VP), fingerprint(sha256.Sum256(req.PublicKey))
	_, err = change(ctx, g, g.proberKeys+string(req.VP), func(now route.Time, p *proberRecord) error {
		if g.predatesRestore(p.Lineage) && !p.revoked() {
			*p = proberRecord{Revoked: p.Revoked}
		}
		switch {
		case len(token.VPs) > 0 && !named:
			return denied("the token %q does not name %q", name, req.VP)
		case p.Key == key:
			return nil
		case p.Enrolled != 0 && !named:
			return denied("%q was enrolled before: to replace its prober, make a join token with --vp", req.VP)
		case p.Revoked >= token.Created:
			return denied("%q was revoked after the token %q was made: make a new one", req.VP, name)
		case token.Standing && p.Token != name && p.Enrolled > token.Created:
			return denied("%q was given to another prober after the token %q was made", req.VP, name)
		case token.Standing && !p.revoked():
			if err := g.vacant(ctx, req.VP, p.Enrolled); err != nil {
				return err
			}
		}
		// Revoked stays, so that the tokens from before it remain of no use.
		p.Key, p.Token, p.Enrolled, p.Lineage = key, name, now, g.lineage()
		return nil
	})
	if err != nil {
		return nil, err
	}
	g.log.Info("enrolled a prober", "vp", req.VP, "token", name)
	chain, err := g.key.ProberChain(req.VP, public, g.local.Now().Std())
	return &enrol.Reply{Chain: chain}, err
}

// vacantAfter outlasts a lease and an election. At most silentAfter of it counts from before this server saw the silence,
// since the servers may have been unable to hear.
const vacantAfter, silentAfter = 15 * time.Second, 5 * time.Second

type silence struct{ began, seen route.Time }

// vacant keeps a copy of a standing token from displacing a prober that is at work. One that has restarted just asks again.
func (g *Gate) vacant(ctx context.Context, vp route.VP, enrolled route.Time) error {
	heard, err := g.host.LastHeard(ctx, vp)
	if err != nil && connect.CodeOf(err) != connect.CodeNotFound {
		return err
	}
	now, began := g.local.Now(), max(heard, enrolled)
	known, _ := g.silences.Load(vp)
	if s, seen := known.(silence); seen && s.began == began {
		if now.Sub(s.seen) >= vacantAfter-silentAfter {
			return nil
		}
	} else if now.Sub(began) >= silentAfter {
		g.silences.Store(vp, silence{began, now})
	}
	return connect.NewError(connect.CodeUnavailable, fmt.Errorf("%q may have had a prober within the last %v", vp, vacantAfter))
}

func (g *Gate) renew(ctx context.Context, _ *struct{}) (*enrol.Reply, error) {
	p := callerOf(ctx).prober
	chain, err := g.key.ProberChain(p.vp, p.cert.PublicKey, g.local.Now().Std())
	return &enrol.Reply{Chain: chain}, err
}

// RevokeProber shuts out the prober of a vantage point, whose routes stay.
func (g *Gate) RevokeProber(ctx context.Context, req *api.RevokeRequest) (*api.Ack, error) {
	return revoke(ctx, g, g.proberKeys, req, func(now route.Time, p *proberRecord) bool {
		p.Key, p.Revoked = fingerprint{}, max(p.Revoked, now) // a second time too, for the tokens made since the first
		return p.Enrolled != 0
	})
}

func (p proberRecord) revoked() bool { return p.Key == fingerprint{} }

func (p proberRecord) message(vp string) *api.Enrolment {
	m := &api.Enrolment{VantagePoint: vp, Token: p.Token, EnrolledAt: wire.Stamp(p.Enrolled)}
	if p.revoked() {
		m.RevokedAt = wire.Stamp(p.Revoked)
	}
	return m
}
