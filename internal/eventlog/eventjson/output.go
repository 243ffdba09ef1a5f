package eventjson

import (
	"encoding/base64"
	"encoding/hex"
	"strconv"
	"time"
	"unicode/utf8"

	"github.com/palomar-seats/packlog/eventlog"
	"github.com/palomar-seats/packlog/logclient"
)

// Encoder writes entries as JSON Lines. It formats by hand, because encoding/json is several times slower than a
// cluster at peak load.
type Encoder struct {
	// Encoding selects the field of the event. EncodingText, the default, omits the padding, and falls back to
	// EncodingBase64 for an event that is not text. The others have all 128 bytes.
	Encoding Encoding

	// timeText is the text of timestamp, which consecutive entries mostly share.
	timestamp int64
	timeText  []byte
}

// AppendBatch appends one line per entry.
func (e *Encoder) AppendBatch(output []byte, batch logclient.ChangeBatch[eventlog.Entry]) []byte {
	for index := range batch.Changes {
		output = e.AppendEntry(output, &batch.Changes[index])
	}
	return output
}

// AppendEntry appends one line.
func (e *Encoder) AppendEntry(output []byte, entry *eventlog.Entry) []byte {
	if e.timeText == nil || entry.Timestamp != e.timestamp {
		e.timestamp = entry.Timestamp
		e.timeText = time.Unix(0, e.timestamp).UTC().AppendFormat(e.timeText[:0], time.RFC3339Nano)
	}
	output, _ = entry.Offset.AppendText(append(output, `{"offset":"`...)) // It cannot fail.
	output = strconv.AppendUint(append(output, `","sequence":`...), entry.Sequence, 10)
	output = append(append(output, `,"time":"`...), e.timeText...)
	if entry.Credential != "" { // No character of a name needs an escape.
		output = append(append(output, `","credential":"`...), entry.Credential...)
	}
	return append(e.appendEvent(output, &entry.Event), "\"}\n"...)
}

func (e *Encoder) appendEvent(output []byte, event *eventlog.Event) []byte {
	switch e.Encoding {
	case EncodingHex:
		return hex.AppendEncode(append(output, `","hex":"`...), event[:])
	case EncodingText, "":
		if extended, isText := appendEscapedText(append(output, `","text":"`...), eventlog.TrimPadding(event)); isText {
			return extended
		}
	case EncodingBase64:
	}
	return base64.StdEncoding.AppendEncode(append(output, `","base64":"`...), event[:])
}

// escapeLetters maps a byte to the letter after the backslash of its JSON escape, or to 0.
var escapeLetters = [256]byte{'"': '"', '\\': '\\', '\n': 'n', '\r': 'r', '\t': 't'}

// appendEscapedText appends the content of a JSON string. isText is false unless data is UTF-8 whose only bytes
// below the space are tabs and line breaks.
func appendEscapedText(output, data []byte) (extended []byte, isText bool) {
	if !utf8.Valid(data) {
		return nil, false
	}
	start := 0
	for index, character := range data {
		if letter := escapeLetters[character]; letter != 0 {
			output = append(append(output, data[start:index]...), '\\', letter)
			start = index + 1
		} else if character < ' ' {
			return nil, false
		}
	}
	return append(output, data[start:]...), true
}
