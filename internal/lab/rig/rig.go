// Package rig runs a cluster as child processes on one machine, and does to them what happens to real machines.
// It needs no root. On Linux the children die with their parent, however it ends.
package rig

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"changewatch.dev/changewatch/internal/loopback"
)

// Rig owns a set of processes, their ports and their directories.
type Rig struct {
	binary string
	dir    string
	net    *switchboard

	mu        sync.Mutex
	processes []*Process
	claims    []io.Closer
	failures  []error
	closed    bool
}

// New makes a rig that runs binary and keeps its files under dir.
// Partitions need proxied, which sends every connection to a server through this process.
func New(binary, dir string, proxied bool) (*Rig, error) {
	r := &Rig{binary: binary, dir: dir}
	if proxied {
		r.net = newSwitchboard()
	}
	return r, os.MkdirAll(filepath.Join(dir, "logs"), 0o755)
}

// Spec describes a process.
type Spec struct {
	// Name is unique, and names its log and its data directory.
	Name string
	// Binary, if set, is run in place of the rig's. It may be changed while the process is stopped.
	Binary string
	Args   []string
	Env    []string
	// Machine adds --data, and the flags through which faults work.
	Machine bool
	// Nice, if set, is its niceness.
	Nice int
	// Address is where it listens, if it is a server.
	Address string
	// Tap, if set, is given a pipe that the process has as /dev/fd/3, each time that it starts. It must read to the end.
	Tap func(*os.File)
	// Stopped, if set, is called when someone other than the rig has stopped or killed it, which is then no failure. A crash still is.
	Stopped func(*Process)
}

// Add registers a process without starting it.
func (r *Rig) Add(spec Spec) (*Process, error) {
	p := &Process{Spec: spec, rig: r, data: filepath.Join(r.dir, "data", spec.Name)}
	p.Args = slices.Clone(spec.Args)
	if spec.Machine {
		p.Args = append(p.Args, "--data", p.data, "--clock-offset-file", p.clockFile())
	}
	if spec.Machine && r.net != nil {
		via, err := r.net.attach(p)
		if err != nil {
			return nil, err
		}
		p.Args = append(p.Args, "--via", via)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.processes = append(r.processes, p)
	return p, nil
}

// Admit lets proxied processes reach servers that are not the rig's own. No other address can be reached.
func (r *Rig) Admit(addresses []string) {
	if r.net != nil {
		r.net.update(func() {
			for _, a := range addresses {
				r.net.servers[a] = &Process{}
			}
		})
	}
}

// FreeAddress returns a loopback address for a TCP listener, which stays free while that process is down.
func (r *Rig) FreeAddress() (string, error) {
	address, claim, err := loopback.Claim()
	if err != nil {
		return "", err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.claims = append(r.claims, claim)
	return address, nil
}

// Err reports the processes that ended though no fault gave them cause.
func (r *Rig) Err() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	return errors.Join(r.failures...)
}

func (r *Rig) fail(err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.failures = append(r.failures, err)
}

// Close kills every process and waits for it. The files stay.
func (r *Rig) Close() {
	r.mu.Lock()
	r.closed = true
	processes, claims := r.processes, r.claims
	r.mu.Unlock()
	Kill(processes...)
	if r.net != nil {
		r.net.close()
	}
	for _, c := range claims {
		c.Close()
	}
}

func (r *Rig) isClosed() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.closed
}
