//go:build knownissues

package knownissues

import (
	"errors"
	"strings"

	"changewatch.dev/changewatch/incidents"
)

// incident plays one on FRR routers, in which the judge's named check fails.
func incident(name, check string) show {
	return func(a attempt) error {
		log, _ := incidents.Play(a.T, a.program, name) // it exits 1 on any wrong answer
		_, said, wrong := strings.Cut(log, "WRONG "+check+": ")
		if !wrong {
			a.Log(log)
			return nil
		}
		said, _, _ = strings.Cut(said, "\n")
		return errors.New(said)
	}
}
