package main

import (
	"fmt"
	"os"
	"strings"
	"time"

	"changewatch.dev/changewatch/internal/server/auth"
)

// credentials say who a client is. No flag takes a token itself, since any user can read a command line.
type credentials struct {
	TokenFile  string `group:"Connection" env:"CHANGEWATCH_TOKEN_FILE" placeholder:"FILE" help:"A file that holds your token; or put the token in CHANGEWATCH_TOKEN."`
	ClusterKey string `group:"Connection" placeholder:"FILE" help:"Act as an admin with the cluster's key instead."`
}

// token returns "" for a cluster on loopback that has no key.
func (c credentials) token(servers []string) (string, error) {
	if c.ClusterKey != "" {
		key, err := auth.LoadKey(c.ClusterKey)
		if err != nil {
			return "", err
		}
		return key.HolderToken(time.Now()), nil
	}
	token, err := readToken(c.TokenFile, "CHANGEWATCH_TOKEN")
	if server, ok := auth.Remote(servers...); ok && token == "" && err == nil {
		err = fmt.Errorf("%s is beyond loopback, and so needs a token: set --token-file or CHANGEWATCH_TOKEN", server)
	}
	return token, err
}

// readToken reads the file if one is named, and otherwise the variable.
func readToken(file, variable string) (string, error) {
	if file != "" {
		return auth.ReadToken(file)
	}
	return strings.TrimSpace(os.Getenv(variable)), nil
}
