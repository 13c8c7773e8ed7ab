package notify

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"google.golang.org/protobuf/proto"

	"changewatch.dev/changewatch/internal/server/wire"
)

// ErrNothingToSend is for a notice of which a template makes nothing. It says nothing of whether the webhook works.
var ErrNothingToSend = errors.New("its template makes nothing of the notice")

// Send posts a notice to a webhook, signed as the Standard Webhooks specification has it.
// now must be the wall clock, against which receivers refuse replays.
func (r *Receiver) Send(ctx context.Context, now time.Time, id string, notice proto.Message) error {
	body, err := wire.CompactJSON(wire.JSON, notice) // a notice that another build sends again must be the same
	if err == nil && r.template != nil {
		body, err = render(r.template, body)
	}
	if err != nil || len(body) == 0 {
		return cmp.Or(err, ErrNothingToSend)
	}
	header := http.Header{"Webhook-Id": {id}, "Webhook-Timestamp": {strconv.FormatInt(now.Unix(), 10)}}
	if r.key != nil {
		header.Set("Webhook-Signature", sign(r.key, id, now, body))
	}
	return r.post(ctx, r.Webhook, header, body)
}

func sign(key []byte, id string, at time.Time, body []byte) string {
	mac := hmac.New(sha256.New, key)
	fmt.Fprintf(mac, "%s.%d.%s", id, at.Unix(), body)
	return "v1," + base64.StdEncoding.EncodeToString(mac.Sum(nil))
}
