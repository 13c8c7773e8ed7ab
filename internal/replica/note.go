package replica

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"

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

// keepNote stores the core's note, unless that is the one last stored. It returns the one that now is.
func (n *Node) keepNote(last *core.Note) *core.Note {
	note := n.note.Load()
	if note == last || n.cfg.NoteFile == "" {
		return last
	}
	if err := writeNote(n.cfg.NoteFile, *note); err != nil {
		n.cfg.Log.Warn("cannot keep a note of the members beside the data directory: list them all in this server's peers", "error", err)
	}
	return note
}

// renewNote needs the core held.
func (n *Node) renewNote(c *core.Node) {
	if note, sure := c.Note(); sure {
		if last := n.note.Load(); last == nil || *last != note {
			n.note.Store(new(note))
		}
	}
}
