package route

import (
	"math"
	"time"
)

// Time is a moment on the cluster clock, in milliseconds since 1970. Zero means never.
type Time int64

// TimeOf converts t, rounding down.
func TimeOf(t time.Time) Time { return Time(t.UnixMilli()) }

// Std returns t in UTC.
func (t Time) Std() time.Time { return time.UnixMilli(int64(t)).UTC() }

// Add returns t+d, with d cut to whole milliseconds.
func (t Time) Add(d time.Duration) Time { return t + Time(d.Milliseconds()) }

// Sub returns t-u. A difference of over 292 years is cut to that, as package time does.
func (t Time) Sub(u Time) time.Duration {
	const most = Time(math.MaxInt64 / time.Millisecond)
	return time.Duration(min(max(t-u, -most), most)) * time.Millisecond
}
