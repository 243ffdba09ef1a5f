package datagram

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestKnownBugResetNeedsNoKey(t *testing.T) {
	const connectionID = 7
	block, err := aes.NewCipher(make([]byte, keySize))
	require.NoError(t, err)
	aead, err := cipher.NewGCM(block)
	require.NoError(t, err)
	stream := NewStream(connectionID, aead, true)
	_, err = stream.HandlePacket(0, binary.LittleEndian.AppendUint64(nil, connectionID))
	if errors.Is(err, ErrDiscarded) {
		err = nil
	}
	knownbug.ExpectFailure(t, err)
}
