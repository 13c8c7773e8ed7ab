package rig

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

// Process is one program with its data, through all its restarts. It is safe for concurrent use.
type Process struct {
	Spec
	rig  *Rig
	data string

	mu      sync.Mutex
	current *run
	cpu     time.Duration
	peak    int64
}

// run is one start of a process.
type run struct {
	os   *os.Process
	done chan struct{}
	// excused is set, under the Process's lock, once the run has been given cause to end.
	excused bool
}

// LogFile holds what the process printed.
func (p *Process) LogFile() string { return filepath.Join(p.rig.dir, "logs", p.Name+".log") }

func (p *Process) clockFile() string { return filepath.Join(p.rig.dir, p.Name+".clock") }

// Start starts the process unless it is running.
func (p *Process) Start() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.current != nil || p.rig.isClosed() {
		return nil
	}
	log, err := os.OpenFile(p.LogFile(), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	cmd := exec.Command(cmp.Or(p.Binary, p.rig.binary), p.Args...)
	// The user's own settings would point the process at a real cluster's data, or a real network.
	env := slices.DeleteFunc(os.Environ(), func(v string) bool { return strings.HasPrefix(v, "CHANGEWATCH_") })
	cmd.Env, cmd.SysProcAttr = append(env, p.Env...), childAttributes()
	// Hiding the file behind a pipe lets a process whose disk is full still say so.
	cmd.Stdout = struct{ io.Writer }{log}
	cmd.Stderr = cmd.Stdout
	var tapped sync.WaitGroup
	if p.Tap != nil {
		out, in, err := os.Pipe()
		if err != nil {
			log.Close()
			return err
		}
		defer in.Close()
		cmd.ExtraFiles = []*os.File{in}
		tapped.Go(func() {
			defer out.Close()
			p.Tap(out)
		})
	}
	if err := cmd.Start(); err != nil {
		log.Close()
		return fmt.Errorf("starting %s: %w", p.Name, err)
	}
	if p.Nice > 0 {
		_ = syscall.Setpriority(syscall.PRIO_PGRP, cmd.Process.Pid, p.Nice) // it may be nicer already, or have ended
	}
	r := &run{os: cmd.Process, done: make(chan struct{})}
	p.current = r
	go func() {
		err := cmd.Wait()
		log.Close()
		tapped.Wait()
		p.ended(r, cmd.ProcessState, err)
	}()
	return nil
}

func (p *Process) ended(r *run, state *os.ProcessState, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.current = nil
	p.cpu += state.UserTime() + state.SystemTime()
	switch {
	case r.excused:
	case p.Stopped != nil && state.ExitCode() <= 0: // which is -1 after a signal
		go p.Stopped(p)
	default:
		p.rig.fail(fmt.Errorf("%s ended by itself (%w): %s", p.Name, orState(err, state), lastWords(p.LogFile())))
	}
	close(r.done)
}

func orState(err error, state *os.ProcessState) error {
	if err != nil {
		return err
	}
	return &exec.ExitError{ProcessState: state}
}

// lastWords returns the start of a log's latest panic, or else its end.
func lastWords(path string) []byte {
	const most = 1500
	text, _ := os.ReadFile(path)
	from := max(bytes.LastIndex(text, []byte("panic: ")), bytes.LastIndex(text, []byte("fatal error: ")))
	if from < 0 {
		from = max(0, len(text)-most)
	}
	return bytes.TrimSpace(text[from:min(len(text), from+most)])
}

// signal sends sig if the process is running, and returns that run.
func (p *Process) signal(sig syscall.Signal) *run {
	p.mu.Lock()
	defer p.mu.Unlock()
	r := p.current
	if r == nil {
		return nil
	}
	if sig == syscall.SIGKILL || sig == syscall.SIGTERM {
		r.excused = true
		p.measure()
	}
	_ = r.os.Signal(sig) // it fails only if the process has just ended
	return r
}

// PID returns the process's id, or zero while it is down.
func (p *Process) PID() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.current == nil {
		return 0
	}
	return p.current.os.Pid
}

// Stop asks the process to end, and waits until it has.
func (p *Process) Stop() {
	if r := p.signal(syscall.SIGTERM); r != nil {
		<-r.done
	}
}

// Kill kills the processes together, and waits until they are gone.
func Kill(processes ...*Process) {
	var runs []*run
	for _, p := range processes {
		if r := p.signal(syscall.SIGKILL); r != nil {
			runs = append(runs, r)
		}
	}
	for _, r := range runs {
		<-r.done
	}
}

// Usage is what a process has taken so far, over all its runs.
type Usage struct {
	CPU     time.Duration
	PeakRSS int64
	Disk    int64
}

// Usage measures the process. Memory is measured on Linux only.
func (p *Process) Usage() Usage {
	p.mu.Lock()
	running := p.measure()
	u := Usage{CPU: p.cpu + running, PeakRSS: p.peak}
	p.mu.Unlock()
	// Files come and go meanwhile, and those that cannot be read count for nothing.
	_ = filepath.Walk(p.data, func(_ string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() {
			u.Disk += info.Size()
		}
		return nil
	})
	return u
}

// measure notes the current run's peak memory, and returns its CPU time.
func (p *Process) measure() time.Duration {
	if p.current == nil {
		return 0
	}
	cpu, peak := usageOf(p.current.os.Pid)
	p.peak = max(p.peak, peak)
	return cpu
}
