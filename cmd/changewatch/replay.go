package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"changewatch.dev/changewatch/internal/lab/network"
	"changewatch.dev/changewatch/internal/lab/replay"
	"changewatch.dev/changewatch/internal/lab/scenario"
)

func init() {
	command("replay", "Lab", "Play recorded results to the model, and judge it beside the planner.", &replayCmd{})
}

const recordingExt = ".rec"

type replayCmd struct {
	Files    []string       `arg:"" optional:"" help:"Scenarios to record first, and .rec files of earlier recordings."`
	Seed     scenario.Seeds `placeholder:"N,N-M" help:"Record each scenario with these seeds in place of its own."`
	Draw     scenario.Seeds `placeholder:"N,N-M" help:"Also record the scenarios that draw makes from these seeds."`
	Keep     string         `type:"existingdir" placeholder:"DIR" help:"Save the new recordings here."`
	Every    int            `default:"20" enum:"5,10,20" help:"Judge the routes every 5, 10 or 20 seconds."`
	Jobs     int            `short:"j" default:"1" help:"How many run at once."`
	Mistakes bool           `help:"Print each route that the model had wrong, on standard error."`
	JSON     bool           `help:"Print each run's scores as JSON instead of tables of their sum."`
}

// Validate is called by kong.
func (c *replayCmd) Validate() error {
	switch {
	case len(c.Files)+len(c.Draw) == 0:
		return errors.New("name a scenario or a recording, or give --draw")
	case c.Jobs < 1:
		return errors.New("--jobs must be at least 1")
	}
	return nil
}

func (c *replayCmd) Run(ctx context.Context) error {
	sources, err := c.sources(ctx)
	if err != nil {
		return err
	}
	scores := make([]*replay.Scores, len(sources))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(c.Jobs)
	for i, source := range sources {
		group.Go(func() (err error) {
			if err = ctx.Err(); err == nil {
				scores[i], err = c.judge(ctx, source)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if c.JSON {
		return json.NewEncoder(os.Stdout).Encode(scores)
	}
	return replay.Sum(scores).Print(os.Stdout)
}

type recordingSource func() (*replay.Recording, error)

func (c *replayCmd) judge(ctx context.Context, source recordingSource) (*replay.Scores, error) {
	rec, err := source()
	if err != nil {
		return nil, err
	}
	var said bytes.Buffer
	mistakes := io.Discard
	if c.Mistakes {
		mistakes = &said
	}
	scores, err := replay.Judge(ctx, rec, time.Duration(c.Every)*time.Second, mistakes)
	if err == nil {
		fmt.Fprintf(os.Stderr, "%sreplayed %s, seed %d\n", &said, rec.Name, rec.Seed)
	}
	return scores, err
}

func (c *replayCmd) sources(ctx context.Context) (sources []recordingSource, err error) {
	fresh := evalCmd{Seed: c.Seed, Draw: c.Draw}
	for _, name := range c.Files {
		if filepath.Ext(name) == recordingExt {
			sources = append(sources, func() (*replay.Recording, error) { return replay.Load(name) })
		} else {
			fresh.Files = append(fresh.Files, name)
		}
	}
	scenarios, saved, err := fresh.read()
	if len(saved) > 0 {
		return nil, errors.New("saved scores hold no results to replay: name a scenario or a .rec file")
	}
	for _, s := range scenarios {
		sources = append(sources, func() (*replay.Recording, error) { return c.record(ctx, s) })
	}
	return sources, err
}

func (c *replayCmd) record(ctx context.Context, s scenario.Scenario) (*replay.Recording, error) {
	net, err := network.Build(s)
	if err != nil {
		return nil, err
	}
	rec, err := replay.Record(ctx, net)
	if err != nil || c.Keep == "" {
		return rec, err
	}
	return rec, rec.Save(filepath.Join(c.Keep, fmt.Sprintf("%s-%d%s", filepath.Base(s.Name), s.Seed, recordingExt)))
}
