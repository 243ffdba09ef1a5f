package catalog

import (
	"encoding/json"
	"math/rand/v2"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func newAddStore(replicaIndex int, url string, id byte, firstOp uint64) Edit {
	return Edit{AddStore: &AddStore{Location: Location{replicaIndex, url}, ID: StoreID{id}, FirstOp: firstOp}}
}

func newRecordGap(firstOp, lastOp uint64) Edit {
	return Edit{RecordGap: &RecordGap{OpRange{firstOp, lastOp}}}
}

// applyEdit also checks that the edit and the catalog survive their encoding, and that a repetition changes nothing.
func applyEdit(t *testing.T, c *Catalog, edit Edit, op uint64) {
	t.Helper()
	require.NoError(t, c.Apply(edit, op))
	type encodedPair struct {
		Catalog Catalog
		Edit    Edit
	}
	var decoded encodedPair
	data, err := json.Marshal(encodedPair{*c, edit})
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(data, &decoded))
	require.NoError(t, decoded.Catalog.Apply(decoded.Edit, op+1))
	if repeated, _ := json.Marshal(decoded); string(repeated) != string(data) {
		t.Fatalf("the repeated edit gives %s, expected %s", repeated, data)
	}
}

func requireRanges(t *testing.T, actual []OpRange, expected ...OpRange) {
	t.Helper()
	if !slices.Equal(actual, expected) {
		t.Fatalf("the ranges are %v, expected %v", actual, expected)
	}
}

func TestMissingRangesMatchAModel(t *testing.T) {
	const opCount = 40
	random := rand.New(rand.NewPCG(1, 1))
	drawRange := func() OpRange {
		firstOp := 1 + random.Uint64N(opCount)
		return OpRange{firstOp, min(firstOp+random.Uint64N(5), opCount)}
	}
	for range 200 {
		var c Catalog
		stored := []OpRange{drawRange(), drawRange()}
		explained := slices.Clone(stored)
		for range 5 {
			drawn := drawRange()
			edit := newRecordGap(drawn.FirstOp, drawn.LastOp)
			if random.IntN(8) == 0 {
				edit, drawn = Edit{PruneLog: &PruneLog{drawn.FirstOp}}, OpRange{1, drawn.FirstOp - 1}
			}
			applyEdit(t, &c, edit, opCount+1)
			explained = append(explained, drawn)
		}
		missing := c.FindMissingRanges(stored, opCount)
		for op := uint64(1); op <= opCount; op++ {
			containsOp := func(r OpRange) bool { return r.Contains(op) }
			if slices.ContainsFunc(missing, containsOp) == slices.ContainsFunc(explained, containsOp) {
				t.Fatalf("op %d: the missing ranges are %v, and the explained ones %v", op, missing, explained)
			}
		}
	}
}

func TestStoreKeepsItsLocationUntilItIsRemoved(t *testing.T) {
	var c Catalog
	applyEdit(t, &c, newAddStore(0, "/a", 1, 0), 10)
	applyEdit(t, &c, newAddStore(0, "/b", 2, 0), 20)
	require.ErrorText(t, c.Apply(newAddStore(0, "/a", 3, 0), 30), "not store")
	applyEdit(t, &c, newAddStore(0, "/a", 1, 0), 30)
	expected := []Store{{Location{0, "/b"}, StoreID{2}, 30}, {Location{0, "/a"}, StoreID{1}, 0}}
	if !slices.Equal(c.Stores, expected) {
		t.Fatalf("the stores are %v, expected %v", c.Stores, expected)
	}
	removal := Edit{RemoveStores: &RemoveStores{expected[1:]}}
	applyEdit(t, &c, removal, 40)
	applyEdit(t, &c, newAddStore(0, "/a", 3, 0), 50)
	applyEdit(t, &c, removal, 60)
	applyEdit(t, &c, Edit{PruneLog: &PruneLog{35}}, 70)
	if len(c.Stores) != 1 || c.Stores[0].ID != (StoreID{3}) {
		t.Fatalf("the stores are %v, expected only the new one at /a", c.Stores)
	}
}

func TestOnlyTheFirstStoreOfACataloguedLogAddsAGap(t *testing.T) {
	var c Catalog
	applyEdit(t, &c, newAddStore(0, "/a", 1, 5), 10)
	applyEdit(t, &c, newAddStore(1, "/a", 2, 8), 11)
	requireRanges(t, c.GetRequiredRanges(), OpRange{5, MaxOp})
	upgraded := Catalog{UncataloguedOp: 2}
	applyEdit(t, &upgraded, newAddStore(0, "/a", 1, 5), 10)
	requireRanges(t, upgraded.GetRequiredRanges(), OpRange{1, MaxOp})
}

func TestArchivedOpAdvancesOnlyOverArchivedOpsAndGaps(t *testing.T) {
	var c Catalog
	edit := Edit{RecordArchivedOps: &RecordArchivedOps{StoreID{1}, []OpRange{{1, 4}, {7, 9}}}}
	require.ErrorText(t, c.Apply(edit, 10), "has no store")
	for _, step := range []struct {
		edit       Edit
		expectedOp uint64
	}{
		{newAddStore(0, "/a", 1, 0), 0}, {edit, 4}, {newRecordGap(5, 6), 4}, {edit, 9},
		{Edit{RemoveStores: &RemoveStores{[]Store{{Location{0, "/a"}, StoreID{1}, 0}}}}, 0},
	} {
		if applyEdit(t, &c, step.edit, 10); c.ArchivedOp != step.expectedOp {
			t.Fatalf("ArchivedOp is %d, expected %d", c.ArchivedOp, step.expectedOp)
		}
	}
}

func TestRestoreEndsAHistoryAndItsStores(t *testing.T) {
	var c Catalog
	applyEdit(t, &c, newAddStore(0, "/a", 1, 0), 2)
	applyEdit(t, &c, Edit{BeginHistory: &BeginHistory{Earlier: History{ID: wire.HistoryID{1}, LastOp: 4}}}, 5)
	storeCount := len(c.Stores)
	restored := History{ID: wire.HistoryID{2}, LastOp: 9, IsRestored: true}
	applyEdit(t, &c, Edit{BeginHistory: &BeginHistory{Earlier: restored}}, 10)
	if storeCount != 1 || len(c.Stores) != 0 {
		t.Fatalf("%d stores survive a forced quorum and %d a restore, expected 1 and 0", storeCount, len(c.Stores))
	}
	requireRanges(t, c.GetRequiredRanges(), OpRange{1, 9}, OpRange{11, MaxOp})
	restored = History{ID: wire.HistoryID{3}, LastOp: 19, IsRestored: true}
	applyEdit(t, &c, Edit{BeginHistory: &BeginHistory{Earlier: restored, PrunesEarlierOps: true}}, 20)
	requireRanges(t, c.GetRequiredRanges(), OpRange{21, MaxOp})
}

func TestForkFromAShorterLogLowersTheLastOpOfEarlierHistories(t *testing.T) {
	c := Catalog{Histories: []History{{ID: wire.HistoryID{1}, LastOp: 2}, {ID: wire.HistoryID{2}, LastOp: 6}}}
	applyEdit(t, &c, Edit{BeginHistory: &BeginHistory{Earlier: History{ID: wire.HistoryID{3}, LastOp: 4}}}, 9)
	actual := c.GetForkedHistories([]wire.Fork{{ParentID: wire.HistoryID{4}, Common: wire.Position{Op: 12}}})
	expected := []History{{ID: wire.HistoryID{4}, LastOp: 12}, {ID: wire.HistoryID{3}, LastOp: 4},
		{ID: wire.HistoryID{2}, LastOp: 4}, {ID: wire.HistoryID{1}, LastOp: 2}}
	if !slices.Equal(actual, expected) {
		t.Fatalf("the histories are %+v, expected %+v", actual, expected)
	}
}

func TestInvalidEditChangesNothing(t *testing.T) {
	const op = 1000
	c := Catalog{Histories: []History{{ID: wire.HistoryID{1}, LastOp: 4}}}
	for index := range uint64(MaxGapCount) {
		require.NoError(t, c.Apply(newRecordGap(2*index+1, 2*index+1), op))
	}
	for index := range MaxStoreCount {
		require.NoError(t, c.Apply(newAddStore(0, strconv.Itoa(index), 1, 0), op))
	}
	expected := c.Clone()
	for expectedText, edit := range map[string]Edit{
		"has 0 fields":        {},
		"has 2 fields":        {PruneLog: &PruneLog{1}, RemoveStores: &RemoveStores{}},
		"replica_index is -1": newAddStore(-1, "/a", 1, 0),
		"bytes of UTF-8":      newAddStore(0, strings.Repeat("a", MaxURLLength+1), 1, 0),
		"store_id or":         newAddStore(0, "/a", 0, 0),
		"limit of 256 stores": newAddStore(0, "/a", 1, 0),
		"limit of 256 gaps":   newRecordGap(900, 900),
		"ops 5 to 1000 are":   newRecordGap(5, op),
		"ops 5 to 4 are":      newRecordGap(5, 4),
		"first_op is 1001":    {PruneLog: &PruneLog{op + 1}},
		"has ended at op 4":   {BeginHistory: &BeginHistory{Earlier: History{ID: wire.HistoryID{1}, LastOp: 5}}},
		"an op up to 999":     {BeginHistory: &BeginHistory{Earlier: History{ID: wire.HistoryID{2}, LastOp: op}}},
	} {
		require.ErrorText(t, c.Apply(edit, op), expectedText)
		if !reflect.DeepEqual(c, expected) {
			t.Fatalf("the edit that fails with %q has changed the catalog", expectedText)
		}
	}
}
