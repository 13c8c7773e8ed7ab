package server

import (
	"context"
	"time"

	"changewatch.dev/changewatch/internal/route/bestpath"
	"changewatch.dev/changewatch/internal/server/lead"
	"changewatch.dev/changewatch/internal/server/link"
)

const askRouters link.Method[bestpath.Question, bestpath.Answer] = PeerPath + "Routers"

// routersWait bounds one call, and is how often the servers that are up are listed.
const routersWait = 2 * time.Second

func (s *Server) routersHere(_ context.Context, q *bestpath.Question) (*bestpath.Answer, error) {
	return s.feeds.Answer(q), nil
}

// canvass fetches for one planner what routers have told any server. A server that does not answer holds up no other.
type canvass struct {
	o       *office
	answers chan routersAnswer
	servers []string
	// asking holds the servers whose answer is awaited.
	asking        map[string]bool
	asked, listed time.Time
}

// routersAnswer has no answer if the call failed. The same is then asked again.
type routersAnswer struct {
	server string
	*bestpath.Answer
}

func (o *office) newCanvass() *canvass {
	return &canvass{o: o, answers: make(chan routersAnswer, 16), asking: map[string]bool{}}
}

// ask starts the calls that are due.
func (c *canvass) ask(life context.Context) {
	s := c.o.server
	if time.Since(c.asked) < lead.RoutersEvery {
		return
	}
	if c.asked = time.Now(); time.Since(c.listed) >= routersWait {
		c.servers, c.listed = s.Node().Up(), c.asked
	}
	_ = c.o.planning(func() {
		for _, server := range c.servers {
			if c.asking[server] {
				continue
			}
			if q := c.o.lead.AskRouters(s.replicas.now(), server); q != nil {
				c.asking[server] = true
				go c.call(life, server, q)
			}
		}
	})
}

func (c *canvass) call(life context.Context, server string, q *bestpath.Question) {
	s, a := c.o.server, routersAnswer{server: server}
	ctx, cancel := context.WithTimeout(life, routersWait)
	defer cancel()
	if server == s.cfg.Advertise {
		a.Answer = s.feeds.Answer(q)
	} else {
		a.Answer, _ = askRouters.Call(ctx, s.peers, server, q)
	}
	select {
	case c.answers <- a:
	case <-life.Done():
	}
}

func (c *canvass) hear(a routersAnswer) {
	if delete(c.asking, a.server); a.Answer != nil {
		_ = c.o.planning(func() { c.o.lead.HearRouters(c.o.server.replicas.now(), a.server, a.Answer) })
	}
}
