package link

import (
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"slices"
	"sync"

	"changewatch.dev/changewatch/internal/store/durable"
)

// Members are a cluster's servers, as one last named them to a prober. They may have replaced those that it was given.
// The zero value keeps them only in memory. It is safe for concurrent use.
type Members struct {
	file string
	log  *slog.Logger

	mu   sync.Mutex
	note membersNote
	// unsaved means that the last write failed.
	unsaved bool
}

type membersNote struct {
	Given   []string `json:"given"`
	Members []string `json:"members"`
}

// OpenMembers keeps them in a file. A prober that is given other servers than before starts without, since those may be another cluster.
func OpenMembers(file string, given []string, log *slog.Logger) *Members {
	m := &Members{file: file, log: log}
	data, err := os.ReadFile(file)
	if err == nil {
		err = json.Unmarshal(data, &m.note)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		log.Warn("the note of the cluster's members cannot be read", "file", file, "error", err)
	}
	if given = slices.Sorted(slices.Values(given)); err != nil || !slices.Equal(m.note.Given, given) {
		m.note = membersNote{Given: given}
	}
	return m
}

// After returns some servers, and then the members that are not among them. m may be nil.
func (m *Members) After(servers []string) []string {
	if m == nil {
		return servers
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, member := range m.note.Members {
		if !slices.Contains(servers, member) {
			servers = append(slices.Clip(servers), member)
		}
	}
	return servers
}

func (m *Members) set(members []string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if slices.Equal(m.note.Members, members) && !m.unsaved {
		return
	}
	if m.note.Members = members; m.file == "" {
		return
	}
	data, err := json.Marshal(m.note)
	if err == nil {
		err = durable.WriteFile(m.file, data)
	}
	if err != nil && !m.unsaved {
		m.log.Warn("cannot keep a note of the cluster's members: list them all in --servers", "error", err)
	}
	m.unsaved = err != nil
}
