// Package auth makes and checks credentials. All of them come from one cluster key, which only servers hold:
// it signs the certificates of servers and probers, and the tokens of people and programs.
// Package gate decides what each may do, and package enrol is the prober's side.
package auth

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"runtime"
	"time"
)

// Key is a cluster's key, with the certificate that makes it an authority.
type Key struct {
	private *ecdsa.PrivateKey
	cert    *x509.Certificate
	// seal signs tokens.
	seal []byte
}

// Pin identifies a cluster, by a hash of its public key.
type Pin [16]byte

func pinOf(authority *x509.Certificate) Pin {
	sum := sha256.Sum256(authority.RawSubjectPublicKeyInfo)
	return Pin(sum[:len(Pin{})])
}

// always and never bound the certificates that a wrong clock must not spoil. RFC 5280 gives never that meaning.
var (
	always = time.Unix(0, 0)
	never  = time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC)
)

// NewKey makes the key of a new cluster.
func NewKey() *Key {
	private := NewPrivateKey()
	template := &x509.Certificate{
		Subject:   pkix.Name{CommonName: "Changewatch cluster " + rand.Text()[:8], SerialNumber: time.Now().UTC().Format(time.RFC3339)},
		NotBefore: always, NotAfter: never,
		IsCA: true, BasicConstraintsValid: true, MaxPathLenZero: true, KeyUsage: x509.KeyUsageCertSign,
	}
	der := must(x509.CreateCertificate(rand.Reader, template, template, private.Public(), private))
	return keyOf(private, must(x509.ParseCertificate(der)))
}

// newFor leaves a working day to install a cluster's first servers.
const newFor = 24 * time.Hour

// IsNew reports whether the key was made so lately that it may have no cluster yet. Its age is all that tells a wiped machine from a new one.
// A key of an earlier release has no date, and a clock that is far behind proves nothing.
func (k *Key) IsNew(now time.Time) bool {
	made, err := time.Parse(time.RFC3339, k.cert.Subject.SerialNumber)
	return err == nil && now.Sub(made).Abs() < newFor
}

func keyOf(private *ecdsa.PrivateKey, cert *x509.Certificate) *Key {
	return &Key{private, cert, must(hkdf.Key(sha256.New, must(private.Bytes()), nil, "changewatch tokens", sha256.Size))}
}

// LoadKey reads a file that holds what PEM returned.
func LoadKey(path string) (*Key, error) {
	data, err := ReadSecret(path)
	if err != nil {
		return nil, err
	}
	pair, err := tls.X509KeyPair(data, data)
	private, ok := pair.PrivateKey.(*ecdsa.PrivateKey)
	if err != nil || !ok || !pair.Leaf.IsCA {
		return nil, fmt.Errorf("%s is not a cluster key, as `changewatch init` makes", path)
	}
	return keyOf(private, pair.Leaf), nil
}

// PEM returns the key in the form that is stored. It is secret.
func (k *Key) PEM() []byte { return append(PrivateKeyPEM(k.private), k.AuthorityPEM()...) }

// AuthorityPEM returns the certificate with which other programs can check a server. It is public.
func (k *Key) AuthorityPEM() []byte { return CertificatePEM(k.cert.Raw) }

// Pin identifies the key's cluster.
func (k *Key) Pin() Pin { return pinOf(k.cert) }

// NewPrivateKey makes a key of the one kind in use, which every browser knows.
func NewPrivateKey() *ecdsa.PrivateKey { return must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)) }

// PrivateKeyPEM writes a key as text.
func PrivateKeyPEM(key *ecdsa.PrivateKey) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: must(x509.MarshalPKCS8PrivateKey(key))})
}

// CertificatePEM writes a certificate as text.
func CertificatePEM(der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})
}

// ReadSecret reads a file, unless every user of the machine could do the same.
func ReadSecret(path string) ([]byte, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	if info.Mode().IsRegular() && info.Mode().Perm()&0o006 != 0 && runtime.GOOS != "windows" {
		return nil, errors.New(path + " holds a secret, but is open to every user: run chmod o-rw on it")
	}
	return os.ReadFile(path)
}

// must is for calls that fail only on input that this package does not make.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
