package eventloop

import (
	"bytes"
	"crypto/tls"
	"encoding/hex"
	"errors"
	"io"
	"slices"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func newRecordLayers(t testing.TB) (client, server recordLayer) {
	for _, layer := range []*recordLayer{&client, &server} {
		secrets := trafficSecrets{client: bytes.Repeat([]byte{1}, 32), server: bytes.Repeat([]byte{2}, 32)}
		var err error
		*layer, err = newRecordLayer(tls.TLS_AES_128_GCM_SHA256, secrets, layer == &client, nil)
		require.NoError(t, err)
	}
	return client, server
}

// sealInnerPlaintexts seals each TLSInnerPlaintext, whose last byte is the content type or padding.
func sealInnerPlaintexts(key *trafficKey, innerPlaintexts ...string) (ciphertext []byte) {
	for _, inner := range innerPlaintexts {
		ciphertext = key.appendRecord(ciphertext, inner[len(inner)-1], []byte(inner[:len(inner)-1])...)
	}
	return ciphertext
}

func sealAll(t testing.TB, layer *recordLayer, data []byte) (ciphertext []byte) {
	var queue outputQueue
	queue.appendImmutable(data[:len(data)/3])
	queue.appendImmutable(data[len(data)/3:])
	for queue.byteCount > 0 {
		var err error
		ciphertext, err = layer.sealData(ciphertext, &queue)
		require.NoError(t, err)
	}
	return ciphertext
}

func TestRecordsWithEveryContent(t *testing.T) {
	const keyUpdate = "\x18\x00\x00\x01"
	maxData := string(generateBytes(maxRecordPlaintextSize))
	for _, test := range []struct {
		name            string
		isFromServer    bool
		innerPlaintexts []string
		expectedData    string
		expectedError   error
	}{
		{"padding", false, []string{"a\x00\x17\x00\x00", "\x17", "b\x17"}, "a\x00b", nil},
		{"largest record", false, []string{maxData + "\x17"}, maxData, nil},
		{"padding beyond the limit", false, []string{maxData + "\x17\x00"}, "", alertRecordOverflow},
		{"ciphertext beyond the limit", false, []string{maxData + maxData[:240] + "\x17"}, "", alertRecordOverflow},
		{"only padding", false, []string{"a\x17", "\x00\x00"}, "a", alertUnexpectedMessage},
		{"change cipher spec", false, []string{"\x01\x14"}, "", alertUnexpectedMessage},
		{"empty records", false, slices.Repeat([]string{"\x17"}, maxRecordsWithoutData+1), "", alertUnexpectedMessage},
		{"data after close_notify", false, []string{"a\x17", "\x01\x5a\x15", "\x01\x00\x15", "b\x17"}, "a", io.EOF},
		{"short alert", false, []string{"\x01\x15"}, "", alertDecodeError},
		{"empty handshake record", false, []string{"\x16"}, "", alertUnexpectedMessage},
		{"ticket from a client", false, []string{"\x04\x00\x00\x01x\x16"}, "", alertUnexpectedMessage},
		{"split tickets", true, []string{"\x04\x00\x00\x01x\x04\x00\x16", "\x00\x02x\x16", "x\x16", "a\x17"}, "a", nil},
		{"oversized ticket", true, []string{"\x04\x01\x00\x01\x16"}, "", alertDecodeError},
		{"certificate request", true, []string{"\x0d\x00\x00\x01x\x16"}, "", alertUnexpectedMessage},
		{"data inside a message", false, []string{keyUpdate + "\x16", "a\x17"}, "", alertUnexpectedMessage},
		{"old key after an update", false, []string{keyUpdate + "\x16", "\x00\x16", "a\x17"}, "", alertBadRecordMAC},
		{"bytes after an update", false, []string{keyUpdate + "\x00\x18\x16"}, "", alertUnexpectedMessage},
		{"invalid request_update", false, []string{keyUpdate + "\x02\x16"}, "", alertIllegalParameter},
		{"long key update", false, []string{"\x18\x00\x00\x02\x16"}, "", alertDecodeError},
	} {
		sender, receiver := newRecordLayers(t)
		if test.isFromServer {
			sender, receiver = receiver, sender
		}
		data, _, err := receiver.openRecords(nil, sealInnerPlaintexts(&sender.output, test.innerPlaintexts...))
		if string(data) != test.expectedData || !errors.Is(err, test.expectedError) {
			t.Errorf("%s: %d bytes and error %v, expected %d and %v",
				test.name, len(data), err, len(test.expectedData), test.expectedError)
		}
	}
}

func TestReplayedReflectedAndUnprotectedRecordsAreRefused(t *testing.T) {
	client, server := newRecordLayers(t)
	record := sealAll(t, &client, []byte("abc"))
	data, _, err := server.openRecords(nil, slices.Concat(record, record))
	if string(data) != "abc" || !errors.Is(err, alertBadRecordMAC) {
		t.Errorf("a replayed record gives %q and %v", data, err)
	}
	if data, _, err = client.openRecords(nil, record); len(data) > 0 || !errors.Is(err, alertBadRecordMAC) {
		t.Errorf("a reflected record gives %q and %v", data, err)
	}
	closeNotify, _ := hex.DecodeString("15030300020100")
	if _, _, err = client.openRecords(nil, closeNotify); !errors.Is(err, alertUnexpectedMessage) {
		t.Errorf("an unprotected close_notify gives %v", err)
	}
}

func TestKeyIsUpdatedAtItsUsageLimit(t *testing.T) {
	client, server := newRecordLayers(t)
	client.output.sequenceNumber, server.input.sequenceNumber = maxRecordsPerKey-1, maxRecordsPerKey-1
	expected := generateBytes(3 * maxRecordPlaintextSize)
	data, _, err := server.openRecords(nil, sealAll(t, &client, expected))
	if err != nil || !bytes.Equal(data, expected) || client.output.sequenceNumber != 2 {
		t.Fatalf("%d bytes, error %v and sequence number %d, expected %d, nil and 2",
			len(data), err, client.output.sequenceNumber, len(expected))
	}
}

func TestMissingSecretFailsTheHandshake(t *testing.T) {
	if _, err := newRecordLayer(tls.TLS_AES_128_GCM_SHA256, trafficSecrets{}, true, nil); err == nil {
		t.Fatal("newRecordLayer accepts empty traffic secrets")
	}
}

// A stream that is modified at one offset and split at another yields exactly the records before the first.
func FuzzModifiedCiphertext(f *testing.F) {
	f.Add(uint16(40000), uint16(17000), byte(1), uint16(3))
	f.Add(uint16(40000), uint16(0), byte(0), uint16(16408))
	f.Add(uint16(9), uint16(2), byte(7), uint16(6))
	f.Fuzz(func(t *testing.T, size, modifiedOffset uint16, mask byte, splitOffset uint16) {
		client, server := newRecordLayers(t)
		expected := generateBytes(1 + int(size))
		ciphertext := sealAll(t, &client, expected)
		if offset := int(modifiedOffset); mask != 0 && offset < len(ciphertext) {
			ciphertext[offset] ^= mask
			expected = expected[:offset/(recordHeaderSize+maxRecordPlaintextSize+17)*maxRecordPlaintextSize]
		}
		split := min(int(splitOffset), len(ciphertext))
		data, partialRecord, err := server.openRecords(nil, ciphertext[:split])
		if err == nil {
			data, _, _ = server.openRecords(data, slices.Concat(partialRecord, ciphertext[split:]))
		}
		if !bytes.Equal(data, expected) {
			t.Fatalf("received %d bytes, expected %d", len(data), len(expected))
		}
	})
}

// Authentic records with any content, separated by 0xff in the input, yield only their application data.
func FuzzAuthenticRecords(f *testing.F) {
	f.Add([]byte("a\x17\xff\x04\x00\x00\x01\x16\xffx\x18\x00\x00\x01\x01\x16\xff\x01\x00\x15"), true)
	f.Add([]byte("\x18\x00\x00\x01\x00\x16\x00\xffb\x17\x00"), false)
	f.Fuzz(func(t *testing.T, input []byte, isClient bool) {
		layer, _ := newRecordLayers(t)
		layer.isClient = isClient
		for inner := range bytes.SplitSeq(input[:min(len(input), 60000)], []byte{0xff}) {
			if len(inner) == 0 {
				continue
			}
			senderKey := layer.input
			data, partialRecord, err := layer.openRecords(nil, sealInnerPlaintexts(&senderKey, string(inner)))
			expected, isData := bytes.CutSuffix(bytes.TrimRight(inner, "\x00"), []byte{contentData})
			if !isData || err != nil {
				expected = nil
			}
			if !bytes.Equal(data, expected) || len(partialRecord) > 0 || len(layer.partialMessage) > 4+maxTicketSize {
				t.Fatalf("record %q gives %q, error %v, %d unread bytes and a partial message of %d bytes",
					inner, data, err, len(partialRecord), len(layer.partialMessage))
			}
			if err != nil {
				return
			}
		}
	})
}
