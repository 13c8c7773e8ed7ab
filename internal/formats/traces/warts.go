package traces

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"strings"
)

// wartsMagic starts every object of a warts file. Two bytes of type and four of length follow.
const (
	wartsMagic  = "\x12\x05"
	wartsHeader = 8
)

// convertWarts hands read the JSON that scamper's own converter makes of a warts stream.
func convertWarts(ctx context.Context, warts io.Reader, read func(io.Reader) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var complaint bytes.Buffer
	cmd := exec.CommandContext(ctx, "sc_warts2json")
	cmd.Stderr = &complaint
	stdin, errIn := cmd.StdinPipe()
	stdout, errOut := cmd.StdoutPipe()
	if err := errors.Join(errIn, errOut, cmd.Start()); errors.Is(err, exec.ErrNotFound) {
		return errors.New("reading warts needs sc_warts2json, which is not on the PATH: install scamper (on Debian, apt install scamper)")
	} else if err != nil {
		return err
	}
	fed := make(chan error, 1)
	go func() {
		fed <- copyWarts(stdin, warts)
		_ = stdin.Close()
	}()
	if err := read(stdout); err != nil {
		cancel()
		_ = cmd.Wait()
		return fmt.Errorf("in the output of sc_warts2json: %w", err)
	}
	if err := cmd.Wait(); err != nil || complaint.Len() > 0 {
		return errors.Join(fmt.Errorf("sc_warts2json failed: %s", strings.TrimSpace(complaint.String())), err)
	}
	return <-fed
}

// copyWarts copies whole objects, since sc_warts2json takes a file that is cut short for a complete one.
func copyWarts(to io.Writer, from io.Reader) error {
	var object bytes.Buffer
	for offset := 0; ; offset += object.Len() {
		object.Reset()
		err := readWartsObject(&object, from)
		if errors.Is(err, io.EOF) && object.Len() == 0 {
			return nil
		}
		if err != nil {
			return fmt.Errorf("byte %d: %w", offset, cutShort(err, "a warts object"))
		}
		if _, err := to.Write(object.Bytes()); err != nil {
			return fmt.Errorf("byte %d: sc_warts2json stopped reading: %w", offset, err)
		}
	}
}

func readWartsObject(object *bytes.Buffer, from io.Reader) error {
	if _, err := io.CopyN(object, from, wartsHeader); err != nil {
		return err
	}
	length := binary.BigEndian.Uint32(object.Bytes()[4:])
	if !bytes.HasPrefix(object.Bytes(), []byte(wartsMagic)) || length > maxObject {
		return errors.New("not a warts object")
	}
	_, err := io.CopyN(object, from, int64(length))
	return err
}
