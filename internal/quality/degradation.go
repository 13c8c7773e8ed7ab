package quality

// Degradation is a time in which a link adds delay or loses packets.
type Degradation struct {
	// Figures are those of Seen, the latest minute in which it was blamed.
	Figures Figures `cbor:"1,keyasint"`
	Began   Minute  `cbor:"2,keyasint"`
	Seen    Minute  `cbor:"3,keyasint"`
	// Partial says that Seen lacked some probes.
	Partial bool `cbor:"7,keyasint,omitempty"`
	// Peak has the most delay and the most loss that have arisen there in any minute.
	Peak Figures `cbor:"8,keyasint"`
	// Ended is the minute that ended it, or zero. Settled says that this was for its age, and not because the link recovered.
	Ended   Minute `cbor:"4,keyasint,omitempty"`
	Settled bool   `cbor:"5,keyasint,omitempty"`
	// Owed holds, for each symptom that it has had, how many minutes must yet be usual.
	Owed [Symptoms]uint8 `cbor:"6,keyasint"`
	// Heard is the latest minute in which its probes had a symptom, wherever that arose. Release 0.4.0 kept none of these last.
	Heard Minute `cbor:"9,keyasint,omitempty"`
	// Scant adds up the probes of the minutes since that were each too few for a verdict.
	Scant [Symptoms]Count `cbor:"10,keyasint,omitzero"`
	// RepliesOnly says that its loss is of replies which routers or hosts may ration, and that Echoes, the others, have yet to bear it out.
	RepliesOnly bool  `cbor:"11,keyasint,omitempty"`
	Echoes      Count `cbor:"12,keyasint,omitzero"`
	// Withdrawn says that it ended because a link that began with it accounts for its probes.
	Withdrawn bool `cbor:"13,keyasint,omitempty"`
}

func (d *Degradation) raisePeak(s Symptom) {
	f, p := &d.Figures, &d.Peak
	if p.Link, p.Near, p.Sure, p.Verdicts[s] = f.Link, f.Near, p.Sure || f.Sure, Here; s == Delay {
		p.Added = max(p.Added, f.Added)
	} else {
		p.Loss = max(p.Loss, f.Loss)
	}
}

// Unconfirmed reports whether it is open, though the minutes up to one have shown nothing of it.
func (d *Degradation) Unconfirmed(through Minute) bool {
	return d.Ended == 0 && through-max(d.Seen, d.Heard) >= calmMinutes
}

// follow takes in what a minute says of one symptom at its link.
func (d *Degradation) follow(s Symptom, f Figures, e *evidence, sheet *Sheet) {
	i, verdict := e.index[f.Link], f.Verdicts[s]
	probes := e.links[i].Beyond.Counts[s]
	if verdict == TooLittle && d.Owed[s] > 0 && sheet.Lacks == 0 {
		d.Scant[s] = d.Scant[s].Plus(probes)
		verdict = d.scantVerdict(s, e.background(s, probes))
	}
	if verdict != TooLittle {
		d.Scant[s] = Count{}
	}
	switch {
	case verdict == Here:
		if s == Loss && (d.RepliesOnly || d.Peak.Verdicts[Loss] != Here) {
			d.Echoes = d.Echoes.Plus(e.unrationed[i])
			d.RepliesOnly = !echoed(d.Echoes, probes.Share(), e.background(s, probes))
		}
		d.Figures, d.Seen, d.Partial, d.Owed[s] = f, sheet.Minute, sheet.Lacks > 0, calmMinutes
		d.raisePeak(s)
	case d.Owed[s] == 0:
	// Loss elsewhere can make the link's own look usual.
	case verdict == Raised, s == Loss && f.Loss > d.Peak.Loss*2/3:
		d.Heard, d.Owed[s] = sheet.Minute, calmMinutes
	case verdict == Usual && sheet.Lacks == 0:
		d.Owed[s]--
	}
}

// scantVerdict judges the probes of several minutes. It takes far fewer to rule out a heavy loss than to measure a light one.
func (d *Degradation) scantVerdict(s Symptom, usual float64) Verdict {
	const sign = 6
	c := d.Scant[s]
	if rate := float64(d.Peak.Loss) * 2 / 3; s == Loss && rate > usual && support(c, usual, rate) >= sign {
		return Usual
	}
	if v := verdictAgainst(s, c, usual); v != Usual || s == Delay || c.Share() <= float64(d.Peak.Loss)*2/3 {
		return v
	}
	return Raised
}
