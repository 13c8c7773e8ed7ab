package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"changewatch.dev/changewatch/internal/server/auth"
	"changewatch.dev/changewatch/internal/store/durable"
)

func init() {
	command("init", "Run", "Make a new cluster's key, and its first admin token.", &initCmd{})
}

type initCmd struct {
	Dir string `arg:"" help:"Where to write them."`
}

func (c *initCmd) Run() error {
	key := auth.NewKey()
	files := []struct{ name, text, about string }{
		{"cluster.key", string(key.PEM()), "secret: give it to every server, and to nothing else"},
		{"admin.token", key.FirstToken() + "\n", "secret: for --token-file, and the web page"},
		{"ca.pem", string(key.AuthorityPEM()), "public: lets curl and Prometheus check a server"},
	}
	for _, f := range files {
		if _, err := os.Lstat(filepath.Join(c.Dir, f.name)); !errors.Is(err, fs.ErrNotExist) {
			return errors.Join(err, fmt.Errorf("%s may belong to a running cluster, and is not replaced", filepath.Join(c.Dir, f.name)))
		}
	}
	for _, f := range files {
		path := filepath.Join(c.Dir, f.name)
		if err := durable.WriteFile(path, []byte(f.text)); err != nil {
			return err
		}
		fmt.Printf("%-*s  %s\n", len(c.Dir)+len("/cluster.key"), path, f.about)
	}
	return os.Chmod(filepath.Join(c.Dir, "ca.pem"), 0o644)
}
