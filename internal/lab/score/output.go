package score

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"os"
)

// Output is the command-line flags that say how a run's scores are shown.
type Output struct {
	JSON     bool   `help:"Print one JSON object instead of a table."`
	Plot     string `placeholder:"FILE.svg" type:"path" help:"Draw paths found against time."`
	Paths    string `placeholder:"FILE" type:"path" help:"Write every event's paths at the end, as JSON lines."`
	Progress string `placeholder:"FILE" type:"path" help:"Write how each vantage point fared in each event, as JSON lines."`
	Explain  bool   `help:"Show on standard error how each event went, and what was missed or wrong."`
}

// Save writes the files and the explanation that were asked for. Call it after Finish, while the product is up.
func (o Output) Save(ctx context.Context, s *Scorer, stderr io.Writer, notes Notes) error {
	if o.Explain {
		s.Explain(stderr, notes)
	}
	return errors.Join(
		writeFile(o.Plot, s.WritePlot),
		writeFile(o.Progress, s.WriteProgress),
		writeFile(o.Paths, func(w io.Writer) error { return s.WritePaths(ctx, w) }),
	)
}

// Report is the scores of one run or of many.
type Report interface {
	WriteTable(io.Writer) error
	Err() error
}

// Print writes a report, and returns the reasons for which it fails, if any.
func (o Output) Print(stdout io.Writer, r Report) error {
	if !o.JSON {
		return errors.Join(r.WriteTable(stdout), r.Err())
	}
	out := json.NewEncoder(stdout)
	out.SetIndent("", "  ")
	out.SetEscapeHTML(false)
	return errors.Join(out.Encode(r), r.Err())
}

func writeFile(name string, write func(io.Writer) error) error {
	if name == "" {
		return nil
	}
	file, err := os.Create(name)
	if err != nil {
		return err
	}
	return errors.Join(write(file), file.Close())
}
