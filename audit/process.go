package main

import (
	"fmt"
	"os"
	"os/exec"
	"sync/atomic"
	"syscall"
	"time"
)

// A process is a server, prober or simulator, across its restarts.
type process struct {
	rec             *record
	name, dir, addr string
	binary          atomic.Pointer[string]
	args            func() []string

	cmd    *exec.Cmd
	ending *atomic.Bool
	ended  chan struct{}
}

func (p *process) start() {
	out := must(os.OpenFile(p.dir+".log", os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600))
	defer out.Close()
	cmd, ending, ended := exec.Command(*p.binary.Load(), p.args()...), &atomic.Bool{}, make(chan struct{})
	cmd.Stdout, cmd.Stderr, cmd.Env = out, out, []string{"GOMAXPROCS=4"}
	need(cmd.Start())
	p.cmd, p.ending, p.ended = cmd, ending, ended
	go func() {
		defer close(ended)
		if err := cmd.Wait(); !ending.Load() {
			p.rec.trouble("%s ended by itself: %v", p.name, err)
		}
	}()
}

func (p *process) signal(s syscall.Signal) { _ = p.cmd.Process.Signal(s) }

func (p *process) end(s syscall.Signal) {
	p.ending.Store(true)
	p.signal(s)
	<-p.ended
}

func (p *process) kill() { p.end(syscall.SIGKILL) }

func (p *process) wipe() { need(os.RemoveAll(p.dir)) }

// keepDisk copies the disk as a snapshot of a running machine would.
func (p *process) keepDisk() {
	p.signal(syscall.SIGSTOP)
	defer p.signal(syscall.SIGCONT)
	time.Sleep(300 * time.Millisecond)
	need(os.RemoveAll(p.dir + ".old"))
	need(os.CopyFS(p.dir+".old", os.DirFS(p.dir)))
}

func (p *process) rollBack() {
	p.wipe()
	need(os.Rename(p.dir+".old", p.dir))
}

func (r *record) trouble(format string, args ...any) {
	add(r, &r.Troubles, clock(now())+" "+fmt.Sprintf(format, args...))
}

// need stops at a failure of the rig itself, which says nothing about the product.
func need(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](v T, err error) T {
	need(err)
	return v
}
