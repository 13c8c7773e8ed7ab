package model_test

import (
	"fmt"
	"iter"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"changewatch.dev/changewatch/internal/plan/model"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/codec"
)

const shards = 3

// world plays the lines of a story, which testdata/README.md explains. Path n is in shard n%3, and has an origin of its own.
type world struct {
	*model.Cluster
	first map[uint32]model.Trace
	// log has the facts of each shard.
	log  [shards][]func(*model.Shard)
	down [shards]bool
	now  route.Time
	// follower is the board of a server that only reads the catalog's log. It gives all answers.
	follower *model.Board
}

func newWorld() *world {
	w := &world{first: map[uint32]model.Trace{}}
	w.Cluster, w.follower = model.NewCluster(shards, w, nil), model.NewBoard(nil)
	w.Overhear = func(_ []model.Report, news model.News) { w.follower.Apply(viaLog(news)) }
	return w
}

func idOf(n uint32) model.PathID { return model.PathID{VP: n % shards, Dest: n} }

func (w *world) First(id model.PathID, buf []route.Addr) model.Trace {
	t := w.first[id.Dest]
	t.Hops = append(buf, t.Hops...)
	return t
}

func (w *world) Fold(id model.PathID, t model.Trace) { w.first[id.Dest] = t }

func (w *world) Describe(id model.PathID) (route.VP, model.Class) {
	return [shards]route.VP{"p", "q", "r"}[id.VP], model.Class{Origin: id.Dest, Dest: id.Dest}
}

func (w *world) Through(shard int, hop route.Addr) iter.Seq[model.PathID] {
	return func(yield func(model.PathID) bool) {
		for n, t := range w.first {
			if int(n%shards) == shard && t.Crosses(hop) && !yield(idOf(n)) {
				return
			}
		}
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func timeOf(word string) route.Time {
	return 1_800_000_000_000 + route.Time(1000*must(strconv.ParseFloat(word, 64)))
}

func hopOf(word string) route.Addr {
	if word == "*" {
		return route.Silent
	}
	if word == "P" {
		return route.AddrOf(netip.AddrFrom4([4]byte{10, 0, 0, word[0]}))
	}
	return route.AddrOf(netip.AddrFrom4([4]byte{192, 0, 2, word[0]}))
}

func routeOf(n uint32, words []string) route.Route {
	var r route.Route
	for _, word := range words {
		if word == "dark" {
			return route.Route{Hops: r.Hops, Stop: route.Dark}
		}
		r.Hops = append(r.Hops, hopOf(word))
	}
	return route.Route{Hops: append(r.Hops, route.AddrOf(netip.AddrFrom4([4]byte{240, byte(n >> 16), byte(n >> 8), byte(n)}))), Stop: route.Reached}
}

func pathsOf(word string) (paths []uint32) {
	ends := strings.Split(word, "-")
	for n := must(strconv.Atoi(ends[0])); n <= must(strconv.Atoi(ends[len(ends)-1])); n++ {
		paths = append(paths, uint32(n))
	}
	return paths
}

func nameOf(hop route.Addr) string { return string(max(rune(hop[15]), '*')) }

func linkName(l model.Link) string {
	switch {
	case l.Way == model.Unseen:
		return nameOf(l.Hop) + ">*"
	case l.Way == model.Past:
		return nameOf(l.Hop) + ">"
	case l.Span > 0:
		return nameOf(l.From) + ">" + nameOf(l.Hop)
	}
	return nameOf(l.Hop)
}

func (w *world) give(n uint32, fact func(*model.Shard)) {
	w.log[n%shards] = append(w.log[n%shards], fact)
	fact(w.Shards[n%shards])
}

func (w *world) settle() {
	var up []*model.Shard
	for i, s := range w.Shards {
		if !w.down[i] {
			up = append(up, s)
		}
	}
	for n := 0; w.Exchange(w.now, up...); n++ {
		if n > 8 {
			panic("the shards and the pool do not come to rest")
		}
	}
}

// viaLog returns a value as another server would read it.
func viaLog[T any](v T) (read T) {
	if err := codec.Unmarshal(must(codec.Marshal(v)), &read); err != nil {
		panic(err)
	}
	return read
}

func (w *world) where(board *model.Board, n uint32, at route.Time, without ...model.Link) string {
	var p model.Path
	w.Shards[n%shards].Path(idOf(n), &p)
	a := board.RouteAt(&p, at, without...)
	if without == nil && (len(a.By) == 0) != (len(board.MovedBy(&p, at)) == 0) {
		panic("MovedBy and RouteAt disagree")
	}
	var words []string
	for _, hop := range a.Hops {
		words = append(words, nameOf(hop))
	}
	if words = append(words, a.Stop.String()); a.Stop == route.Reached {
		words = words[:len(words)-2]
	}
	text := strings.Join(words, " ")
	if a.Predicted {
		text += ", predicted"
	}
	for _, l := range a.By {
		text += ", off " + linkName(l)
	}
	if a.Doubt >= 0.3 {
		text += ", in doubt"
	}
	return text
}

// do plays a line without its answer, and returns that.
func (w *world) do(line string) string {
	words := strings.Fields(line)
	at, verb, args := timeOf(words[0]), words[1], words[2:]
	w.now = max(w.now, at)
	switch verb {
	case "stored":
		for _, n := range pathsOf(args[0]) {
			w.first[n] = model.Trace{Route: routeOf(n, args[1:]), At: at, Imported: true}
		}
	case "trace", "import":
		for _, n := range pathsOf(args[0]) {
			w.give(n, func(s *model.Shard) {
				s.AddTrace(idOf(n), model.Trace{Route: routeOf(n, args[1:]), At: at, Imported: verb == "import"})
			})
		}
	case "check":
		for _, n := range pathsOf(args[0]) {
			w.give(n, func(s *model.Shard) {
				s.AddCheck(idOf(n), model.Check{At: at, TTL: uint8(must(strconv.Atoi(args[2]))), Hop: hopOf(args[3])})
			})
		}
	case "elect":
		w.Board = model.NewBoard(nil)
		w.Board.Apply(viaLog(w.follower.All()))
		w.ElectPool()
		for i := range shards {
			w.Elect(i)
			for _, fact := range w.log[i] {
				fact(w.Shards[i])
			}
		}
	case "down", "up":
		w.down[must(strconv.Atoi(args[0]))] = verb == "down"
	default:
		w.settle()
		return w.answer(at, verb, args)
	}
	return ""
}

func (w *world) answer(at route.Time, verb string, args []string) string {
	var answers []string
	var without []model.Link
	board := w.follower
	for _, sw := range board.All().Switches {
		if verb == "switches" && len(sw.When) > 0 {
			answers = append(answers, fmt.Sprint(linkName(sw.Link), " ", sw.When.At(at)))
		} else if slices.Contains(args, linkName(sw.Link)) {
			without = append(without, sw.Link)
		}
	}
	if verb == "route" {
		for _, n := range pathsOf(args[0]) {
			answers = append(answers, w.where(board, n, at, without...))
		}
	}
	if len(answers) == 0 {
		return "none"
	}
	return strings.Join(slices.Compact(answers), "; ")
}

func TestStories(t *testing.T) {
	names := must(filepath.Glob("testdata/*.txt"))
	if len(names) == 0 {
		t.Fatal("there are no stories")
	}
	for _, name := range names {
		t.Run(strings.TrimSuffix(filepath.Base(name), ".txt"), func(t *testing.T) {
			w := newWorld()
			for i, line := range strings.Split(string(must(os.ReadFile(name))), "\n") {
				if line == "" || line[0] == '#' {
					continue
				}
				question, want, _ := strings.Cut(line, "->")
				if got := w.do(question); got != strings.TrimSpace(want) {
					t.Errorf("%s:%d: %s\ngave %s", name, i+1, line, got)
				}
			}
		})
	}
}
