package main

import (
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	ipHeader   = 20
	icmpHeader = 8
)

// A tap sits between one prober process and the simulator, and records each IPv4 packet.
type tap struct {
	rec       *record
	vp        string
	process   int
	near, far *net.UDPConn
	prober    atomic.Pointer[net.UDPAddr]
}

// openTap returns the address that the prober should take for the simulator's.
func openTap(rec *record, vp string, process int, simulator string) string {
	t := &tap{rec: rec, vp: vp, process: process}
	t.near = must(net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	t.far = must(net.DialUDP("udp", nil, must(net.ResolveUDPAddr("udp", simulator))))
	// The kernel's timestamps keep the count right when this process is slow to read.
	var optErr error
	err := must(t.near.SyscallConn()).Control(func(fd uintptr) {
		optErr = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_TIMESTAMP, 1)
	})
	need(errors.Join(err, optErr, t.near.SetReadBuffer(2<<20)))
	go t.probes()
	go t.replies()
	return t.near.LocalAddr().String()
}

func (t *tap) probes() {
	buf, control := make([]byte, 2048), make([]byte, 128)
	for {
		n, controlSize, _, from, err := t.near.ReadMsgUDP(buf, control)
		if err != nil {
			return
		}
		t.prober.Store(from)
		timeval := must(syscall.ParseSocketControlMessage(control[:controlSize]))[0].Data
		at := moment(binary.NativeEndian.Uint64(timeval))*time.Second + moment(binary.NativeEndian.Uint32(timeval[8:]))*time.Microsecond
		add(t.rec, &t.rec.Probes, packet{At: at, Path: path{t.vp, ipAt(buf, 16)}, Process: t.process})
		_, _ = t.far.Write(buf[:n])
	}
}

func (t *tap) replies() {
	buf := make([]byte, 2048)
	for {
		n, err := t.far.Read(buf)
		if err != nil {
			return
		}
		hop := ipAt(buf, 12)
		dest := hop
		if isEchoReply := buf[ipHeader] == 0; !isEchoReply {
			dest = ipAt(buf, ipHeader+icmpHeader+16)
		}
		add(t.rec, &t.rec.Replies, packet{At: now(), Path: path{t.vp, dest}, Process: t.process, Hop: hop})
		_, _ = t.near.WriteToUDP(buf[:n], t.prober.Load())
	}
}

func ipAt(b []byte, offset int) string { return netip.AddrFrom4([4]byte(b[offset:])).String() }
