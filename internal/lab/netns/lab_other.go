//go:build !linux

package netns

import (
	"context"
	"errors"
	"io"
)

// Run works on Linux only.
func Run(context.Context, string, string, io.Writer) error {
	return errors.New("network namespaces need Linux")
}
