package site

import (
	"math/rand/v2"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/plan/pace"
	"changewatch.dev/changewatch/internal/plan/spend"
	"changewatch.dev/changewatch/internal/route"
)

// However many vantage points want one router, it is kept busy, and their refusals follow what it answers.
func TestLanesThatShareARouterKeepItBusyAndAreSeldomRefused(t *testing.T) {
	const seconds, call = 60, 100 * time.Millisecond
	for _, temper := range []temper{pressingSamples, otherSamples, routineWork} {
		for _, lanes := range []int{1, 3, 25} {
			for _, rate := range []float64{3, 23, 300} {
				rng, patient := rand.New(rand.NewPCG(1, 2)), make([]patience, lanes)
				var pacer pace.Pacer
				sent, refused := 0, 0
				for at := call; at <= seconds*time.Second; at += call {
					now := route.Time(0).Add(at)
					for _, i := range rng.Perm(lanes) {
						for inARow := 0; inARow < spend.Refusals && patient[i].allows(now, temper); inARow++ {
							free := pacer.Free(now, 1, pace.Idle)
							if patient[i].note(now, temper, free); !free {
								refused++
								continue
							}
							pacer.Book(now, 1, 1, rate)
							sent, inARow = sent+1, -1
						}
					}
				}
				polls := lanes * (temper.most + int(seconds*time.Second/temper.longest))
				if float64(sent) < 0.85*rate*seconds || refused > (temper.each+4)*sent+polls || rate > 100 && refused > temper.each*sent+polls {
					t.Errorf("with %+v, %d lanes at a router that takes %v a second sent %d, and were refused %d times", temper, lanes, rate, sent, refused)
				}
			}
		}
	}
}
