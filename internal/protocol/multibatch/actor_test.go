package multibatch

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
)

func drawActorBatch(random *rand.Rand) Batch {
	batch := Batch{Kind: KindQuery, Channel: 5, Events: make([]byte, (1+random.IntN(3))*EventSize)}
	switch random.IntN(8) {
	case 0:
		batch.Limits = ActorLimits{random.Uint32(), random.Uint32(), random.Uint32() / 2, random.IntN(2) == 0}
		batch.Actor = 1<<32 - 1
	case 1:
		batch.Actor = random.Uint32()
	}
	return batch
}

func TestPackOfGroupsKeepsActorsAndLimitsWithinItsSizeLimit(t *testing.T) {
	const maxRawSize = 1500
	random, builder, group := rand.New(rand.NewPCG(1, 0)), NewPackBuilder(maxRawSize), NewPackBuilder(maxRawSize/2)
	var decoder PackDecoder
	for range 2000 {
		var expected []Batch
		for range 3 {
			group.Reset()
			var added []Batch
			for range 1 + random.IntN(4) {
				if batch := drawActorBatch(random); group.TryAdd(batch) {
					added = append(added, batch)
				}
			}
			if group.GetRawSize() > maxRawSize/2 {
				t.Fatalf("group has %d bytes, expected at most %d", group.GetRawSize(), maxRawSize/2)
			}
			if builder.HasRoomFor(group) {
				builder.AddAll(group)
				expected = append(expected, added...)
			}
		}
		pack := builder.Finish(PackID{}, true)
		header, batches, err := decoder.Decode(pack)
		if err != nil || VerifyPack(pack) != nil || header.RawSize > maxRawSize ||
			!reflect.DeepEqual(batches, expected) {
			t.Fatalf("decoded %+v and %+v with error %v, expected %+v", header, batches, err, expected)
		}
		hasActor := slices.ContainsFunc(expected, func(b Batch) bool { return b.Actor != 0 })
		if (selectPackFormat(pack) != &packFormat) != hasActor {
			t.Fatalf("the format has actors: %t, expected %t", !hasActor, hasActor)
		}
	}
}
