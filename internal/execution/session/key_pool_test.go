package session

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/arraystore"
)

type recordedKey struct {
	request Request
	results []byte
	expiry  int64
}

func drawResults(random *rand.Rand) []byte {
	results := make([]byte, (1+random.IntN(multibatch.MaxEventCount)>>random.IntN(12))*multibatch.ResultSize)
	zeroPercent := random.IntN(3) * 50
	for offset := 0; offset < len(results); offset += resultWordSize {
		if random.IntN(100) >= zeroPercent {
			binary.LittleEndian.PutUint32(results[offset:], random.Uint32())
		}
	}
	return results
}

// The run crosses the start of rules version 4, raises the limit, and has more actors than accounts.
func TestKeyPoolAnswersEachKeyUntilItExpires(t *testing.T) {
	limits := Limits{
		KeyWindow: time.Minute, KeyTableBytes: 1 << 18, OverflowKeyBytes: 1 << 16, CriticalKeyBytes: 1 << 18,
	}
	for _, limits.IsRaisable = range []bool{false, true} {
		store, random := arraystore.New(arraystore.Options{}), rand.New(rand.NewPCG(1, 0))
		t.Cleanup(store.Close)
		table, statusCounts := NewKeyTable(store, limits), map[multibatch.Status]int{}
		var keys []recordedKey
		for second := range int64(1500) {
			table.BeginPrepare(second*int64(time.Second), wire.RulesVersion3+wire.RulesVersion(min(second/50, 1)))
			if second%40 == 0 {
				table.RaiseLimit(uint64(table.GetLimit()) + 1000)
			}
			for range 100 {
				key := recordedKey{results: drawResults(random), expiry: int64(table.GetNewKeyExpiry())}
				key.request = Request{Session: random.Uint64(), Sequence: random.Uint64(), Digest: random.Uint64()}
				key.request.Actor = random.Uint32N(400) >> random.IntN(16) * 3
				class := packlog.KeyClass(random.IntN(4))
				status := table.Admit(&key.request, key.results, class, false)
				if status == multibatch.StatusApplied {
					status = table.Record(&key.request, key.results, class, random.IntN(3) == 0)
				}
				if statusCounts[status]++; status == multibatch.StatusApplied {
					keys = append(keys, key)
				}
				statusCounts[verifyRetry(t, table, keys[len(keys)-1-random.IntN(min(len(keys), 10_000))])]++
			}
		}
		for table.GetNextDeadline() != 0 {
			table.BeginPrepare(table.GetNextDeadline(), wire.RulesVersion4)
		}
		rejectionBytes, _ := table.GetRejectionBytes()
		if table.GetUsedBytes()|rejectionBytes|*table.pool.accounts.usedCount.Get(0) != 0 || len(statusCounts) != 5 {
			t.Errorf("header = %+v and statuses = %v, expected an empty pool and 5 statuses",
				table.pool.headers.Get(0), statusCounts)
		}
	}
}

func verifyRetry(t *testing.T, table *KeyTable, key recordedKey) multibatch.Status {
	results, expected := make([]byte, len(key.results)), multibatch.StatusDuplicate
	if key.expiry*int64(time.Second) <= table.now {
		results, expected = key.results, multibatch.StatusExpired
	}
	status := table.Admit(&key.request, results, packlog.KeyClassLow, true)
	if status != expected || !bytes.Equal(results, key.results) {
		t.Fatalf("a retry has status %v and results %x, expected %v and %x", status, results, expected, key.results)
	}
	key.request.Digest += 1 << 8
	if status == multibatch.StatusDuplicate &&
		table.Admit(&key.request, results, packlog.KeyClassLow, true) != multibatch.StatusConflict {
		t.Fatal("a retry with other events has no conflict")
	}
	return status
}

// The sessions alternate between bursts and single requests, so segments are released and used again.
func TestTrimmedReplyCacheKeepsEveryUnansweredReply(t *testing.T) {
	store, random := arraystore.New(arraystore.Options{}), rand.New(rand.NewPCG(1, 0))
	defer store.Close()
	table := NewTable(store, NewDefaultLimits())
	table.BeginPrepare(1, wire.LatestRulesVersion)
	replies, requests, releasedCount := table.GetReplies(), make([]Request, 100), 0
	for index := range requests {
		requests[index].Session, _ = table.Open(0, multibatch.SecretHash{byte(index + 1)}, Sender{})
	}
	makeResults := func(request Request) []byte {
		return bytes.Repeat([]byte{byte(request.Session), byte(request.Sequence)}, 1024)
	}
	for second := range int64(400) {
		table.BeginPrepare(second*int64(time.Second), wire.LatestRulesVersion)
		replies.ReleaseSegments(table.GetReleasedSegments())
		releasedCount += table.GetReleasedSegments().count
		for index := range requests {
			request := &requests[index]
			if request.Sequence++; second%100 < 40 {
				request.LowestUnanswered = request.Sequence
			}
			_, location := table.Admit(request, 2048, false)
			replies.Write(location, request, makeResults(*request), 0)
			retry, results := *request, make([]byte, 2048)
			retry.Sequence -= random.Uint64N(retry.Sequence - retry.LowestUnanswered + 1)
			_, location = table.Admit(&retry, len(results), false)
			if replies.Read(location, &retry, results); !bytes.Equal(results, makeResults(retry)) {
				t.Fatalf("%+v gets other results than its first copy", retry)
			}
		}
	}
	if releasedCount < 10_000 {
		t.Errorf("%d segments were released, expected at least 10,000", releasedCount)
	}
}
