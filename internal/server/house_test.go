package server

import (
	"math"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/codec"
)

func TestEventsArePrunedByDaysWithData(t *testing.T) {
	day := func(n int) route.Time { return route.Time(0).Add(time.Duration(20_000+n) * 24 * time.Hour) }
	for story, c := range map[string]struct {
		days           []int
		retain, newest int
		want           route.Time
	}{
		"switched off for 35 days":      {[]int{0, 35}, 30, 35, 0},
		"keep everything":               {[]int{0, 1, 2}, 999_999, 2, 0},
		"the largest number":            {[]int{0, 1, 2}, math.MaxInt, 2, 0},
		"two shards, with days in both": {[]int{0, 3, 9, 1, 3, 9}, 2, 9, day(1)},
		"no event of late":              {[]int{0, 1, 2, 3, 4}, 2, 1, 0},
	} {
		var days []route.Time
		for _, n := range c.days {
			days = append(days, day(n))
		}
		if got := pruneBefore(days, c.retain, day(c.newest).Add(time.Hour)); got != c.want {
			t.Errorf("%s: pruned before %d, want %d", story, got, c.want)
		}
	}
}

func TestUnequalServersGetTheLowestBudgetAndTheLongestRetention(t *testing.T) {
	c := catalog.New()
	for _, step := range []struct {
		story, server string
		wish          wish
		budget, days  int
	}{
		{"the others are yet to speak", "a", wish{500, 7}, 500, 30},
		{"one wants more history", "b", wish{50, 90}, 50, 90},
		{"one has no opinion", "c", wish{}, 50, 90},
		{"one is no member", "d", wish{1, 365}, 50, 90},
		{"all agree", "b", wish{500, 7}, 500, 7},
		{"one drops its flags", "a", wish{}, 500, 7},
		{"all have dropped them", "b", wish{}, 300, 7},
	} {
		key := wishPrefix + step.server
		data, err := codec.Marshal(step.wish)
		if err != nil {
			t.Fatal(err)
		}
		c.Do(&catalog.Entry{Swap: &catalog.Swap{Key: key, Old: c.Setting(key), New: data}})
		servers := []string{"a", "b", "c"}
		if e := grantWishes(c, servers); e != nil {
			c.Do(e)
		}
		if budget := c.Rules().Policy("vp", 0).Budget; budget != step.budget || retainDays(c) != step.days || grantWishes(c, servers) != nil {
			t.Errorf("%s: a budget of %d and %d days, want %d and %d, and nothing left to do", step.story, budget, retainDays(c), step.budget, step.days)
		}
	}
}
