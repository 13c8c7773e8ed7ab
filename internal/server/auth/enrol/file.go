package enrol

import (
	"crypto/ecdsa"
	"crypto/x509"
	"encoding/pem"
	"fmt"

	"changewatch.dev/changewatch/internal/server/auth"
	"changewatch.dev/changewatch/internal/store/durable"
)

// credentials are what an identity file holds. While the prober enrols there is a key and no chain.
type credentials struct {
	key   *ecdsa.PrivateKey
	chain [][]byte
}

func load(path string) (c credentials, err error) {
	data, err := auth.ReadSecret(path)
	if err != nil {
		return c, err
	}
	for block, rest := pem.Decode(data); block != nil; block, rest = pem.Decode(rest) {
		if block.Type == "CERTIFICATE" {
			c.chain = append(c.chain, block.Bytes)
		} else if key, err := x509.ParsePKCS8PrivateKey(block.Bytes); err == nil {
			c.key, _ = key.(*ecdsa.PrivateKey)
		}
	}
	if c.key == nil {
		return credentials{}, fmt.Errorf("%s holds no key: remove it, and enrol with a join token that names this vantage point", path)
	}
	return c, nil
}

func save(path string, c credentials) error {
	data := auth.PrivateKeyPEM(c.key)
	for _, der := range c.chain {
		data = append(data, auth.CertificatePEM(der)...)
	}
	return durable.WriteFile(path, data)
}
