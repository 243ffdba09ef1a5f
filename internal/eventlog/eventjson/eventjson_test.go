package eventjson

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/eventlog"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/logclient"
)

func decodeInput(line string) (eventlog.Event, error) {
	var input Input
	if err := json.Unmarshal([]byte(line), &input); err != nil {
		return eventlog.Event{}, err
	}
	return input.DecodeEvent()
}

func TestInputIsDecodedExactlyOrRefused(t *testing.T) {
	for _, test := range []struct{ line, expected, expectedError string }{
		{`{"text":""}`, "", ""},
		{`{"text":" é\n\ud83c\udfab"}`, " é\n\U0001F3AB", ""},
		{`{"text":"\uFFFD"}`, "\uFFFD", ""},
		{`{"hex":"00Ff"}`, "\x00\xff", ""},
		{`{"base64":"AP8="}`, "\x00\xff", ""},
		{`{"base64":"AP8"}`, "\x00\xff", ""},
		{`{"text":"` + strings.Repeat("é", 64) + `"}`, strings.Repeat("é", 64), ""},
		{`{"text":"` + strings.Repeat("é", 64) + `a"}`, "", "129 bytes, expected at most 128"},
		{`{"hex":"` + strings.Repeat("00", 129) + `"}`, "", "129 bytes, expected at most 128"},
		{`{"hex":"abc"}`, "", "not valid hex"},
		{`{"base64":"A"}`, "", "not valid base64"},
		{`{"text":"\ud83c"}`, "", "not valid Unicode"},
		{`{"text":"\\ufffd\ud83c"}`, "", "not valid Unicode"},
		{"{\"text\":\"\xff\"}", "", "not valid Unicode"},
		{`{"text":1}`, "", "number"},
		{`{"text":null}`, "", "exactly one"},
		{`{"text":"a","hex":"61"}`, "", "exactly one"},
	} {
		event, err := decodeInput(test.line)
		if string(eventlog.TrimPadding(&event)) != test.expected || (err == nil) != (test.expectedError == "") ||
			err != nil && !strings.Contains(err.Error(), test.expectedError) {
			t.Errorf("%s gave %q and error %v, expected %q and %q", test.line, eventlog.TrimPadding(&event), err,
				test.expected, test.expectedError)
		}
	}
}

func TestEntryFormat(t *testing.T) {
	entry := eventlog.Entry{Timestamp: 1_500_000_000, Event: eventlog.Event{'a', '"', '\t'}}
	entry.Offset, entry.Sequence = logclient.Offset{Cluster: [4]byte{1, 2, 3, 4}, Op: 5, Index: 6}, 7
	expected := `{"offset":"01020304-5-6","sequence":7,"time":"1970-01-01T00:00:01.5Z","text":"a\"\t"}` + "\n"
	if line := new(Encoder).AppendEntry(nil, &entry); string(line) != expected {
		t.Errorf("the line is %s, expected %s", line, expected)
	}
}

func FuzzEventSurvivesEveryEncoding(f *testing.F) {
	for _, seed := range []string{"", "a\x00b", "\\\"\r\n", "\uFFFD", "\xed\xa0\x80", "a\x1b",
		strings.Repeat("x", 128)} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		entry := eventlog.Entry{Credential: "kiosk-7"}
		copy(entry.Event[:], data)
		for _, encoding := range []Encoding{EncodingText, EncodingHex, EncodingBase64} {
			line := (&Encoder{Encoding: encoding}).AppendEntry(nil, &entry)
			event, err := decodeInput(string(line))
			require.NoError(t, err)
			if event != entry.Event {
				t.Fatalf("%s gave %x, expected %x", line, event, entry.Event)
			}
		}
	})
}

var canonicalLine = `{"offset":"01020304-5-6","sequence":70,"time":"1970-01-01T00:00:01.5Z","text":"` +
	strings.Repeat("x", 100) + `"}`

func FuzzBothLineDecodersAgree(f *testing.F) {
	if _, _, isCanonical := splitCanonicalLine([]byte(canonicalLine)); !isCanonical {
		f.Fatalf("%s is not recognized", canonicalLine)
	}
	for _, line := range []string{canonicalLine[:82] + `"}`, `{"hex":"00ff"}`, `{"credential":"a","text":"b"}`} {
		for index := range len(line) + 1 {
			for _, inserted := range []string{"", `"`, `\`, "0", "\t", "\xff"} {
				f.Add([]byte(line[:index] + inserted + line[index:]))
			}
			f.Add([]byte(line[:index]))
		}
	}
	f.Fuzz(func(t *testing.T, line []byte) {
		event, err := DecodeLine(line)
		if expected, expectedError := decodeAnyLine(line); event != expected || (err == nil) != (expectedError == nil) {
			t.Fatalf("%q gave %x and error %v, expected %x and %v", line, event, err, expected, expectedError)
		}
	})
}

func BenchmarkDecodeLine(b *testing.B) {
	line := []byte(canonicalLine)
	for name, decode := range map[string]func([]byte) (eventlog.Event, error){
		"canonical": DecodeLine, "any": decodeAnyLine,
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if _, err := decode(line); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
