package traces

import (
	"fmt"
	"os"
	"strings"
	"sync"
	"time"

	"golang.org/x/term"
)

const barWidth = 30

// ShowProgress draws a bar on standard error, if that is a terminal, while r reads the given files. Stop erases it.
func (r *Reader) ShowProgress(paths []string) (stop func()) {
	if !term.IsTerminal(int(os.Stderr.Fd())) {
		return func() {}
	}
	total, done := totalSize(paths), make(chan struct{})
	var drawing sync.WaitGroup
	drawing.Go(func() {
		for tick := time.Tick(200 * time.Millisecond); ; {
			select {
			case <-tick:
				fmt.Fprint(os.Stderr, "\r"+bar(r.Bytes(), total))
			case <-done:
				fmt.Fprint(os.Stderr, "\r\x1b[K")
				return
			}
		}
	})
	return func() {
		close(done)
		drawing.Wait()
	}
}

// totalSize is zero if any of the sizes is unknown.
func totalSize(paths []string) (total int64) {
	for _, path := range paths {
		info, err := os.Stat(path)
		if err != nil || !info.Mode().IsRegular() {
			return 0
		}
		total += info.Size()
	}
	return total
}

func bar(read, total int64) string {
	if total == 0 {
		return fmt.Sprintf("%.1f MB read", float64(read)/1e6)
	}
	filled := int(min(read, total) * barWidth / total)
	return fmt.Sprintf("[%-*s] %.1f of %.1f MB", barWidth, strings.Repeat("=", filled), float64(read)/1e6, float64(total)/1e6)
}
