package sim

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"changewatch.dev/changewatch/internal/lab/network"
)

const tunName = "sim0"

// tun is a device through which any program in its network namespace reaches the simulated network.
type tun struct{ *os.File }

// OpenTUN makes a device that has every vantage point's addresses and the default routes, with the first vantage
// point as the default source. It refuses to take over the routes of a namespace that has a network of its own.
func OpenTUN(ctx context.Context, vps []network.VP) (Port, error) {
	devices, err := net.Interfaces()
	if err != nil {
		return nil, err
	}
	for _, d := range devices {
		if d.Flags&(net.FlagUp|net.FlagLoopback) == net.FlagUp {
			return nil, fmt.Errorf("--tun takes over the default route, so it needs an empty network namespace, and this one has %s; "+
				"try `ip netns add lab` and `ip netns exec lab changewatch sim --tun ...`", d.Name)
		}
	}
	device, err := createTUN()
	if err != nil {
		return nil, fmt.Errorf("making a TUN device, which needs root: %w", err)
	}
	script := "link set lo up\nlink set " + tunName + " up\n"
	for _, vp := range vps {
		script += fmt.Sprintf("address add %s dev %s\naddress add %s dev %[2]s nodad\n", vp.V4, tunName, vp.V6)
	}
	script += fmt.Sprintf("route add 0.0.0.0/0 dev %s src %s\nroute add ::/0 dev %[1]s src %[3]s\n", tunName, vps[0].V4, vps[0].V6)
	ip := exec.CommandContext(ctx, "ip", "-batch", "-")
	ip.Stdin = strings.NewReader(script)
	if out, err := ip.CombinedOutput(); err != nil {
		device.Close()
		return nil, fmt.Errorf("setting up %s with ip(8): %w: %s", tunName, err, out)
	}
	return tun{device}, nil
}

func createTUN() (*os.File, error) {
	request, err := unix.NewIfreq(tunName)
	if err != nil {
		return nil, err
	}
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil, err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	if err := unix.IoctlIfreq(fd, unix.TUNSETIFF, request); err != nil {
		unix.Close(fd)
		return nil, err
	}
	return os.NewFile(uintptr(fd), tunName), nil
}

func (t tun) read(take func([]datagram)) error {
	buf := make([]byte, maxPacket)
	for {
		n, err := t.Read(buf)
		if err != nil {
			return err
		}
		take([]datagram{{packet: slices.Clone(buf[:n]), at: time.Now()}})
	}
}

func (t tun) write(datagrams []datagram) (failed int) {
	for _, d := range datagrams {
		if _, err := t.Write(d.packet); err != nil {
			failed++
		}
	}
	return failed
}

func (tun) overflowed() int64 { return 0 }
