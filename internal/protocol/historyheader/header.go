// Package historyheader implements the HTTP header by which a node names its history, and a caller the latest history
// that it has seen. docs/reference/http-api.md#histories describes it.
package historyheader

import (
	"encoding/hex"
	"fmt"
	"strings"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

const (
	// Name is canonical.
	Name = "Packlog-History"
	// ErrorCode is that of the refusal, which has status 421.
	ErrorCode = "wrong_history"
)

// FormatValue returns the ID, the root and the fork number. The last two let a caller order histories without a hash.
func FormatValue(id wire.HistoryID) string {
	root := id.GetRootPrefix()
	return fmt.Sprintf("%s-%s-%d", id, hex.EncodeToString(root[:]), id.GetForkNumber())
}

// ParseValue accepts a result of FormatValue, or only its ID.
func ParseValue(value string) (id wire.HistoryID, err error) {
	idText, _, _ := strings.Cut(value, "-")
	if id.UnmarshalText([]byte(idText)) != nil || id.IsZero() {
		return wire.HistoryID{}, fmt.Errorf("the header %s is %.80q, expected its value in a response", Name, value)
	}
	return id, nil
}
