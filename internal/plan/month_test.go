package plan_test

import (
	"fmt"
	"reflect"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/shard"
)

// holdings counts the bytes that can be reached from some values, by the field that holds them. Unlike the heap's size, it is repeatable.
type holdings struct {
	bytes map[string]int
	seen  map[uintptr]bool
}

func (h holdings) add(v reflect.Value, field string) {
	switch v.Kind() {
	case reflect.Pointer, reflect.Map, reflect.Slice:
		if v.IsNil() || h.seen[v.Pointer()] {
			return
		}
		h.seen[v.Pointer()] = true
	}
	switch v.Kind() {
	case reflect.Pointer:
		h.bytes[field] += int(v.Type().Elem().Size())
		h.add(v.Elem(), field)
	case reflect.Interface:
		h.add(v.Elem(), field)
	case reflect.Map:
		h.bytes[field] += v.Len() * int(v.Type().Key().Size()+v.Type().Elem().Size())
		for entries := v.MapRange(); entries.Next(); {
			h.add(entries.Value(), field)
		}
	case reflect.Slice, reflect.Array:
		if v.Kind() == reflect.Slice {
			h.bytes[field] += v.Len() * int(v.Type().Elem().Size())
		}
		for i := 0; i < v.Len() && v.Type().Elem().Kind() > reflect.Complex128; i++ {
			h.add(v.Index(i), field)
		}
	case reflect.Struct:
		// A server keeps these on disk.
		if v.Type() == reflect.TypeFor[shard.MemRows]() || v.Type() == reflect.TypeFor[event.Book]() {
			return
		}
		for i := range v.NumField() {
			h.add(v.Field(i), v.Type().String()+"."+v.Type().Field(i).Name)
		}
	}
}

func (w *world) held() map[string]int {
	h := holdings{map[string]int{}, map[uintptr]bool{}}
	for _, root := range []any{w.members[0].state, w.members[0].leader, w.pool} {
		h.add(reflect.ValueOf(root), "")
	}
	return h.bytes
}

// liveDay has a detour, an outage and a lasting change, and skips the quiet hours.
func (w *world) liveDay(day int, lasting func()) {
	for _, way := range [][2]string{{"w1 w2", "d1 d2 d3"}, {"e1 e2", "e1 deny"}} {
		undo := w.reroute(everywhere, way[0], way[1])
		w.run(30 * second)
		undo()
		w.run(45 * second)
	}
	lasting()
	for _, skip := range []time.Duration{0, event.SettleAfter, time.Hour, time.Hour} {
		w.now += skip
		w.run(30 * second)
	}
	w.now = time.Duration(day) * 24 * time.Hour
	w.run(30 * second)
	if err := w.members[0].state.Checkpoint()(w.members[0].rows); err != nil {
		w.Fatal(err)
	}
}

func TestWhatAShardAndItsPlannerHoldLevelsOffOverAMonth(t *testing.T) {
	const early, late = 10, 35
	play(t, setup{dests: 200, budget: 30, vps: 2}, func(w *world) {
		w.run(warmUp)
		most, undo := map[string]int{}, func() {}
		for day := 1; day <= late; day++ {
			w.liveDay(day, func() {
				undo()
				undo = w.reroute(func(p path) bool { return p.origin()%4 == 0 }, "x1", fmt.Sprint("z", day%5))
			})
			for field, n := range w.held() {
				if day <= early {
					most[field] = max(most[field], n)
				} else if day == late && n > 2*most[field]+512 {
					w.Errorf("%s held %d bytes at most until day %d, and holds %d on day %d", field, most[field], early, n, late)
				}
			}
		}
		if n := len(w.events()); n < 2*late {
			w.Errorf("there were only %d events", n)
		}
	})
}
