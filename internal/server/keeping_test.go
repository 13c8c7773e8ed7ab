package server

import (
	"testing"
	"testing/synctest"
	"time"

	"changewatch.dev/changewatch/internal/server/lead"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/shard"
)

func TestNothingExpiresByACatalogThatMayBeOld(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		s, c := &Server{replicas: &replicas{uptime: func() time.Duration { return time.Since(began) }, catalog: &catalogReplica{}}}, catalog.New()
		time.Sleep(2 * lead.AdriftAfter)
		if days := s.daysToKeep(c); days < 100*365 {
			t.Errorf("out of touch, it keeps %d days", days)
		}
		s.replicas.catalog.horizon.Note(s.replicas.mono())
		if days := s.daysToKeep(c); days != shard.DefaultRetainDays {
			t.Errorf("in touch, it keeps %d days", days)
		}
	})
}
