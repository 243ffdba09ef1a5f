package wire

import (
	"bytes"
	"testing"
)

func FuzzClientLineage(f *testing.F) {
	f.Add(AppendClientLineage(nil, ClientLineage{ClusterID: ClusterID{1}}))
	f.Add(AppendClientLineage(nil, ClientLineage{ClusterID: ClusterID{1}, Roots: [][4]byte{{2}, {3}}}))
	f.Add(AppendClientLineage(nil, ClientLineage{Roots: make([][4]byte, ClientMaxRootCount+1)}))
	f.Fuzz(func(t *testing.T, data []byte) {
		frame, err := SplitClientFrame(data)
		if frame == nil || err != nil {
			return
		}
		lineage, err := ParseClientLineage(frame)
		if err == nil && !bytes.Equal(AppendClientLineage(nil, lineage)[ClientHeaderSize:], frame[ClientHeaderSize:]) {
			t.Fatalf("frame %x decodes to %+v, which has another encoding", frame, lineage)
		}
	})
}
