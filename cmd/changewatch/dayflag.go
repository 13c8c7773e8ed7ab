package main

import (
	"errors"
	"time"

	"github.com/alecthomas/kong"
)

// dayFlag is a date, which limits a flag's effect to that day.
type dayFlag string

// Decode implements kong.MapperValue.
func (d *dayFlag) Decode(ctx *kong.DecodeContext) error {
	text, _ := ctx.Scan.Pop().Value.(string)
	if _, err := time.Parse(time.DateOnly, text); err != nil {
		return errors.New("give today's date as YYYY-MM-DD, or leave the flag out if the cluster exists")
	}
	*d = dayFlag(text)
	return nil
}

// has reports whether a moment is on that day, here or in UTC.
func (d dayFlag) has(t time.Time) bool {
	return string(d) == t.Local().Format(time.DateOnly) || string(d) == t.UTC().Format(time.DateOnly)
}
