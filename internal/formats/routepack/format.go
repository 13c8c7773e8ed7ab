package routepack

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/blob"
)

// Magic begins every pack. It is followed by a version byte, then the body's length and its CRC-32, each as
// four big-endian bytes. The body has the vantage point, the flow flag, two counts and six compressed columns.
const Magic = "CWROUTES"

const (
	version    = 1
	lengthAt   = len(Magic) + 1
	checksumAt = lengthAt + 4
	headerSize = checksumAt + 4

	// MaxSize is the most bytes that a pack may have. The encoder aims at half of that.
	MaxSize = 8 << 20
	cutAt   = MaxSize / 2
	// maxItems bounds the nodes, and the paths, of one pack.
	maxItems  = 1 << 20
	maxColumn = 17 * maxItems
)

// Encode reverses Decode.
func (p *Pack) Encode() []byte {
	room := func(items, each int) blob.Writer { return make(blob.Writer, 0, items*each) }
	parents, hops := room(len(p.Nodes), 3), room(len(p.Nodes), 8)
	dests, leaves, endings, times := room(len(p.Paths), 8), room(len(p.Paths), 3), room(len(p.Paths), 1), room(len(p.Paths), 1)
	var body blob.Writer
	for i := 1; i < len(p.Nodes); i++ {
		parents.Len(i - 1 - int(p.Nodes[i].Parent))
		hops.Addr(p.Nodes[i].Hop)
	}
	var last Path
	for _, path := range p.Paths {
		dests.Addr(path.Dest)
		leaves.Int(int64(path.Leaf) - int64(last.Leaf))
		endings.Uint(uint64(path.Code)<<9 | uint64(path.Stop)<<1 | bit(path.AtDest))
		times.Int(int64(path.At - last.At))
		last = path
	}
	body.Bytes([]byte(p.VP))
	body.Uint(bit(p.OwnFlow))
	body.Len(len(p.Nodes) - 1)
	body.Len(len(p.Paths))
	for _, column := range []blob.Writer{parents, hops, dests, leaves, endings, times} {
		body.Compressed(column)
	}
	header := binary.BigEndian.AppendUint32(append([]byte(Magic), version), uint32(len(body)))
	return append(binary.BigEndian.AppendUint32(header, crc32.ChecksumIEEE(body)), body...)
}

func bit(b bool) uint64 {
	if b {
		return 1
	}
	return 0
}

// Next reads one encoded pack from a file. It returns io.EOF after the last.
func Next(r io.Reader) ([]byte, error) {
	header := make([]byte, headerSize)
	if _, err := io.ReadFull(r, header); err != nil {
		return nil, err
	}
	size, err := bodySize(header)
	if err != nil {
		return nil, err
	}
	data := append(header, make([]byte, size)...)
	if _, err := io.ReadFull(r, data[headerSize:]); errors.Is(err, io.EOF) {
		return nil, io.ErrUnexpectedEOF
	} else if err != nil {
		return nil, err
	}
	return data, nil
}

func bodySize(data []byte) (int, error) {
	if len(data) < headerSize || !bytes.HasPrefix(data, []byte(Magic)) {
		return 0, errors.New("not a route pack")
	}
	if v := data[len(Magic)]; v != version {
		return 0, fmt.Errorf("the route pack has format version %d, and this program reads %d", v, version)
	}
	size := int(binary.BigEndian.Uint32(data[lengthAt:]))
	if size > MaxSize-headerSize {
		return 0, fmt.Errorf("the route pack has %d bytes, and the limit is %d", size, MaxSize)
	}
	return size, nil
}

func openBody(data []byte) (blob.Reader, error) {
	size, err := bodySize(data)
	if err != nil {
		return blob.Reader{}, err
	}
	body := data[headerSize:]
	if len(body) != size || crc32.ChecksumIEEE(body) != binary.BigEndian.Uint32(data[checksumAt:]) {
		return blob.Reader{}, errors.New("the route pack is damaged or cut short")
	}
	return blob.NewReader(body), nil
}

// VPOf returns an encoded pack's vantage point, without decoding its routes.
func VPOf(data []byte) (route.VP, error) {
	body, err := openBody(data)
	if err != nil {
		return "", err
	}
	return route.VP(body.Bytes()), body.Err()
}

// Decode decodes and checks one pack.
func Decode(data []byte) (*Pack, error) {
	body, err := openBody(data)
	if err != nil {
		return nil, err
	}
	p, err := decodeBody(&body)
	if err == nil {
		err = p.check()
	}
	if err != nil {
		return nil, fmt.Errorf("route pack of %q: %w", p.VP, err)
	}
	return p, nil
}

func decodeBody(body *blob.Reader) (*Pack, error) {
	p := &Pack{VP: route.VP(body.Bytes()), OwnFlow: body.Below(2) == 1}
	p.Nodes, p.Paths = make([]Node, 1+body.Below(maxItems)), make([]Path, body.Below(maxItems))
	var columns [6]blob.Reader
	for i := range columns {
		columns[i] = body.Compressed(maxColumn)
	}
	parents, hops, dests, leaves, endings, times := &columns[0], &columns[1], &columns[2], &columns[3], &columns[4], &columns[5]
	for i := 1; i < len(p.Nodes) && parents.Err() == nil; i++ {
		p.Nodes[i] = Node{uint32(i - 1 - parents.Below(i)), hops.Addr()}
	}
	var leaf int64
	var at route.Time
	for i := range p.Paths {
		if leaf += leaves.Int(); leaf < 0 || leaf >= int64(len(p.Nodes)) {
			return p, fmt.Errorf("route %d ends at a hop that is not in the pack", i+1)
		}
		at += route.Time(times.Int())
		e := endings.Below(1 << 17)
		p.Paths[i] = Path{Dest: dests.Addr(), At: at, Leaf: uint32(leaf), Stop: route.Stop(e >> 1), Code: uint8(e >> 9), AtDest: e&1 == 1}
	}
	body.Finish(parents, hops, dests, leaves, endings, times)
	return p, body.End()
}
