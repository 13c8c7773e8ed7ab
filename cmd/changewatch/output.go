package main

import (
	"bufio"
	"errors"
	"io"
	"os"
	"path/filepath"

	"changewatch.dev/changewatch/internal/store/durable"
)

// writeFile has write fill a file, or standard output if path is "-".
// The file appears only once it is whole and on disk, so a failure leaves an earlier one of that name as it was.
func writeFile(path string, write func(io.Writer) error) error {
	buffered := func(f *os.File) error {
		w := bufio.NewWriterSize(f, 1<<16)
		if err := write(w); err != nil {
			return err
		}
		return w.Flush()
	}
	if f := standardStream(path); f != nil {
		return buffered(f)
	}
	if !replaceable(path) {
		f, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
		if err != nil {
			return err
		}
		return errors.Join(buffered(f), f.Close())
	}
	return durable.Replace(path, buffered)
}

// replaceable is false of a pipe, a device or a file that the shell opened, where what was written cannot be taken back.
func replaceable(path string) bool {
	if standardStream(path) != nil || leadsTo(filepath.Dir(path), "/dev/fd") {
		return false
	}
	info, err := os.Stat(path)
	return err != nil || info.Mode().IsRegular()
}

// standardStream returns standard output or error if path is another name for it, as /dev/stdout is.
func standardStream(path string) *os.File {
	if path == "-" {
		return os.Stdout
	}
	named, _ := os.Stat(path)
	for _, f := range []*os.File{os.Stdout, os.Stderr} {
		if open, _ := f.Stat(); os.SameFile(named, open) {
			return f
		}
	}
	return nil
}

func leadsTo(path, other string) bool {
	a, _ := os.Stat(path)
	b, _ := os.Stat(other)
	return os.SameFile(a, b)
}
