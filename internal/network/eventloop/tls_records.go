package eventloop

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
)

// This file is the TLS 1.3 record layer after the handshake. Section numbers are those of RFC 8446.
// crypto/tls spends several times the cipher's time on cache misses and copies (journal/210-record-layer.md).

const (
	recordHeaderSize       = 5
	recordVersion          = tls.VersionTLS12 // legacy_record_version
	maxRecordPlaintextSize = 16 << 10
	maxRecordBodySize      = maxRecordPlaintextSize + 256
	// maxRecordsPerKey is below the limit of 2^24.5 records for AES-GCM (section 5.5).
	maxRecordsPerKey = 1 << 24
	// maxRecordsWithoutData bounds the consecutive records that carry no application data.
	maxRecordsWithoutData = 32

	messageHeaderSize = 4
	maxTicketSize     = 64 << 10
)

// Content types (section 5.1), handshake message types (section 4) and alert levels (section 6).
const (
	contentAlert     = 21
	contentHandshake = 22
	contentData      = 23

	messageNewSessionTicket = 4
	messageKeyUpdate        = 24

	alertLevelWarning = 1
	alertLevelFatal   = 2
)

// Alert descriptions (section 6). An error that wraps one is reported to the peer.
const (
	alertCloseNotify       tls.AlertError = 0
	alertUnexpectedMessage tls.AlertError = 10
	alertBadRecordMAC      tls.AlertError = 20
	alertRecordOverflow    tls.AlertError = 22
	alertIllegalParameter  tls.AlertError = 47
	alertDecodeError       tls.AlertError = 50
	alertUserCanceled      tls.AlertError = 90
)

// recordLayer seals and opens the records of one connection. It does no I/O. After an error, only
// sealAlert and sealData may be called.
type recordLayer struct {
	input, output trafficKey
	// partialMessage is the received part of a handshake message that spans records.
	partialMessage         []byte
	recordCountWithoutData int32
	isKeyUpdateRequested   bool
	isClient               bool
}

// newRecordLayer continues a handshake that has read no byte beyond the peer's Finished record.
// handshakeOutput is everything that the handshake has written.
func newRecordLayer(
	suiteID uint16, secrets trafficSecrets, isClient bool, handshakeOutput []byte,
) (recordLayer, error) {
	suite := cipherSuites[suiteID]
	if suite == nil {
		return recordLayer{}, fmt.Errorf("TLS cipher suite %s is not supported", tls.CipherSuiteName(suiteID))
	}
	inputSecret, outputSecret := secrets.client, secrets.server
	if isClient {
		inputSecret, outputSecret = outputSecret, inputSecret
	}
	layer := recordLayer{isClient: isClient}
	err := errors.Join(layer.input.setSecret(suite, inputSecret), layer.output.setSecret(suite, outputSecret))
	if err != nil {
		return recordLayer{}, err
	}
	// A server's handshake seals session tickets with the application key, and their nonces must not be
	// used again. Exactly those records open with that key, and each advances the sequence number.
	for size := 0; len(handshakeOutput) > 0; handshakeOutput = handshakeOutput[size:] {
		size = getRecordSize(handshakeOutput)
		if size > len(handshakeOutput) {
			return recordLayer{}, errors.New("the TLS handshake has written a partial record")
		}
		_, _ = layer.output.openRecord(nil, handshakeOutput[:size])
	}
	return layer, nil
}

// getRecordSize returns the size of the first record with its header, or that of a header if data is shorter.
func getRecordSize(data []byte) int {
	if len(data) < recordHeaderSize {
		return recordHeaderSize
	}
	return recordHeaderSize + int(binary.BigEndian.Uint16(data[3:]))
}

// openRecord authenticates a complete record and appends its TLSInnerPlaintext to plaintext.
func (k *trafficKey) openRecord(plaintext, record []byte) ([]byte, error) {
	header, body := record[:recordHeaderSize], record[recordHeaderSize:]
	opened, err := k.aead.Open(slices.Grow(plaintext, len(body)), k.computeNonce(), body, header)
	if err != nil {
		return plaintext, alertBadRecordMAC
	}
	k.sequenceNumber++
	return opened, nil
}

// sealRecord turns buffer[start:], which is space for a header and then the content, into a record.
func (k *trafficKey) sealRecord(buffer []byte, start int, contentType byte) []byte {
	tagSize := k.aead.Overhead()
	buffer = append(slices.Grow(buffer, 1+tagSize), contentType)
	header, body := buffer[start:start+recordHeaderSize], buffer[start+recordHeaderSize:]
	header[0] = contentData
	binary.BigEndian.PutUint16(header[1:], recordVersion)
	binary.BigEndian.PutUint16(header[3:], uint16(len(body)+tagSize))
	buffer = k.aead.Seal(buffer[:start+recordHeaderSize], k.computeNonce(), body, header)
	k.sequenceNumber++
	return buffer
}

// appendRecord appends a record with the given content to ciphertext.
func (k *trafficKey) appendRecord(ciphertext []byte, contentType byte, content ...byte) []byte {
	return k.sealRecord(append(appendHeaderSpace(ciphertext), content...), len(ciphertext), contentType)
}

func appendHeaderSpace(ciphertext []byte) []byte {
	var header [recordHeaderSize]byte
	return append(ciphertext, header[:]...)
}

// sealData moves the first bytes of plaintext into one record, which it appends to ciphertext. A key
// update that is due precedes it, so any number of requests gets one response (section 4.6.3).
func (l *recordLayer) sealData(ciphertext []byte, plaintext *outputQueue) ([]byte, error) {
	if l.isKeyUpdateRequested || l.output.sequenceNumber >= maxRecordsPerKey {
		const updateNotRequested = 0
		ciphertext = l.output.appendRecord(ciphertext, contentHandshake, messageKeyUpdate, 0, 0, 1, updateNotRequested)
		l.isKeyUpdateRequested = false
		if err := l.output.updateSecret(); err != nil {
			return nil, err
		}
	}
	buffer := plaintext.moveBytes(appendHeaderSpace(ciphertext), maxRecordPlaintextSize)
	return l.output.sealRecord(buffer, len(ciphertext), contentData), nil
}

// sealAlert appends the last record of the connection to ciphertext.
func (l *recordLayer) sealAlert(ciphertext []byte, alert tls.AlertError) []byte {
	level := byte(alertLevelFatal)
	if alert == alertCloseNotify {
		level = alertLevelWarning
	}
	return l.output.appendRecord(ciphertext, contentAlert, level, byte(alert))
}

// openRecords appends the application data of the complete records in ciphertext to plaintext, and returns
// the partial record that follows them. With an error, which is io.EOF for the peer's close_notify,
// it returns the data of the records before the one that caused it.
func (l *recordLayer) openRecords(plaintext, ciphertext []byte) (data, partialRecord []byte, err error) {
	for err == nil && len(ciphertext) >= recordHeaderSize {
		size := getRecordSize(ciphertext)
		switch {
		case ciphertext[0] != contentData:
			return plaintext, nil,
				fmt.Errorf("unprotected record of type %d: %w", ciphertext[0], alertUnexpectedMessage)
		case size > recordHeaderSize+maxRecordBodySize:
			return plaintext, nil, fmt.Errorf("record of %d bytes: %w", size, alertRecordOverflow)
		case size > len(ciphertext):
			return plaintext, ciphertext, nil
		}
		plaintext, err = l.handleRecord(plaintext, ciphertext[:size])
		ciphertext = ciphertext[size:]
	}
	return plaintext, ciphertext, err
}

// handleRecord appends the record's application data, if any, to plaintext.
func (l *recordLayer) handleRecord(plaintext, record []byte) ([]byte, error) {
	opened, err := l.input.openRecord(plaintext, record)
	if err != nil {
		return plaintext, err
	}
	inner := opened[len(plaintext):]
	if len(inner) > maxRecordPlaintextSize+1 {
		return plaintext, fmt.Errorf("record with %d bytes of plaintext: %w", len(inner), alertRecordOverflow)
	}
	inner = bytes.TrimRight(inner, "\x00")
	if len(inner) == 0 {
		return plaintext, fmt.Errorf("record without a content type: %w", alertUnexpectedMessage)
	}
	content, contentType := inner[:len(inner)-1], inner[len(inner)-1]
	if contentType != contentHandshake && len(l.partialMessage) > 0 {
		return plaintext, fmt.Errorf("record of type %d inside a message: %w", contentType, alertUnexpectedMessage)
	}
	if contentType == contentData && len(content) > 0 {
		l.recordCountWithoutData = 0
		return opened[:len(plaintext)+len(content)], nil
	}
	l.recordCountWithoutData++
	if l.recordCountWithoutData > maxRecordsWithoutData {
		return plaintext, fmt.Errorf("over %d records without data: %w", maxRecordsWithoutData, alertUnexpectedMessage)
	}
	switch {
	case contentType == contentData:
	case contentType == contentAlert:
		err = handleAlert(content)
	case contentType == contentHandshake && len(content) > 0:
		err = l.handleMessages(append(l.partialMessage, content...))
	default:
		err = fmt.Errorf("record of type %d with %d bytes: %w", contentType, len(content), alertUnexpectedMessage)
	}
	return plaintext, err
}

func handleAlert(content []byte) error {
	if len(content) != 2 {
		return fmt.Errorf("alert of %d bytes: %w", len(content), alertDecodeError)
	}
	switch alert := tls.AlertError(content[1]); alert {
	case alertCloseNotify:
		return io.EOF
	case alertUserCanceled: // Java sends it before close_notify.
		return nil
	default:
		return errors.New("the peer reports " + alert.Error())
	}
}

// handleMessages handles post-handshake messages (section 4.6). A client discards session tickets.
func (l *recordLayer) handleMessages(messages []byte) error {
	l.partialMessage = nil
	for len(messages) >= messageHeaderSize {
		messageType, size := messages[0], int(binary.BigEndian.Uint32(messages)&0xffffff)
		body := messages[messageHeaderSize:]
		isTicket := messageType == messageNewSessionTicket && l.isClient
		switch {
		case !isTicket && messageType != messageKeyUpdate:
			return fmt.Errorf("handshake message of type %d: %w", messageType, alertUnexpectedMessage)
		case isTicket && size > maxTicketSize, !isTicket && size != 1:
			return fmt.Errorf("handshake message of type %d with %d bytes: %w", messageType, size, alertDecodeError)
		case size > len(body):
			l.partialMessage = messages
			return nil
		case !isTicket:
			return l.handleKeyUpdate(body)
		}
		messages = body[size:]
	}
	if len(messages) > 0 {
		l.partialMessage = messages
	}
	return nil
}

// handleKeyUpdate takes the body of a KeyUpdate and the rest of its record, which must be empty.
func (l *recordLayer) handleKeyUpdate(body []byte) error {
	const updateRequested = 1
	if len(body) != 1 {
		return fmt.Errorf("%d bytes follow a key update in its record: %w", len(body)-1, alertUnexpectedMessage)
	}
	if body[0] > updateRequested {
		return fmt.Errorf("key update with request_update %d: %w", body[0], alertIllegalParameter)
	}
	l.isKeyUpdateRequested = l.isKeyUpdateRequested || body[0] == updateRequested
	return l.input.updateSecret()
}
