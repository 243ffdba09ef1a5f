package replica

import (
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// Each case has one byte per replica, as for reportHashes, except that an upper-case hash is an unconfirmed copy.
func TestAgreementOfReplica0WithCopies(t *testing.T) {
	for expected, cases := range map[stateAgreement]string{
		agreementUndecided:  "aA- Aa- aA? aaA-- abB??",
		agreementConfirmed:  "Aaa aAA AAA aaB AAB Aaaab",
		agreementOutvoted:   "Abb ABB abbbB",
		agreementImpossible: "abB aAb Aab aBB aB- aabbB",
	} {
		for text := range strings.FieldsSeq(cases) {
			hashes, isCopy, isLive := make([]wire.Checksum, len(text)), make([]bool, len(text)), make([]bool, len(text))
			for index, hash := range []byte(strings.ToLower(text)) {
				isCopy[index], isLive[index] = hash != text[index], hash != '-'
				if hash != '-' && hash != '?' {
					hashes[index] = wire.Checksum{hash}
				}
			}
			if actual := evaluateAgreement(hashes, isCopy, isLive, 0); actual != expected {
				t.Errorf("%s: agreement is %d, expected %d", text, actual, expected)
			}
		}
	}
}
