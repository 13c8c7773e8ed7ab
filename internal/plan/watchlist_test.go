package plan_test

import (
	"fmt"
	"math/bits"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/codec"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/watchlist"
)

// list gives some destinations an interval.
func (w *world) list(interval time.Duration, dests ...int) {
	var rows []watchlist.Row
	for _, d := range dests {
		rows = append(rows, watchlist.Row{Prefix: netip.PrefixFrom(path{dest: d}.addr().IP(), 32), Interval: interval})
	}
	data, _ := codec.Marshal(rows)
	w.tell(catalog.Entry{Swap: &catalog.Swap{Key: watchlist.Setting, Old: w.catalog.Setting(watchlist.Setting), New: data}})
}

// listedTraces returns how many traces a path has had for its interval, and its longest wait for one since a time.
func (w *world) listedTraces(p path, since time.Duration) (n int, longest time.Duration) {
	for _, o := range w.started {
		if o.path == p && o.Purpose == probe.Watch && o.Kind == probe.Trace && o.at >= since {
			n, longest, since = n+1, max(longest, o.at-since), o.at
		}
	}
	return n, max(longest, w.now-since)
}

func spread(n int) (dests []int) {
	for i := range n {
		dests = append(dests, i*3000/n+i%10)
	}
	return dests
}

func TestListedPathsKeepTheirIntervalThroughAnEventAndAnElection(t *testing.T) {
	play(t, setup{}, func(w *world) {
		const interval = 20 * second
		dests := spread(30) // all that can be reserved
		w.run(warmUp)
		began := w.now
		w.list(interval, dests...)
		w.run(interval)
		w.reroute(west, "w1 w2", "n1 n2")
		w.run(7 * second)
		w.elect()
		w.run(2 * interval)
		for _, vp := range w.vps {
			for _, d := range dests {
				if n, longest := w.listedTraces(path{vp, d}, began); longest > interval || n > 5 {
					w.Errorf("%s to %d had %d traces, and waited %v for one", vp, d, n, longest)
				}
			}
		}
		if events := w.catalog.Events().All(); len(events) != 1 {
			w.Errorf("there are %d events\n%s", len(events), w)
		}
	})
}

func TestEditsOfTheWatchlistCostNoOtherPathItsTurn(t *testing.T) {
	play(t, setup{vps: 1}, func(w *world) {
		const interval = 30 * second
		all := spread(30)
		kept := all[10:20]
		w.list(interval, kept...)
		w.run(interval)
		for _, dests := range [][]int{all[:20], all[10:], kept, all, all[5:20], all[10:25]} {
			w.list(interval, dests...)
			w.run(17 * second)
		}
		w.run(interval)
		for _, d := range kept {
			if n, longest := w.listedTraces(path{w.vps[0], d}, 0); longest > interval || n > 13 {
				w.Errorf("destination %d had %d traces, and waited %v for one", d, n, longest)
			}
		}
	})
}

func TestAWatchlistThatHasCeasedToFitStretchesAllItsIntervals(t *testing.T) {
	play(t, setup{vps: 1}, func(w *world) {
		dests := spread(30)
		w.list(10*second, dests...) // twice as much
		w.run(20 * second)
		w.run(40 * second)
		for _, d := range dests {
			if n, longest := w.listedTraces(path{w.vps[0], d}, 20*second); longest > 20*second || n > 3 {
				w.Errorf("destination %d had %d traces, and waited %v for one", d, n, longest)
			}
		}
	})
}

func TestOneListedPathThatMovesOrGoesDarkIsAnEvent(t *testing.T) {
	for name, to := range map[string]string{"moves": "w1 n2", "goes dark": "w1 drop"} {
		t.Run(name, func(t *testing.T) {
			play(t, setup{}, func(w *world) {
				listed, other := path{"bos", 40}, path{"bos", 1000}
				w.list(10*second, listed.dest)
				w.run(warmUp + 10*second)
				has := func(status event.Status) func() bool {
					return func() bool {
						all := w.catalog.Events().All()
						return len(all) == 1 && all[0].Status == status && all[0].Example.Dest == listed.addr()
					}
				}
				w.reroute(func(p path) bool { return p == other }, "x1", "m1")
				w.request(other)
				undo := w.reroute(func(p path) bool { return p == listed }, "w1 w2", to)
				w.await(25*second, "its event, and no other", has(event.Open))
				w.run(20 * second)
				w.await(0, "it stays open", has(event.Open))
				undo()
				w.await(30*second, "the event is undone", has(event.Undone))
			})
		})
	}
}

func TestAListedPathThatGoesDarkDuringARerouteIsAnEvent(t *testing.T) {
	play(t, setup{}, func(w *world) {
		listed := path{"bos", 40}
		w.list(10*second, listed.dest)
		w.westEvent()
		w.run(20 * second)
		w.reroute(func(p path) bool { return p == listed }, "x1", "drop")
		w.await(time.Minute, "an event of its own", func() bool { return len(w.catalog.Events().All()) == 2 })
	})
}

func TestAListedPathsBreakDuringARerouteIsShownOnlyIfItOutlastsConvergence(t *testing.T) {
	for _, after := range []time.Duration{5 * second, 70 * second} {
		t.Run(after.String(), func(t *testing.T) {
			play(t, setup{dests: 600}, func(w *world) {
				listed := path{"bos", 40}
				w.list(10*second, listed.dest)
				first, _ := w.westEvent()
				cut := func() (mend func()) { return w.reroute(func(p path) bool { return p == listed }, "x1", "drop") }
				w.run(after)
				mend := cut()
				w.run(35 * second)
				mend()
				w.run(time.Minute)
				w.wantEvents(1)

				mend = cut()
				own := w.awaitEvent(75*second, 2)
				if n := w.count(own, everywhere).Reported(); n != 1 || w.event(own).Example.Dest != listed.addr() {
					w.Fatalf("its event reports %d paths\n%s", n, w)
				}
				mend()
				w.awaitStatus(30*second, own, event.Undone)
				w.run(30 * second)
				w.wantEvents(2)
				w.awaitStatus(0, first, event.Open)
			})
		})
	}
}

// A connection that is reset loses the answer that was on its way.
func TestAListedPathIsTracedSoonAfterItsOrderWasLost(t *testing.T) {
	play(t, setup{vps: 1}, func(w *world) {
		dests := spread(10)
		w.list(10*second, dests...)
		w.run(20 * second)
		for range 2 * second / tick {
			w.step()
			w.agents["ams"].answer = nil
		}
		w.run(20 * second)
		for _, d := range dests {
			if _, longest := w.listedTraces(path{"ams", d}, 10*second); longest > 14*second {
				w.Errorf("destination %d waited %s", d, longest)
			}
		}
	})
}

func TestAStaleImportThatOutlivesAListedPathsFirstTraceIsNoEvent(t *testing.T) {
	stale := path{"bos", 40}
	truth := func(p path) string {
		if p == stale {
			return strings.Replace(fork(p), "x1", "x2", 1)
		}
		return fork(p)
	}
	play(t, setup{layout: truth, imported: fork}, func(w *world) {
		w.quotas[w.hop("x2")] = &quota{}
		w.list(10*second, stale.dest)
		w.run(5 * second)
		delete(w.quotas, w.hop("x2"))
		w.run(40 * second)
		if _, vp, d := w.locate(stale); !vp.Routes.Has(d, 5, w.hop("x2")) || len(w.catalog.Events().All()) > 0 {
			w.Errorf("it is not just corrected\n%s", w)
		}
	})
}

func TestAListedPathsTracesAskTheFirstHopsButSpareARationedOne(t *testing.T) {
	play(t, setup{}, func(w *world) {
		w.quotas[w.hop("w1")] = &quota{perSecond: 2}
		w.list(10*second, 40)
		w.run(warmUp + 30*second)
		var spared probe.TTLSet
		for _, o := range w.started {
			if o.Purpose == probe.Watch && o.Kind == probe.Trace {
				if spared |= o.Spare; !o.Afresh.Has(1) {
					w.Fatalf("a trace may carry the first hops")
				}
			}
		}
		if bits.OnesCount64(uint64(spared)) != 1 {
			w.Errorf("the traces spared the hops in %b", spared)
		}
	})
}

func TestAListedPathsBreakDuringARerouteOutlivesAnElectionOrAnUndo(t *testing.T) {
	for _, then := range []string{"election", "undo"} {
		t.Run(then, func(t *testing.T) {
			play(t, setup{dests: 600}, func(w *world) {
				listed := path{"bos", 40}
				w.list(10*second, listed.dest)
				_, undo := w.westEvent()
				w.run(20 * second)
				mend := w.reroute(func(p path) bool { return p == listed }, "x1", "drop")
				if w.run(30 * second); then == "undo" {
					undo()
				} else {
					w.elect()
				}
				own := w.awaitEvent(2*time.Minute, 2)
				w.awaitReach(10*second, own, func(p path) bool { return p == listed })
				w.run(3 * time.Minute)
				w.awaitStatus(0, own, event.Open)
				mend()
				w.awaitStatus(30*second, own, event.Undone)
				w.wantEvents(2)
			})
		})
	}
}

func TestAListedPathsMoveOutlivesAnElectionOrAGapInProbing(t *testing.T) {
	for _, after := range []time.Duration{0, 2 * second, 5 * second} {
		for _, away := range []time.Duration{0, 5 * second, 12 * second, 40 * second} {
			t.Run(fmt.Sprint(after, "-", away), func(t *testing.T) {
				play(t, setup{dests: 600}, func(w *world) {
					listed := path{"bos", 40}
					w.list(10*second, listed.dest)
					w.run(warmUp + 10*second)
					moved := w.now
					w.reroute(func(p path) bool { return p == listed }, "w1 w2", "w1 n2")
					w.await(15*second, "its change", func() bool { return w.changesSince(moved) > 0 })
					w.run(after)
					w.outage(away)
					w.awaitReach(10*second, w.awaitEvent(time.Minute, 1), func(p path) bool { return p == listed })
					w.run(2 * time.Minute)
					w.wantEvents(1)
				})
			})
		}
	}
}

func TestBurstsOnAListedPathMayOverlap(t *testing.T) {
	play(t, setup{vps: 1, budget: 15}, func(w *world) {
		dests := []int{40, 1040}
		listed := func(p path) bool { return slices.Contains(dests, p.dest) }
		w.list(10*second, dests...)
		w.run(warmUp + 20*second)
		moved := w.now
		w.reroute(listed, "x1", "m1")
		w.await(30*second, "a change", func() bool { return w.changesSince(moved) > 0 })
		w.run(3 * second)
		w.reroute(listed, "m1", "m1|m2")
		w.run(2 * time.Minute)
		if len(w.openEvents()) > len(dests) {
			w.Errorf("the balancer makes events\n%s", w)
		}
	})
}
