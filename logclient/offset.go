package logclient

import (
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"
)

// Offset is a position in the change feed. It is the same on every replica. Store it in its text
// form, such as "5f3a9c01-1042-7".
type Offset struct {
	// Cluster is the start of the ID of the cluster's history. A restored or newly bootstrapped cluster
	// has another history, so it refuses the offsets of the original.
	Cluster [4]byte
	// Op is the position of a prepare in the log, and Index that of a change among the prepare's.
	// Inside a snapshot Op is 0 and Index is positive.
	Op    uint64
	Index uint32
}

// ParseOffset is the inverse of Offset.String.
func ParseOffset(text string) (Offset, error) {
	if parts := strings.Split(text, "-"); len(parts) == 3 {
		cluster, clusterErr := hex.DecodeString(parts[0])
		op, opErr := strconv.ParseUint(parts[1], 10, 63)
		index, indexErr := strconv.ParseUint(parts[2], 10, 31)
		if clusterErr == nil && opErr == nil && indexErr == nil && len(cluster) == len(Offset{}.Cluster) &&
			op+index > 0 {
			return Offset{Cluster: [4]byte(cluster), Op: op, Index: uint32(index)}, nil
		}
	}
	return Offset{}, fmt.Errorf("offset is %q, expected CLUSTER-OP-INDEX such as 5f3a9c01-1042-7", text)
}

// GetNext returns the offset from which a subscription delivers the changes after this one.
func (o Offset) GetNext() Offset { return Offset{Cluster: o.Cluster, Op: o.Op, Index: o.Index + 1} }

// IsInSnapshot reports whether the offset lies before the end of a snapshot. A consumer that has saved such an
// offset holds only a part of that snapshot, so Subscribe refuses it with ErrSnapshotInterrupted.
func (o Offset) IsInSnapshot() bool { return o.Op == 0 && o.Index > 0 }

// String returns the text form.
func (o Offset) String() string {
	text, _ := o.MarshalText()
	return string(text)
}

// AppendText implements encoding.TextAppender.
func (o Offset) AppendText(text []byte) ([]byte, error) {
	text = strconv.AppendUint(append(hex.AppendEncode(text, o.Cluster[:]), '-'), o.Op, 10)
	return strconv.AppendUint(append(text, '-'), uint64(o.Index), 10), nil
}

// MarshalText implements encoding.TextMarshaler.
func (o Offset) MarshalText() ([]byte, error) { return o.AppendText(nil) }

// UnmarshalText implements encoding.TextUnmarshaler.
func (o *Offset) UnmarshalText(text []byte) (err error) {
	*o, err = ParseOffset(string(text))
	return err
}
