package netns

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"
)

// capture logs a line for every packet that the vantage point's addresses send, other than scamper's and neighbour discovery.
func (vp VP) capture(ctx context.Context) error {
	v4 := fmt.Sprintf("src host %s and ip and ip[1] != %d", vp.V4, scamperClass)
	// Over IPv6 scamper sets the class only for TCP. Its other probes are 20 bytes long, and ours 10 or 12.
	v6 := fmt.Sprintf("src host %s and ip6[0:2] & 0xff0 != %d and (tcp or ip6[4:2] != 20) and not (icmp6 and ip6[40] > 129)", vp.V6, scamperClass<<4)
	filter := "(" + v4 + ") or (" + v6 + ")"
	return vp.Start(ctx, "capture", "tcpdump", "-Z", "root", "-i", "to-edge", "-l", "-n", "-q", "-tt", "-s", "128", filter)
}

func (l *lab) checkBudgets() error {
	for _, vp := range l.VPs {
		text, err := os.ReadFile(vp.Log("capture"))
		if err != nil {
			return err
		}
		packets, most := busiestSecond(string(text))
		l.say("Capture at %s: %d packets, at most %d in any second; the budget is %d", vp.Name, packets, most, budget)
		switch {
		case most > budget:
			return fmt.Errorf("%s exceeded its budget", vp.Name)
		case most < budget/2:
			return fmt.Errorf("%s shows too few packets to prove anything", vp.Log("capture"))
		}
	}
	return nil
}

// busiestSecond reads tcpdump's lines, each of which begins with a time.
func busiestSecond(capture string) (packets, most int) {
	var times []time.Duration
	for line := range strings.Lines(capture) {
		stamp, _, whole := strings.Cut(line, " IP")
		if micros, err := strconv.ParseInt(strings.Replace(stamp, ".", "", 1), 10, 64); whole && err == nil {
			times = append(times, time.Duration(micros)*time.Microsecond)
		}
	}
	slices.Sort(times)
	first := 0
	for i, t := range times {
		for t-times[first] > time.Second {
			first++
		}
		most = max(most, i-first+1)
	}
	return len(times), most
}
