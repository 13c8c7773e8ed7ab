package stage

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"os"
	"strconv"

	"changewatch.dev/changewatch/internal/lab/rig"
	"changewatch.dev/changewatch/internal/lab/sim"
)

// simulator is the process that answers probes, and the addresses that it printed.
type simulator struct {
	process         *rig.Process
	Tunnel, Control string
}

func (s *Stage) startSimulator() (err error) {
	seed := strconv.FormatUint(s.cfg.Scenario.Seed, 10)
	s.sim.process, err = s.start(rig.Spec{Name: "sim", Args: []string{"sim", "--wait", "--seed", seed, "--part", s.cfg.Part.String(), "--", s.cfg.File}})
	return err
}

// listening returns nil once the simulator has built its network and said where it listens.
func (s *simulator) listening(context.Context) error {
	printed, err := os.ReadFile(s.process.LogFile())
	for line := range bytes.Lines(printed) {
		if json.Unmarshal(line, s) == nil && s.Control != "" {
			return nil
		}
	}
	return errors.Join(err, errors.New("it is not listening yet"))
}

// Simulator returns the client of the simulator, once the stage has started.
func (s *Stage) Simulator() sim.Client { return sim.Client{Addr: s.sim.Control} }
