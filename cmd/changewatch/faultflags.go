package main

import (
	"context"
	"net"
	"os"
	"strings"
	"time"

	"golang.org/x/net/proxy"
)

// faultFlags let the lab cut a process off and set its clock, without root.
type faultFlags struct {
	Via             string `hidden:"" placeholder:"HOST:PORT" help:"Connect to servers through this SOCKS5 proxy."`
	ClockOffsetFile string `hidden:"" placeholder:"FILE" help:"Add the duration in this file to the wall clock."`
}

func (f faultFlags) dial(ctx context.Context, network, address string) (net.Conn, error) {
	if f.Via == "" {
		return (&net.Dialer{}).DialContext(ctx, network, address)
	}
	socks, err := proxy.SOCKS5("tcp", f.Via, nil, nil)
	if err != nil {
		return nil, err
	}
	return socks.(proxy.ContextDialer).DialContext(ctx, network, address)
}

func (f faultFlags) wallClock() time.Time {
	if f.ClockOffsetFile == "" {
		return time.Now()
	}
	// The file is missing or empty while the clock is right.
	text, _ := os.ReadFile(f.ClockOffsetFile)
	offset, _ := time.ParseDuration(strings.TrimSpace(string(text)))
	return time.Now().Add(offset).Round(0)
}
