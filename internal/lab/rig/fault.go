package rig

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"changewatch.dev/changewatch/internal/lab/scenario"
)

// Inflict begins a fault on the targets, and returns what ends it. Duplicate and BulkImport are not among its kinds:
// those are only another process, and another client. CutLink parts the last target from the others.
func (r *Rig) Inflict(f scenario.Fault, targets []*Process) (end func() error, err error) {
	each := func(do func(*Process) error) func() error {
		return func() error {
			var errs []error
			for _, p := range targets {
				errs = append(errs, do(p))
			}
			return errors.Join(errs...)
		}
	}
	switch f.Kind {
	case scenario.Kill:
		Kill(targets...)
		return each((*Process).Start), nil
	case scenario.Wipe:
		Kill(targets...)
		return each((*Process).Start), each((*Process).wipe)()
	case scenario.Rollback:
		Kill(targets...)
		return each((*Process).Start), each((*Process).rollBack)()
	case scenario.Pause:
		return each(sending(syscall.SIGCONT)), each(sending(syscall.SIGSTOP))()
	case scenario.FullDisk:
		return each((*Process).freeDisk), each((*Process).fillDisk)()
	case scenario.ClockJump:
		return each(settingClock(0)), each(settingClock(f.By))()
	case scenario.Partition, scenario.OneWay, scenario.CutLink, scenario.SlowLink:
		if r.net == nil {
			return nil, fmt.Errorf("%s needs a rig with proxies", f.Kind)
		}
		c := &cut{side: targets, oneWay: f.Kind == scenario.OneWay, slow: f.Kind == scenario.SlowLink}
		if last := len(targets) - 1; f.Kind == scenario.CutLink {
			c.side, c.only = targets[:last], targets[last]
		}
		return r.net.cut(c), nil
	}
	return nil, fmt.Errorf("the rig cannot inflict %q", f.Kind)
}

func sending(sig syscall.Signal) func(*Process) error {
	return func(p *Process) error {
		p.signal(sig)
		return nil
	}
}

func settingClock(offset time.Duration) func(*Process) error {
	return func(p *Process) error { return os.WriteFile(p.clockFile(), []byte(offset.String()), 0o644) }
}

func (p *Process) wipe() error { return os.RemoveAll(p.data) }

// Snapshot copies the disk of each process as it is at one instant, for a later rollback.
func Snapshot(processes []*Process) error {
	var g errgroup.Group
	seen := map[*Process]bool{}
	for _, p := range processes {
		if !seen[p] {
			seen[p] = true
			g.Go(p.snapshot)
		}
	}
	return g.Wait()
}

func (p *Process) snapshot() error {
	p.signal(syscall.SIGSTOP)
	defer p.signal(syscall.SIGCONT)
	time.Sleep(20 * time.Millisecond) // for writes under way
	return os.CopyFS(p.data+".old", os.DirFS(p.data))
}

func (p *Process) rollBack() error {
	if err := p.wipe(); err != nil {
		return err
	}
	return os.CopyFS(p.data, os.DirFS(p.data+".old"))
}

// fillDisk makes writes fail. The process may stop itself because of that.
func (p *Process) fillDisk() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.current == nil {
		return nil
	}
	p.current.excused = true
	p.measure()
	return refuseWrites(p.current.os.Pid, true)
}

// freeDisk lets writes succeed again, and starts the process if it stopped.
func (p *Process) freeDisk() error {
	p.mu.Lock()
	r := p.current
	p.mu.Unlock()
	if r != nil {
		err := refuseWrites(r.os.Pid, false)
		if !errors.Is(err, syscall.ESRCH) {
			p.mu.Lock()
			defer p.mu.Unlock()
			r.excused = false
			return err
		}
		<-r.done
	}
	return p.Start()
}
