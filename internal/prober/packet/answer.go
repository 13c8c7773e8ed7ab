package packet

// AppendReply appends the packet with which a router or host would answer probe, for simulated networks.
// It takes From, Kind, Code and Labels from r. ParseProbe must have accepted probe, and an IPv4 probe needs an IPv4 r.From.
func AppendReply(b, probe []byte, r Reply) []byte {
	sent, segment, _ := parseIP(probe)
	f := familyOf(sent.dst)
	h := header{src: r.From, dst: sent.src, proto: f.icmp, ttl: 64}
	var space [256]byte
	out := space[:quoteSize]
	switch {
	case r.Kind == Expired:
		out[0] = f.expired
	case r.Kind == Unreachable:
		out[0], out[1] = f.unreachable, r.Code
	case sent.proto == protoUDP:
		out[0], out[1] = f.unreachable, f.portCode
	case sent.proto == protoTCP:
		h.proto, out = protoTCP, space[:tcpSize]
		copy(out, segment[2:4])
		copy(out[2:], segment[:2])
		be.PutUint32(out[8:], be.Uint32(segment[4:])+1)
		out[12], out[13] = tcpSize/4<<4, flagRST|flagACK
		return h.wrap(b, out)
	default:
		out[0] = f.echoReply
		return h.wrap(b, append(out[:4], segment[4:]...))
	}
	out = append(out, probe[:min(len(probe), paddedQuote)]...)
	if len(r.Labels) > 0 {
		out[f.lengthAt] = uint8(paddedQuote / f.lengthUnit)
		out = appendStack(out[:quoteSize+paddedQuote], r.Labels)
	}
	return h.wrap(b, out)
}

func appendStack(b []byte, labels []uint32) []byte {
	const bottomOfStack, ttl = 1, 1
	start := len(b)
	b = append(b, extensionVersion<<4, 0, 0, 0)
	b = be.AppendUint16(be.AppendUint16(b, uint16(wordSize*(1+len(labels)))), mplsStack)
	for _, label := range labels {
		b = be.AppendUint32(b, label<<12|ttl)
	}
	b[len(b)-2] |= bottomOfStack
	be.PutUint16(b[start+2:], checksum(sum(b[start:])))
	return b
}
