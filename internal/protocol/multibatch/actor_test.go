package multibatch

import "testing"

func TestOnlyAPackWithActorsKeepsThem(t *testing.T) {
	decoder := &PackDecoder{}
	for _, includesActors := range []bool{true, false} {
		builder := NewPackBuilder(MaxPackSize)
		if includesActors {
			builder.IncludeActors()
		}
		actors := []uint32{1, 0, 1<<32 - 1}
		for index, actor := range actors {
			builder.TryAdd(Batch{Kind: KindQuery, Channel: 5, Actor: actor, Events: make([]byte, (index+1)*EventSize)})
		}
		pack := builder.Finish(PackID{Gateway: 1, Sequence: 2}, true)
		if err := VerifyPack(pack); err != nil {
			t.Fatal(err)
		}
		_, batches, err := decoder.Decode(pack)
		if err != nil || len(batches) != len(actors) {
			t.Fatalf("decoded %d batches with error %v, expected %d", len(batches), err, len(actors))
		}
		if !includesActors {
			clear(actors)
		}
		for index, batch := range batches {
			if batch.Actor != actors[index] || batch.Channel != 5 || batch.GetEventCount() != index+1 {
				t.Errorf("batch %d has actor %d, channel %d and %d events, expected %d, 5 and %d",
					index, batch.Actor, batch.Channel, batch.GetEventCount(), actors[index], index+1)
			}
		}
	}
}
