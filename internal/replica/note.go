package replica

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"time"

	"changewatch.dev/changewatch/internal/replica/core"
	"changewatch.dev/changewatch/internal/store/durable"
)

// readNote carries on without a note that cannot be read, since the disk or the other servers will give it again.
func readNote(cfg Config) (note core.Note) {
	data, err := os.ReadFile(cfg.NoteFile)
	if errors.Is(err, fs.ErrNotExist) {
		return core.Note{}
	}
	if err == nil {
		err = json.Unmarshal(data, &note)
	}
	if err != nil || note.Members == nil || note.Members.Roster == nil {
		cfg.Log.Warn("the note of the cluster's members cannot be read", "file", cfg.NoteFile, "error", err)
		return core.Note{}
	}
	return note
}

func writeNote(file string, note core.Note) error {
	if note.Members == nil {
		if err := os.Remove(file); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	}
	data, err := json.Marshal(note)
	if err != nil {
		return err
	}
	return durable.WriteFile(file, data)
}

// noteRetry spaces the attempts to store a note, since each holds up the log.
const noteRetry = 2 * time.Second

// noteAttempt is the last attempt to store a note.
type noteAttempt struct {
	note *core.Note
	// failed is zero if it was stored.
	failed time.Time
}

// keepNote stores the core's note, unless it has been.
func (n *Node) keepNote(last noteAttempt) noteAttempt {
	note := n.note.Load()
	if n.cfg.NoteFile == "" || note == last.note && (last.failed.IsZero() || time.Since(last.failed) < noteRetry) {
		return last
	}
	err := writeNote(n.cfg.NoteFile, *note)
	if err == nil {
		return noteAttempt{note: note}
	}
	if note != last.note {
		n.cfg.Log.Warn("cannot keep a note of the members beside the data directory: list them all in this server's peers", "error", err)
	}
	return noteAttempt{note, time.Now()}
}

// renewNote needs the core held.
func (n *Node) renewNote(c *core.Node) {
	if note, sure := c.Note(); sure {
		if last := n.note.Load(); last == nil || *last != note {
			n.note.Store(new(note))
		}
	}
}
