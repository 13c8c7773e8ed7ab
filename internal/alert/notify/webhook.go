package notify

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"google.golang.org/protobuf/proto"

	"changewatch.dev/changewatch/internal/server/wire"
)

// Send posts a notice to a webhook, signed as the Standard Webhooks specification has it.
// now must be the wall clock, against which receivers refuse replays.
func (r *Receiver) Send(ctx context.Context, now time.Time, id string, notice proto.Message) error {
	body, err := wire.CompactJSON(wire.JSON, notice) // a notice that another build sends again must be the same
	if err == nil && r.template != nil {
		body, err = render(r.template, body)
	}
	if err != nil || len(body) == 0 {
		return err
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
