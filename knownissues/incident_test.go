//go:build knownissues

package knownissues

import (
	"errors"
	"fmt"
	"os/exec"

	"changewatch.dev/changewatch/incidents"
)

// incident plays each of some on FRR routers, until one gets a wrong answer.
func incident(names ...string) show {
	return func(a attempt) error {
		for _, name := range names {
			log, err := incidents.Play(a.T, a.program, name)
			if exit, failed := errors.AsType[*exec.ExitError](err); failed && exit.ExitCode() == 1 {
				return fmt.Errorf("%s:\n%s", name, log)
			}
			a.must(nil, err)
		}
		return nil
	}
}
