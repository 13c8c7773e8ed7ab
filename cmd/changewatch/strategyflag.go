package main

import (
	"changewatch.dev/changewatch/internal/lab/rival"
	"changewatch.dev/changewatch/internal/server/lead"
)

// strategyFlag names the product's own planner, or one of the lab's rivals.
type strategyFlag struct{ lead.Strategy }

func (f *strategyFlag) UnmarshalText(name []byte) (err error) {
	f.Strategy, err = rival.Named(string(name))
	return err
}
