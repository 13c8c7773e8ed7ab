package notify

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/alert/host"
	"changewatch.dev/changewatch/internal/route"
)

// mostAtOnce bounds the requests that one webhook has in hand.
const mostAtOnce = 16

// webhookCourier sends a webhook its notices. Those about one subject, an alert or a window, go in order.
// Subjects go side by side and rest apart, so a notice that fails or hangs holds back no other's.
type webhookCourier struct {
	*Dispatcher
	to      *Receiver
	sending sync.WaitGroup
	done    chan errand
	// busy and failing are by subject, and belong to step.
	busy       map[string]bool
	failing    map[string]errand
	complained time.Time
	resume     *time.Time
	// noting keeps the senders from spoiling each other's writes. A wait at a lock would stop the lab's virtual time.
	noting chan struct{}
}

// errand is an attempt at all that is waiting about one subject.
type errand struct {
	subject string
	err     error
	rest    time.Duration
	due     time.Time
}

func (d *Dispatcher) newWebhookCourier(to *Receiver) *webhookCourier {
	key := [2]string{to.Name, to.Webhook}
	resume, _ := d.resumes.LoadOrStore(key, new(time.Time))
	return &webhookCourier{Dispatcher: d, to: to, resume: resume.(*time.Time), noting: make(chan struct{}, 1), done: make(chan errand, mostAtOnce), busy: map[string]bool{}, failing: map[string]errand{}}
}

func subjectOf(n *api.Notice) string {
	return fmt.Sprint(n.GetAlert().GetId(), " ", n.GetDegradation().GetLatest().GetHop(), " ", n.GetWindow().GetName())
}

// step starts on the subjects that are due, those that have not failed first.
func (c *webhookCourier) step(ctx context.Context) error {
	c.collect()
	state, now, err := c.ReadAlerts(ctx)
	if err != nil || state.Paused(c.to.Receiver, now) {
		return err
	}
	var subjects []string
	waiting := map[string][]*api.Notice{}
	for _, n := range state.Waiting(c.to.Name) {
		subject := subjectOf(n)
		if waiting[subject] == nil {
			subjects = append(subjects, subject)
		}
		waiting[subject] = append(waiting[subject], n)
	}
	maps.DeleteFunc(c.failing, func(subject string, _ errand) bool { return waiting[subject] == nil })
	slices.SortStableFunc(subjects, func(a, b string) int { return c.failing[a].due.Compare(c.failing[b].due) })
	for _, subject := range subjects {
		last := c.failing[subject]
		if c.busy[subject] || len(c.busy) == mostAtOnce || time.Now().Before(last.due) || time.Now().Before(*c.resume) {
			continue
		}
		c.busy[subject] = true
		c.sending.Go(func() {
			err, rest := c.send(ctx, state, waiting[subject]), min(2*cmp.Or(last.rest, host.Tick), host.LongestRest-host.Tick)
			pause, _ := errors.AsType[Pause](err)
			c.done <- errand{subject, err, rest, time.Now().Add(max(rest, time.Duration(pause)))}
		})
	}
	return nil
}

func (c *webhookCourier) collect() {
	for len(c.done) > 0 {
		e := <-c.done
		delete(c.busy, e.subject)
		if e.err == nil {
			delete(c.failing, e.subject)
			continue
		}
		c.failing[e.subject] = e
		if pause, asked := AsksForQuiet(e.err); asked && pause > time.Until(*c.resume) {
			*c.resume = time.Now().Add(pause)
		}
		c.Complain(&c.complained, tellingOf(c.to), e.err)
	}
}

func (c *webhookCourier) send(ctx context.Context, state *alert.State, notices []*api.Notice) error {
	for _, n := range notices {
		if !c.Host.LeadsCatalog() {
			return nil
		}
		message, err := state.AsPosted(n)
		if err != nil {
			return err
		}
		done := (*alert.State).Accepted
		if err := c.to.Send(ctx, time.Now(), n.GetId(), message); errors.Is(err, ErrNothingToSend) {
			done = (*alert.State).Skipped
		} else if pause, asked := AsksForQuiet(err); asked {
			return errors.Join(err, c.note(ctx, func(now route.Time, s *alert.State) { s.Pause(c.to.Receiver, now, now.Add(pause)) }))
		} else if err != nil {
			return err
		}
		if err := c.note(ctx, func(_ route.Time, s *alert.State) { done(s, c.to.Name, n.GetId()) }); err != nil {
			return err
		}
	}
	return nil
}

func (c *webhookCourier) note(ctx context.Context, edit func(route.Time, *alert.State)) error {
	c.noting <- struct{}{}
	defer func() { <-c.noting }()
	_, err := c.ChangeAlerts(ctx, func(now route.Time, s *alert.State) error {
		edit(now, s)
		return nil
	})
	return err
}
