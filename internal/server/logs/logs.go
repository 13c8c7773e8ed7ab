// Package logs writes a process's log: structured, free of tokens, and bounded however badly things go.
package logs

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"strings"
	"sync"
	"time"

	"changewatch.dev/changewatch/internal/server/auth"
)

const (
	// Each message may be written burst times in a window. The first line after a gap counts those left out.
	burst  = 60
	window = time.Minute
	// mostMessages bounds the memory, and the lines, that messages with changing text can take.
	mostMessages = 200
	longestValue = 2000
)

// New returns a logger that writes JSON or else text.
func New(w io.Writer, level slog.Level, json bool) *slog.Logger {
	options := &slog.HandlerOptions{Level: level, ReplaceAttr: clean}
	var next slog.Handler = slog.NewTextHandler(w, options)
	if json {
		next = slog.NewJSONHandler(w, options)
	}
	return slog.New(limited{next, &ration{spent: map[string]*spending{}}})
}

func clean(_ []string, a slog.Attr) slog.Attr {
	var text string
	switch v := a.Value.Any().(type) {
	case time.Time:
		return slog.Time(a.Key, v.UTC())
	case string:
		text = v
	case error, fmt.Stringer:
		text = fmt.Sprint(v)
	default:
		return a
	}
	if text = auth.Redact(text); len(text) > longestValue {
		text = strings.ToValidUTF8(text[:longestValue], "") + "..."
	}
	return slog.String(a.Key, text)
}

type limited struct {
	slog.Handler
	ration *ration
}

type keepKey struct{}

// Keep returns a context whose lines are never left out. It is for the record of what trusted callers did.
func Keep(ctx context.Context) context.Context { return context.WithValue(ctx, keepKey{}, true) }

func (h limited) Handle(ctx context.Context, r slog.Record) error {
	if ctx.Value(keepKey{}) != nil {
		return h.Handler.Handle(ctx, r)
	}
	dropped, ok := h.ration.take(r.Level, r.Message)
	if !ok {
		return nil
	}
	if dropped > 0 {
		r = r.Clone()
		r.AddAttrs(slog.Int("lines_dropped", dropped))
	}
	return h.Handler.Handle(ctx, r)
}

func (h limited) WithAttrs(attrs []slog.Attr) slog.Handler {
	return limited{h.Handler.WithAttrs(attrs), h.ration}
}

func (h limited) WithGroup(name string) slog.Handler {
	return limited{h.Handler.WithGroup(name), h.ration}
}

type ration struct {
	mu    sync.Mutex
	began time.Time
	spent map[string]*spending
}

type spending struct{ written, dropped int }

func (r *ration) take(level slog.Level, message string) (dropped int, ok bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if time.Since(r.began) >= window {
		r.began = time.Now()
		for message, s := range r.spent {
			if s.written = 0; s.dropped == 0 {
				delete(r.spent, message)
			}
		}
	}
	if r.spent[message] == nil && len(r.spent) >= mostMessages {
		message = level.String() // the rest share a ration, but chatter does not use up that of errors
	}
	if r.spent[message] == nil {
		r.spent[message] = &spending{}
	}
	s := r.spent[message]
	if s.written >= burst {
		s.dropped++
		return 0, false
	}
	dropped, s.dropped, s.written = s.dropped, 0, s.written+1
	return dropped, true
}
