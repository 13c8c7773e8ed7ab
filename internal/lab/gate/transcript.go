package main

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"maps"
	"math"
	"reflect"
	"slices"
	"strings"
	"sync"
	"time"

	"changewatch.dev/changewatch/internal/lab/eval"
	"changewatch.dev/changewatch/internal/lab/network"
	"changewatch.dev/changewatch/internal/store/codec"
)

// transcript is what the planners and the pool put out in one case.
type transcript struct {
	// Seconds holds a hash for each second of the scenario's clock.
	Seconds map[int]string
	// Outputs are those of one second, if any was asked for.
	Outputs []entry `json:",omitempty"`
}

// entry is one output. Its hash is of the bytes that would be sent or logged, so renaming a field changes nothing.
type entry struct {
	At         time.Duration
	Shard      int
	Kind, Hash string
	Fields     []string
}

func (e entry) String() string { return fmt.Sprintf("%v, shard %d, %s", e.At, e.Shard, e.Kind) }

func digest(data []byte) string { return fmt.Sprintf("%.8x", sha256.Sum256(data)) }

func secondOf(at time.Duration) int { return int(math.Floor(at.Seconds())) }

// record plays a case, and spells out the outputs of one second.
func record(ctx context.Context, c trial, shown int) (*transcript, error) {
	net, err := network.Build(c.scenario)
	if err != nil {
		return nil, err
	}
	var mu sync.Mutex
	var all []entry
	var failed error
	cfg := eval.Config{Shards: c.shards, HopCap: c.hopCap, Upsets: c.upsets(net), Progress: io.Discard}
	cfg.Tap = func(o eval.Output) {
		data, err := codec.Marshal(o.Value)
		e := entry{At: o.At, Shard: o.Shard, Kind: o.Kind, Hash: digest(data)}
		if secondOf(o.At) == shown {
			e.Fields = fields("", reflect.ValueOf(o.Value))
		}
		mu.Lock()
		defer mu.Unlock()
		all, failed = append(all, e), cmp.Or(failed, err)
	}
	if err := eval.Rehearse(ctx, net, cfg); err != nil {
		return nil, err
	}
	// Within a step the shards work side by side, and the pool answers after them.
	late := map[string]int{"news": 1, "events": 2}
	slices.SortStableFunc(all, func(a, b entry) int {
		return cmp.Or(cmp.Compare(a.At, b.At), late[a.Kind]-late[b.Kind], a.Shard-b.Shard)
	})
	t := &transcript{Seconds: map[int]string{}}
	for _, e := range all {
		second := secondOf(e.At)
		if t.Seconds[second] = digest(fmt.Append(nil, t.Seconds[second], e, e.Hash)); second == shown {
			t.Outputs = append(t.Outputs, e)
		}
	}
	return t, failed
}

// fields returns a line for each part of a value that is not zero.
func fields(name string, v reflect.Value) (lines []string) {
	if !v.IsValid() || v.IsZero() {
		return nil
	}
	_, speaks := v.Interface().(fmt.Stringer)
	switch kind := v.Kind(); {
	case speaks:
	case kind == reflect.Pointer || kind == reflect.Interface:
		return fields(name, v.Elem())
	case kind == reflect.Slice && v.Type().Elem().Size() > 1:
		for i := range v.Len() {
			lines = append(lines, fields(fmt.Sprintf("%s[%d]", name, i), v.Index(i))...)
		}
		return lines
	case kind == reflect.Struct:
		for i := range v.NumField() {
			if f := v.Type().Field(i); f.IsExported() {
				lines = append(lines, fields(name+"."+f.Name, v.Field(i))...)
			}
		}
		return lines
	}
	return []string{fmt.Sprintf("%s = %v", name, v)}
}

func firstDifferentSecond(a, b *transcript) (second int, differ bool) {
	seconds := slices.AppendSeq(slices.Collect(maps.Keys(a.Seconds)), maps.Keys(b.Seconds))
	seconds = slices.DeleteFunc(seconds, func(s int) bool { return a.Seconds[s] == b.Seconds[s] })
	if len(seconds) == 0 {
		return 0, false
	}
	return slices.Min(seconds), true
}

// firstDifference shows where two builds' outputs part.
func firstDifference(old, next []entry) string {
	const context = 6
	at := commonStart(old, next, func(a, b entry) bool { return a.String() == b.String() && a.Hash == b.Hash })
	if at == max(len(old), len(next)) {
		return "but not when played again, so one of the builds does not repeat itself"
	}
	a, b := append(old, entry{Kind: "nothing"})[at], append(next, entry{Kind: "nothing"})[at]
	line := commonStart(a.Fields, b.Fields, func(a, b string) bool { return a == b })
	excerpt := func(e entry) string {
		return strings.Join(append([]string{e.String()}, e.Fields[max(line-context, 0):min(line+context, len(e.Fields))]...), "\n    ")
	}
	return fmt.Sprintf("\nold: %s\nnew: %s", excerpt(a), excerpt(b))
}

func commonStart[T any](a, b []T, equal func(T, T) bool) (n int) {
	for n < min(len(a), len(b)) && equal(a[n], b[n]) {
		n++
	}
	return n
}
