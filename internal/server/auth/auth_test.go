package auth

import (
	"crypto/tls"
	"errors"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"changewatch.dev/changewatch/api"
)

func TestAKeySurvivesItsFile(t *testing.T) {
	key, path := NewKey(), filepath.Join(t.TempDir(), "cluster.key")
	write := func(data []byte, mode os.FileMode) {
		if err := errors.Join(os.WriteFile(path, data, mode), os.Chmod(path, mode)); err != nil {
			t.Fatal(err)
		}
	}
	write([]byte(strings.ReplaceAll(string(key.PEM()), "\n", "\r\n")), 0o600)
	if loaded, err := LoadKey(path); err != nil || loaded.FirstToken() != key.FirstToken() {
		t.Errorf("the key changed: %v", err)
	}
	write(key.PEM(), 0o644)
	if _, err := LoadKey(path); err == nil || !strings.Contains(err.Error(), "open to every user") {
		t.Errorf("a key that all can read: %v", err)
	}
	write(key.AuthorityPEM(), 0o600)
	if _, err := LoadKey(path); err == nil || !strings.Contains(err.Error(), "not a cluster key") {
		t.Errorf("ca.pem as a key: %v", err)
	}
}

func TestATokenInPlaceOfItsFileIsNotRepeated(t *testing.T) {
	token := NewKey().FirstToken()
	if _, err := ReadToken("/etc/changewatch/" + token); err == nil || strings.Contains(err.Error(), token) {
		t.Errorf("the error is %v", err)
	}
}

func FuzzOnlyTheTokenItselfVerifies(f *testing.F) {
	key := NewKey()
	claims := Claims{Name: "alice", Role: api.Role_ROLE_READ, Serial: 7, Expires: 1000}
	token := key.Token(claims)
	f.Add(token)
	f.Add(NewKey().Token(claims))
	for i := range token {
		f.Add(token[:i])
		f.Add(token[:i] + string(token[i]^1) + token[i+1:])
	}
	unwrap := strings.NewReplacer("\r", "", "\n", "") // base64 ignores them
	f.Fuzz(func(t *testing.T, text string) {
		got, err := key.Verify(text)
		if text == token && got != claims || err == nil && unwrap.Replace(text) != token {
			t.Errorf("%q gives %+v, %v", text, got, err)
		}
	})
}

func handshake(t *testing.T, server, client *tls.Config) (errServer, errClient error) {
	l, err := tls.Listen("tcp", "127.0.0.1:0", server)
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	done := make(chan error)
	go func() {
		conn, err := l.Accept()
		if err == nil {
			defer conn.Close()
			err = conn.(*tls.Conn).Handshake()
		}
		done <- err
	}()
	conn, err := net.Dial("tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	errClient = tls.Client(conn, client).Handshake()
	return <-done, errClient
}

func TestOnlyAHolderOfTheKeyPassesForAServer(t *testing.T) {
	key, other := NewKey(), NewKey()
	none := func() *tls.Certificate { return nil }
	showing := func(c tls.Certificate) *tls.Config { return &tls.Config{Certificates: []tls.Certificate{c}} }
	private := NewPrivateKey()
	prober := tls.Certificate{Certificate: must(key.ProberChain(serverName, private.Public(), time.Now())), PrivateKey: private}
	borrowed := *other.serverCertificate()
	borrowed.Certificate[1] = key.cert.Raw

	for name, server := range map[string]*tls.Config{
		"another cluster":                 other.ServerTLS("a", none),
		"a prober with the servers' name": showing(prober),
		"a chain that borrows our ca.pem": showing(borrowed),
	} {
		if _, err := handshake(t, server, key.Pin().TLS()); !errors.Is(err, ErrForeign) {
			t.Errorf("%s: %v", name, err)
		}
	}

	intruder := key.Pin().TLS()
	intruder.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &borrowed, nil }
	if err, _ := handshake(t, key.ServerTLS("a", none), intruder); err == nil {
		t.Error("a server admitted another cluster's certificate")
	}

	for _, year := range []int{1970, 2300} {
		peer := key.PeerTLS()
		peer.Time = func() time.Time { return time.Date(year, 2, 1, 0, 0, 0, 0, time.UTC) }
		if errServer, errClient := handshake(t, key.ServerTLS("a", none), peer); errServer != nil || errClient != nil {
			t.Errorf("a peer that believes it is %d: %v, %v", year, errServer, errClient)
		}
	}
}

func TestThePagesCertificateGoesOnlyToThoseWhoAskForIt(t *testing.T) {
	key, public := NewKey(), NewKey().hostCertificate("watch.example.net", time.Now())
	config := key.ServerTLS("a.example.net", func() *tls.Certificate { return public })
	for _, name := range []string{"watch.example.net", "a.example.net", serverName} {
		got := must(config.GetCertificate(&tls.ClientHelloInfo{ServerName: name}))
		if got.Leaf.VerifyHostname(name) != nil || (got == public) != (name == "watch.example.net") {
			t.Errorf("%s was shown a certificate for %v", name, got.Leaf.DNSNames)
		}
	}
}

func TestLoopback(t *testing.T) {
	for _, address := range []string{"127.0.0.1:7400", "127.8.0.1", "LocalHost:1", "[::1]:7400", "[::1]"} {
		if !Loopback(address) {
			t.Errorf("%s is loopback", address)
		}
	}
	for _, address := range []string{"", ":7400", "0.0.0.0:7400", "[::]:7400", "192.0.2.1:7400", "localhost.example.com", "127.0.0.1.example.com:7400"} {
		if Loopback(address) {
			t.Errorf("%q is not loopback", address)
		}
	}
}
