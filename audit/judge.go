package main

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"sort"
)

// A check judges a record against one promise. Its plant forges a breach of that promise in a record.
type check struct {
	name  string
	judge func(*record, *verdict)
	plant func(*record)
}

var checks = slices.Concat(savedChecks, orderChecks, wireChecks, ledgerChecks, roundChecks, freshChecks, alertChecks, listChecks)

type verdict struct {
	cases    int
	breaches []string
}

func (v *verdict) expect(ok bool, format string, args ...any) {
	if v.cases++; !ok {
		v.breaches = append(v.breaches, fmt.Sprintf(format, args...))
	}
}

func (c check) on(r *record) (v verdict) {
	c.judge(r, &v)
	return v
}

// report fails a check that had nothing to look at, as well as one that found a breach.
func report(w io.Writer, r *record) error {
	failed := 0
	for _, c := range checks {
		v, word := c.on(r), "ok"
		if len(v.breaches) > 0 || v.cases == 0 {
			word = "FAIL"
			failed++
		}
		fmt.Fprintf(w, "%-4s %-58s %d breaches in %d cases\n", word, c.name, len(v.breaches), v.cases)
		for i := 0; i < len(v.breaches); i += len(v.breaches)/8 + 1 {
			fmt.Fprintf(w, "       %.1200s\n", v.breaches[i])
		}
	}
	if failed > 0 {
		return fmt.Errorf("%d of %d checks failed", failed, len(checks))
	}
	return nil
}

// plantAll shows that each check can fail: it must find more breaches once one is planted in a copy of the record.
func plantAll(w io.Writer, file string) error {
	var missed []string
	for _, c := range checks {
		r, err := load(file)
		if err != nil {
			return err
		}
		before := len(c.on(r).breaches)
		if c.plant(r); len(c.on(r).breaches) <= before {
			missed = append(missed, c.name)
		}
	}
	fmt.Fprintf(w, "%d of %d planted breaches were caught\n", len(checks)-len(missed), len(checks))
	if len(missed) > 0 {
		return fmt.Errorf("planted and missed: %q", missed)
	}
	return nil
}

// forge alters the last item that fits.
func forge[T any](list []T, fits func(*T) bool, alter func(*T)) {
	for i := len(list) - 1; i >= 0; i-- {
		if fits(&list[i]) {
			alter(&list[i])
			return
		}
	}
}

func anything[T any](*T) bool { return true }

// A fact is a value that somebody had been shown by a certain time.
type fact struct{ known, value moment }

// floors tells the highest value of a key that had been shown before a time.
type floors[K comparable] map[K][]fact

func (f floors[K]) note(key K, known, value moment) { f[key] = append(f[key], fact{known, value}) }

// seal must come between the last note and the first before.
func (f floors[K]) seal() {
	for _, facts := range f {
		slices.SortFunc(facts, func(a, b fact) int { return cmp.Compare(a.known, b.known) })
		for i := 1; i < len(facts); i++ {
			facts[i].value = max(facts[i].value, facts[i-1].value)
		}
	}
}

func (f floors[K]) before(key K, t moment) moment {
	facts := f[key]
	if n := sort.Search(len(facts), func(i int) bool { return facts[i].known >= t }); n > 0 {
		return facts[n-1].value
	}
	return 0
}

func groupBy[T any, K comparable](list []T, key func(T) K) map[K][]T {
	groups := map[K][]T{}
	for _, item := range list {
		groups[key(item)] = append(groups[key(item)], item)
	}
	return groups
}

// routeAt returns the last row up to a time that is a whole route, or that has exactly that time.
func routeAt(rows []row, t moment) (found row) {
	for _, r := range rows {
		if r.At == t || r.At < t && !r.Mixed {
			found = r
		}
	}
	return found
}

func (r row) hop(ttl int) string {
	if ttl < 1 || ttl > len(r.Hops) {
		return silent
	}
	return r.Hops[ttl-1]
}

func (r row) measured(ttl int) bool { return ttl >= 1 && ttl <= len(r.Measured) && r.Measured[ttl-1] }

func clash(a, b string) bool { return a != b && a != silent && b != silent }

// agrees reports whether no TTL was answered by one hop in r and by another in o.
func (r row) agrees(o row) bool {
	for i, hop := range r.Hops {
		if clash(hop, o.hop(i+1)) {
			return false
		}
	}
	return true
}
