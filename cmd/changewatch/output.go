package main

import (
	"bufio"
	"errors"
	"io"
	"os"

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
	if path == "-" {
		return buffered(os.Stdout)
	}
	if !replaceable(path) {
		f, err := os.OpenFile(path, os.O_WRONLY, 0)
		if err != nil {
			return err
		}
		return errors.Join(buffered(f), f.Close())
	}
	return durable.Replace(path, buffered)
}

// replaceable is false of standard output, a pipe or a device, where what was written cannot be taken back.
func replaceable(path string) bool {
	info, err := os.Stat(path)
	return path != "-" && (err != nil || info.Mode().IsRegular())
}
