// Package durable replaces files so that a crash leaves the old one or the new one, and never a part.
package durable

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
)

// Replace has write fill a file that only its owner can read. It takes path's place once it is whole and on disk.
// If path is a symbolic link, the file that it leads to is replaced.
func Replace(path string, write func(*os.File) error) error {
	if _, err := os.Lstat(path); err == nil {
		file, err := filepath.EvalSymlinks(path)
		if err != nil {
			return fmt.Errorf("the link %s leads nowhere: %w", path, err)
		}
		path = file
	}
	f, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".partial-*")
	if err != nil {
		return err
	}
	defer os.Remove(f.Name())
	if err := errors.Join(write(f), f.Sync(), f.Close()); err != nil {
		return err
	}
	if err := os.Rename(f.Name(), path); err != nil {
		return err
	}
	dir, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// WriteFile is Replace for data at hand. It makes the directory if need be.
func WriteFile(path string, data []byte) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return Replace(path, func(f *os.File) error {
		_, err := f.Write(data)
		return err
	})
}
