package auth

import (
	"crypto"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"changewatch.dev/changewatch/internal/route"
)

const (
	// serverName is what Changewatch's own programs ask for, whatever address they dial.
	// Servers are alike in what they may do, and this way none needs a list of its aliases.
	serverName = "server.changewatch.invalid"
	// ProberLife is how long a prober may stay away before it must enrol again.
	ProberLife = 90 * 24 * time.Hour
	// hostLife is within what browsers accept.
	hostLife = 90 * 24 * time.Hour

	serverUnit = "server"
	proberUnit = "prober"
)

func (k *Key) sign(template *x509.Certificate, public crypto.PublicKey) ([][]byte, error) {
	template.KeyUsage = x509.KeyUsageDigitalSignature
	der, err := x509.CreateCertificate(rand.Reader, template, k.cert, public, k.private)
	return [][]byte{der, k.cert.Raw}, err
}

// issue makes a certificate whose key never leaves this process.
func (k *Key) issue(template *x509.Certificate) *tls.Certificate {
	private := NewPrivateKey()
	chain := must(k.sign(template, private.Public()))
	return &tls.Certificate{Certificate: chain, PrivateKey: private, Leaf: must(x509.ParseCertificate(chain[0]))}
}

// serverCertificate does not expire: whoever can steal its key can steal the cluster's, which lies beside it.
func (k *Key) serverCertificate() *tls.Certificate {
	return k.issue(&x509.Certificate{
		Subject: pkix.Name{CommonName: serverName, OrganizationalUnit: []string{serverUnit}}, DNSNames: []string{serverName},
		NotBefore: always, NotAfter: never, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	})
}

// hostCertificate is for browsers, curl and Prometheus, which check the name that they dialled.
func (k *Key) hostCertificate(host string, now time.Time) *tls.Certificate {
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: "Changewatch"}, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
		DNSNames: []string{"localhost"}, IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1), net.IPv6loopback},
		NotBefore: now.Add(-24 * time.Hour), NotAfter: now.Add(hostLife),
	}
	if ip, err := netip.ParseAddr(host); err == nil {
		template.IPAddresses = append(template.IPAddresses, ip.AsSlice())
	} else {
		template.DNSNames = append(template.DNSNames, host)
	}
	return k.issue(template)
}

// ProberChain certifies a vantage point's public key. The prober's certificate comes first, and the cluster's second.
func (k *Key) ProberChain(vp route.VP, public crypto.PublicKey, now time.Time) ([][]byte, error) {
	return k.sign(&x509.Certificate{
		Subject:   pkix.Name{CommonName: string(vp), OrganizationalUnit: []string{proberUnit}},
		NotBefore: always, NotAfter: now.Add(ProberLife), ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}, public)
}

// IsServer reports whether a certificate that ServerTLS admitted is another server's.
func IsServer(c *x509.Certificate) bool {
	return slices.Contains(c.Subject.OrganizationalUnit, serverUnit)
}

// ProberOf returns the vantage point of a certificate that ServerTLS admitted, or "" if it is not a prober's.
func ProberOf(c *x509.Certificate) route.VP {
	if !slices.Contains(c.Subject.OrganizationalUnit, proberUnit) {
		return ""
	}
	return route.VP(c.Subject.CommonName)
}

// verify checks all but the dates. A prober's are checked at each call, since a connection can outlast them.
func verify(leaf, authority *x509.Certificate, name string, usage x509.ExtKeyUsage) error {
	roots := x509.NewCertPool()
	roots.AddCert(authority)
	_, err := leaf.Verify(x509.VerifyOptions{Roots: roots, DNSName: name, CurrentTime: leaf.NotBefore, KeyUsages: []x509.ExtKeyUsage{usage}})
	return err
}

// ServerTLS sets up the listener of a server on host. If own returns a certificate, that is shown to those who ask for one of its names.
func (k *Key) ServerTLS(host string, own func() *tls.Certificate) *tls.Config {
	var mu sync.Mutex
	internal, public := k.serverCertificate(), k.hostCertificate(host, time.Now())
	authorities := x509.NewCertPool()
	authorities.AddCert(k.cert)
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		GetCertificate: func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
			if hello.ServerName == serverName {
				return internal, nil
			}
			if c := own(); c != nil && c.Leaf.VerifyHostname(hello.ServerName) == nil {
				return c, nil
			}
			mu.Lock()
			defer mu.Unlock()
			if now := time.Now(); now.Before(public.Leaf.NotBefore) || public.Leaf.NotAfter.Sub(now) < hostLife/2 {
				public = k.hostCertificate(host, now)
			}
			return public, nil
		},
		// Naming the authority keeps a browser from offering its user's certificates.
		ClientAuth: tls.RequestClientCert, ClientCAs: authorities,
		VerifyConnection: func(s tls.ConnectionState) error {
			if len(s.PeerCertificates) == 0 {
				return nil
			}
			return verify(s.PeerCertificates[0], k.cert, "", x509.ExtKeyUsageClientAuth)
		},
	}
}

// PeerTLS sets up a server's calls to the others.
func (k *Key) PeerTLS() *tls.Config {
	config := k.Pin().TLS()
	config.Certificates = []tls.Certificate{*k.serverCertificate()}
	return config
}

// ErrForeign means that a server could not prove that it belongs to the cluster.
var ErrForeign = errors.New("the server does not hold this cluster's key")

// TLS sets up calls that only a server of the pinned cluster can receive.
func (p Pin) TLS() *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13, ServerName: serverName,
		// The usual check needs the authority beforehand. This one takes it from the chain, if it matches the pin.
		InsecureSkipVerify: true,
		VerifyConnection: func(s tls.ConnectionState) error {
			chain := s.PeerCertificates
			if len(chain) != 2 || pinOf(chain[1]) != p || verify(chain[0], chain[1], serverName, x509.ExtKeyUsageServerAuth) != nil {
				return ErrForeign
			}
			return nil
		},
	}
}

// PinOfChain returns the cluster that signed a chain from ProberChain.
func PinOfChain(chain [][]byte) (Pin, error) {
	if len(chain) != 2 {
		return Pin{}, errors.New("the cluster's certificate is missing")
	}
	authority, err := x509.ParseCertificate(chain[1])
	if err != nil {
		return Pin{}, err
	}
	return pinOf(authority), nil
}

// Loopback reports whether a host, with or without a port, is surely this machine. It asks no resolver.
func Loopback(address string) bool {
	host, _, err := net.SplitHostPort(address)
	if err != nil {
		host = strings.Trim(address, "[]")
	}
	return strings.EqualFold(host, "localhost") || net.ParseIP(host).IsLoopback()
}

// Remote returns the first of the addresses that is not Loopback.
func Remote(addresses ...string) (string, bool) {
	for _, address := range addresses {
		if !Loopback(address) {
			return address, true
		}
	}
	return "", false
}

// WatchCertificate reads an operator's own certificate, and again once a minute, so that renewing it needs no restart.
// While the files are unreadable, as they may be halfway through a renewal, the last good one stays.
func WatchCertificate(certFile, keyFile string) (func() *tls.Certificate, error) {
	if certFile == "" && keyFile == "" {
		return func() *tls.Certificate { return nil }, nil
	}
	var mu sync.Mutex
	pair, err := readPair(certFile, keyFile)
	current, read := &pair, time.Now()
	return func() *tls.Certificate {
		mu.Lock()
		defer mu.Unlock()
		if time.Since(read) > time.Minute {
			if pair, err := readPair(certFile, keyFile); err == nil {
				current = &pair
			}
			read = time.Now()
		}
		return current
	}, err
}

func readPair(certFile, keyFile string) (tls.Certificate, error) {
	key, err := ReadSecret(keyFile)
	if err != nil {
		return tls.Certificate{}, err
	}
	cert, err := os.ReadFile(certFile)
	if err != nil {
		return tls.Certificate{}, err
	}
	return tls.X509KeyPair(cert, key)
}
