package main

import (
	"bufio"
	"encoding/binary"
	"io"
)

// These constants describe the frames of a link between replicas.
const (
	linkFrameHeaderSize = 8
	linkFrameTypeOffset = 4
	linkFrameHello      = 1
	linkFramePeer       = 3
	helloKindOffset     = linkFrameHeaderSize + 32
	firstRepairLinkKind = 4
	tlsHandshakeRecord  = 22
)

// repairFilter reads the frames of a repair link, without the peer frames that arrive while link.dropsRepair is set.
// Keep-alives pass, because a replica whose repair links are down sends repair responses on its bulk link.
type repairFilter struct {
	link *link
	// frame is the unread part of the current frame of source.
	frame  io.LimitedReader
	source *bufio.Reader
}

// filterRepair returns the stream of dialer, through a repairFilter if it begins with the hello of a repair link.
func (l *link) filterRepair(dialer io.Reader) io.Reader {
	source := bufio.NewReader(dialer)
	// A client's request for UDP has only the size of a frame header.
	header, err := source.Peek(linkFrameHeaderSize)
	if err != nil || header[0] == tlsHandshakeRecord || header[linkFrameTypeOffset] != linkFrameHello {
		return source
	}
	hello, err := source.Peek(helloKindOffset + 1)
	if err != nil || hello[helloKindOffset] < firstRepairLinkKind {
		return source
	}
	return &repairFilter{link: l, source: source}
}

func (f *repairFilter) Read(buffer []byte) (int, error) {
	for f.frame.N == 0 {
		header, err := f.source.Peek(linkFrameHeaderSize)
		if err != nil {
			return 0, err
		}
		f.frame = io.LimitedReader{R: f.source, N: int64(binary.LittleEndian.Uint32(header))}
		if header[linkFrameTypeOffset] == linkFramePeer && f.link.dropsRepair.Load() {
			if _, err := io.CopyN(io.Discard, &f.frame, f.frame.N); err != nil {
				return 0, err
			}
		}
	}
	return f.frame.Read(buffer)
}
