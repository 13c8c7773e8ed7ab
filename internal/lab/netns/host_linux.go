package netns

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// Host is a network namespace with no name and no way out. A thread of this process holds it open,
// so that it and all it runs vanish with the process, however that ends.
type Host struct {
	name, dir string
	// path is where other programs can open the namespace.
	path    string
	work    chan func()
	daemons sync.WaitGroup
	// started holds the last daemon of each name.
	started map[string]*os.Process
}

// NewHost makes a namespace whose daemons log to dir.
func NewHost(name, dir string) (*Host, error) {
	h := &Host{name: name, dir: dir, work: make(chan func()), started: map[string]*os.Process{}}
	go func() {
		runtime.LockOSThread() // never unlocked, so the thread ends with the goroutine
		for f := range h.work {
			f()
		}
	}()
	err := h.Do(func() error {
		h.path = fmt.Sprintf("/proc/%d/task/%d/ns/net", os.Getpid(), unix.Gettid())
		return unix.Unshare(unix.CLONE_NEWNET)
	})
	if err != nil {
		close(h.work)
		return nil, fmt.Errorf("cannot make a network namespace, which needs root: %w", err)
	}
	return h, nil
}

// Do calls f inside the namespace. Sockets that it opens and programs that it starts stay there.
func (h *Host) Do(f func() error) error {
	done := make(chan error)
	h.work <- func() { done <- f() }
	return <-done
}

// Dial connects from inside the namespace. The address must be numeric.
func (h *Host) Dial(ctx context.Context, network, address string) (conn net.Conn, err error) {
	err = h.Do(func() error {
		conn, err = (&net.Dialer{}).DialContext(ctx, network, address)
		return err
	})
	return conn, err
}

func (h *Host) command(ctx context.Context, args []string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, args[0], args[1:]...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	return cmd
}

// Run runs a program to its end, and returns its standard output.
func (h *Host) Run(ctx context.Context, input string, args ...string) ([]byte, error) {
	var out, complaints bytes.Buffer
	cmd := h.command(ctx, args)
	cmd.Stdin, cmd.Stdout, cmd.Stderr = strings.NewReader(input), &out, &complaints
	err := h.Do(cmd.Start)
	if err == nil {
		err = cmd.Wait()
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %s: %w: %s", h.name, args[0], err, bytes.TrimSpace(complaints.Bytes()))
	}
	return out.Bytes(), nil
}

// Start runs a program until ctx ends, with its output in the file that Log names.
func (h *Host) Start(ctx context.Context, name string, args ...string) error {
	log, err := os.Create(h.Log(name))
	if err != nil {
		return err
	}
	cmd := h.command(ctx, args)
	cmd.Stdout, cmd.Stderr = log, log
	if err = h.Do(cmd.Start); err == nil {
		h.started[name] = cmd.Process
		h.daemons.Go(func() { _ = cmd.Wait() })
	}
	return errors.Join(err, log.Close())
}

// Log returns the file with a daemon's output.
func (h *Host) Log(name string) string { return h.file(name + ".log") }

func (h *Host) file(name string) string { return filepath.Join(h.dir, h.name+"-"+name) }

// IP runs commands of ip(8), one a line.
func (h *Host) IP(ctx context.Context, commands ...string) error {
	_, err := h.Run(ctx, strings.Join(commands, "\n")+"\n", "ip", "-batch", "-")
	return err
}

// Sysctl sets values under net, each given like "ipv4/ip_forward=1".
func (h *Host) Sysctl(settings ...string) error {
	return h.Do(func() (err error) {
		for _, s := range settings {
			key, value, _ := strings.Cut(s, "=")
			err = errors.Join(err, os.WriteFile("/proc/sys/net/"+key, []byte(value), 0))
		}
		return err
	})
}

// Close waits for the daemons, whose context must have ended, and lets the namespace go.
func (h *Host) Close() {
	h.daemons.Wait()
	close(h.work)
}
