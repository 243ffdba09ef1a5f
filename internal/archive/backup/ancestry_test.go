package backup

import (
	"fmt"
	"slices"
	"testing"

	"github.com/palomar-seats/packlog/internal/archive"
	"github.com/palomar-seats/packlog/internal/execution/replay"
	"github.com/palomar-seats/packlog/internal/execution/system"
	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
	"github.com/palomar-seats/packlog/internal/storage/objectstore"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// syntheticLog is the log of one history, with ops 1 to syntheticOpCount.
type syntheticLog struct {
	id       wire.HistoryID
	prepares []*wire.Prepare
}

const syntheticOpCount = 40

// appendOps begins a view with an op that has body, which may be nil.
func (l syntheticLog) appendOps(body []byte, lastOp uint64) syntheticLog {
	var head wire.PrepareHeader
	if l.prepares = slices.Clip(l.prepares); len(l.prepares) > 0 {
		head = l.prepares[len(l.prepares)-1].PrepareHeader
	}
	for view := head.View + 1; head.Op < lastOp; body = nil {
		header := wire.PrepareHeader{Parent: head.Checksum, Op: head.Op + 1, View: view, Timestamp: int64(l.id[0])}
		if body != nil {
			header.Flags = wire.PrepareSystemOp
		}
		l.prepares = append(l.prepares, wire.NewPrepare(header, [][]byte{body}))
		head = l.prepares[head.Op].PrepareHeader
	}
	return l
}

func newRootLog() syntheticLog { // A view begins after op 6.
	return syntheticLog{id: wire.HistoryID{1}}.appendOps(nil, 6).appendOps(nil, syntheticOpCount)
}

// newFork inherits the ops up to inheritedOp, and knows those up to lastOp as committed. seconds orders the forks.
func (l syntheticLog) newFork(t *testing.T, seconds, lastOp, inheritedOp uint64) syntheticLog {
	earlier := catalog.History{ID: l.id, LastOp: lastOp, LastChecksum: l.prepares[lastOp-1].Checksum}
	body, err := system.Op{EditCatalog: &catalog.Edit{BeginHistory: &catalog.BeginHistory{Earlier: earlier}}}.Encode()
	require.NoError(t, err)
	id := wire.NewForkHistoryID((seconds+1)<<16, l.id, int64(seconds*1e9))
	return syntheticLog{id, l.prepares[:inheritedOp]}.appendOps(body, syntheticOpCount)
}

// selectOps returns the part of l that one file holds.
func (l syntheticLog) selectOps(firstOp, lastOp int) syntheticLog {
	return syntheticLog{l.id, l.prepares[firstOp-1 : lastOp]}
}

func listSyntheticLogs(t *testing.T, files ...syntheticLog) *archive.Listing {
	store, listing := objectstore.NewDirectory(vfs.NewMemoryFileSystem(32, 0)), archive.NewListing(nil)
	for _, file := range files {
		archived := storage.NewArchiveFile(file.id, file.prepares)
		require.NoError(t, archived.Upload(store, storage.ArchiveOrigin{}, file.prepares, nil))
	}
	_, err := listing.AddStore(store)
	require.NoError(t, err)
	return listing
}

func TestForksAreAtTheirLoggedOps(t *testing.T) {
	root := newRootLog()
	first := root.newFork(t, 1, 10, 12)
	second := first.newFork(t, 2, 30, 30)
	mislabelled := syntheticLog{root.id, first.prepares}
	for name, test := range map[string]struct {
		files            []syntheticLog
		expectedCommonOp uint64
	}{
		"the parent ends early":       {[]syntheticLog{root.selectOps(1, 4), first, second}, 10},
		"the root is far from a fork": {[]syntheticLog{root, first.selectOps(8, 30), second.selectOps(25, 40)}, 12},
		"a fork begins earlier":       {[]syntheticLog{root.selectOps(5, 40), first, second}, 12},
		"the parent has the fork's first ops": {
			[]syntheticLog{mislabelled.selectOps(1, 14), first.selectOps(15, 40), second.selectOps(31, 40)}, 14,
		},
	} {
		listing := listSyntheticLogs(t, test.files...)
		var firstOps []uint64
		for _, link := range FindHistoryChain(t.Context(), listing.GetHistories()) {
			firstOps = append(firstOps, link.FirstOp)
		}
		if fmt.Sprint(firstOps) != "[0 11 31]" {
			t.Errorf("%s: the links start at the ops %v, expected [0 11 31]", name, firstOps)
		}
		points, err := FindRestorePoints(t.Context(), listing.GetHistory(root.id))
		if err != nil || len(points) != 1 || points[0].LastOp != 10 || points[0].CommonOp != test.expectedCommonOp {
			t.Errorf("%s: the points are %+v with error %v, expected one at op 10", name, points, err)
		}
		recorded := &catalog.Catalog{}
		recorded.Histories = []catalog.History{{ID: root.id, LastOp: 10}, {ID: first.id, LastOp: 30}}
		extent := logExtent{changestream.Lineage{{ID: second.id, LastOp: syntheticOpCount}}, recorded}
		if missing := extent.findMissingRanges(listing.GetHistories()); len(missing) > 0 {
			t.Errorf("%s: the archive lacks %v, expected no op", name, missing)
		}
	}
}

func TestMarkerOfAPrunedCopyHidesNoArchivedEvent(t *testing.T) {
	root := newRootLog()
	fork := root.newFork(t, 1, 10, 10)
	for _, firstOp := range []int{11, 20} {
		listing := listSyntheticLogs(t, root.selectOps(1, 10), fork.selectOps(firstOp, syntheticOpCount))
		markers := objectstore.Open(t.TempDir())
		require.NoError(t, storage.StartMarker{HistoryID: fork.id, Op: 30}.CreateFile(markers))
		_, err := listing.AddStore(markers)
		require.NoError(t, err)
		if prunedOp := listing.GetHistory(fork.id).FindPrunedOp(); (prunedOp == 30) != (firstOp == 20) {
			t.Errorf("a fork with the first op %d is pruned up to op %d", firstOp, prunedOp)
		}
		var firstOps []uint64
		for _, link := range FindHistoryChain(t.Context(), listing.GetHistories()) {
			firstOps = append(firstOps, link.FirstOp)
		}
		if firstOp == 11 && fmt.Sprint(firstOps) != "[0 11]" {
			t.Errorf("the links start at the ops %v, expected [0 11]", firstOps)
		}
	}
}

func TestPruneInTheFirstFileOfARestoreEndsItsParent(t *testing.T) {
	root := newRootLog()
	head := replay.NewRestoreHeader(root.prepares[9].PrepareHeader, false)
	restored := syntheticLog{id: wire.HistoryID{2}}
	for head.Op < syntheticOpCount {
		prepare := wire.NewPrepare(wire.PrepareHeader{Parent: head.Checksum, Op: head.Op + 1, View: head.View}, nil)
		restored.prepares, head = append(restored.prepares, prepare), prepare.PrepareHeader
	}
	history := listSyntheticLogs(t, root, restored).GetHistory(restored.id)
	if history.StartOp = 20; history.FindParent() == nil || history.FindPrunedOp() != 20 {
		t.Errorf("the parent is %v and the pruned op %d, expected op 20", history.FindParent(), history.FindPrunedOp())
	}
	history.Checkpoints = []archive.Base{{ArchivedCheckpoint: storage.ArchivedCheckpoint{Op: 11}}}
	if prunedOp := history.FindPrunedOp(); prunedOp != 0 {
		t.Errorf("the pruned op is %d beside the checkpoint of the restore, expected 0", prunedOp)
	}
}

func TestSuccessorOfTheFourthReleaseHasAllOps(t *testing.T) {
	for nonce := range uint64(4) { // The nonce orders the files.
		root := newRootLog()
		successor := syntheticLog{wire.NewHistoryID(nonce, root.id, wire.Checksum{}), root.prepares[:10]}
		listing := listSyntheticLogs(t, root.selectOps(1, 10), successor.appendOps(nil, syntheticOpCount))
		chain := FindHistoryChain(t.Context(), listing.GetHistories())
		if len(chain) != 1 || chain[0].ID != successor.id || chain[0].FirstOp != 0 {
			t.Errorf("the chain is %+v, expected only history %s from its oldest op", chain, successor.id)
		}
	}
}

func TestRestoreAfterAForkAcceptsOpsThatItSharesBeyondTheRecordedEnd(t *testing.T) {
	root := newRootLog()
	earlier, fork := root.newFork(t, 1, 5, 9), root.newFork(t, 2, 5, 8) // The inherited ops span two views.
	recorded := &catalog.Catalog{Histories: []catalog.History{{ID: root.id, LastOp: 5}}}
	for name, test := range map[string]struct {
		files     []syntheticLog
		isRefused bool
	}{
		"only the parent":                 {[]syntheticLog{root, fork}, false},
		"a sibling":                       {[]syntheticLog{root, earlier, fork}, false},
		"a sibling without its own op":    {[]syntheticLog{root, earlier.selectOps(1, 9), fork}, false},
		"a second fork that is not ended": {[]syntheticLog{root, earlier, {fork.id, earlier.prepares[:20]}}, true},
		"a second fork ahead": {
			[]syntheticLog{root, earlier.selectOps(1, 12), {fork.id, earlier.prepares[:20]}}, true,
		},
	} {
		err := checkKeepsOffsets(t.Context(), listSyntheticLogs(t, test.files...).GetHistory(fork.id), 20, recorded)
		if (err != nil) != test.isRefused {
			t.Errorf("%s: the error is %v, expected a refusal: %t", name, err, test.isRefused)
		}
	}
	second := earlier.newFork(t, 2, 25, 25)
	forks := findUnrecordedForks(t.Context(), listSyntheticLogs(t, second).GetHistory(second.id), recorded)
	if len(forks) != 1 || forks[0].ID != earlier.id || forks[0].LastOp != 25 {
		t.Errorf("a restore to op 20 records the forks %+v, expected that of %s at op 25", forks, earlier.id)
	}
}

func TestGapOfAForkIsNoneIfItsParentHasTheOps(t *testing.T) {
	root := newRootLog()
	fork := root.newFork(t, 1, 30, 32)
	for parentOp, expectedCount := range map[int]int{40: 0, 15: 1} {
		listing := listSyntheticLogs(t, root.selectOps(1, parentOp), fork.selectOps(1, 5), fork.selectOps(25, 40))
		history := listing.GetHistory(fork.id)
		verifier := &historyVerifier{history: history, report: &Report{}, isRead: map[string]bool{}}
		require.NoError(t, verifier.verifyHistory())
		result, err := history.Import(t.Context(), objectstore.Open(t.TempDir()))
		require.NoError(t, err)
		if problems := verifier.report.Problems; len(problems) != expectedCount || len(result.Gaps) != expectedCount {
			t.Errorf("the problems are %q and the gaps %v, expected %d each", problems, result.Gaps, expectedCount)
		}
		op, isFound := findLastCommonOp(history, listing.GetHistory(root.id))
		if parentOp == 40 && (op != 32 || !isFound) {
			t.Errorf("the last common op is %d with isFound=%t, expected 32", op, isFound)
		}
	}
}

func TestExpectedOffsetNeedsItsHistory(t *testing.T) {
	root := newRootLog()
	fork := root.newFork(t, 1, 10, 10)
	listing := listSyntheticLogs(t, root, fork)
	for _, test := range []struct {
		logID, offsetID wire.HistoryID
		op              uint64
		isAccepted      bool
	}{
		{root.id, root.id, 20, true}, {root.id, fork.id, 20, false},
		{fork.id, root.id, 10, true}, {fork.id, root.id, 11, false},
	} {
		expected, err := ParseExpectedEnd(fmt.Sprintf("%x-%d-0", test.offsetID[:4], test.op))
		require.NoError(t, err)
		if err := CheckExpectedEnd(listing.GetHistory(test.logID), expected); (err == nil) != test.isAccepted {
			t.Errorf("%+v gives the error %v", test, err)
		}
	}
}

func TestExpectedOpNeedsAHistory(t *testing.T) {
	for text, isAccepted := range map[string]bool{
		"20": false, "1": true, "5f3a9c01-20-0": true, "2027-01-06T09:30:00Z": true,
	} {
		expected, err := ParseExpectedEnd(text)
		require.NoError(t, err)
		if err := expected.CheckIsUnambiguous(wire.HistoryID{}); (err == nil) != isAccepted {
			t.Errorf("%s gives the error %v", text, err)
		}
		require.NoError(t, expected.CheckIsUnambiguous(wire.HistoryID{1}))
	}
}

func TestChainOmitsAForkThatItsSiblingHasReplaced(t *testing.T) {
	root := newRootLog()
	abandoned, present := root.newFork(t, 1, 10, 10), root.newFork(t, 3, 20, 20)
	listing := listSyntheticLogs(t, root, abandoned, abandoned.newFork(t, 2, 15, 15), present)
	chain := FindHistoryChain(t.Context(), listing.GetHistories())
	if len(chain) != 2 || chain[1].ID != present.id || chain[1].FirstOp != 21 {
		t.Errorf("the chain is %+v, expected the root and history %s from op 21", chain, present.id)
	}
	for _, replaced := range []syntheticLog{root, abandoned} {
		points, err := FindRestorePoints(t.Context(), listing.GetHistory(replaced.id))
		if err != nil || len(points) != 1 || points[0].History.ID != present.id {
			t.Errorf("the points of %s are %+v with error %v, expected only %s", replaced.id, points, err, present.id)
		}
	}
}

func TestChainStartsAfterAPruneWithinTheInheritedOps(t *testing.T) {
	root := newRootLog()
	first := root.newFork(t, 1, 10, 10)
	second := first.newFork(t, 2, 30, 30)
	for prunedOp, expected := range map[uint64]string{
		8: "[9 11 31]", 10: "[11 31]", 20: "[21 31]", 30: "[0]", 35: "[0]",
	} {
		listing := listSyntheticLogs(t, root.selectOps(4, 10), first.selectOps(11, 24), second.selectOps(25, 40))
		markers := objectstore.Open(t.TempDir())
		require.NoError(t, storage.StartMarker{HistoryID: second.id, Op: prunedOp}.CreateFile(markers))
		_, err := listing.AddStore(markers)
		require.NoError(t, err)
		var firstOps []uint64
		for _, link := range FindHistoryChain(t.Context(), listing.GetHistories()) {
			firstOps = append(firstOps, link.FirstOp)
		}
		if fmt.Sprint(firstOps) != expected {
			t.Errorf("after a prune up to op %d the links start at %v, expected %s", prunedOp, firstOps, expected)
		}
	}
}

func TestChainOmitsAReplacedForkWithoutAnOp(t *testing.T) {
	root := newRootLog()
	abandoned, present := root.newFork(t, 1, 10, 10).selectOps(1, 10), root.newFork(t, 3, 20, 20)
	for _, firstOp := range []int{1, 21} {
		listing := listSyntheticLogs(t, root, abandoned, present.selectOps(firstOp, syntheticOpCount))
		chain := FindHistoryChain(t.Context(), listing.GetHistories())
		if len(chain) != 2 || chain[1].ID != present.id || chain[1].FirstOp != 21 {
			t.Errorf("the chain is %+v, expected the root and history %s from op 21", chain, present.id)
		}
		points, err := FindRestorePoints(t.Context(), listing.GetHistory(root.id))
		if err != nil || len(points) != 1 || points[0].History.ID != present.id {
			t.Errorf("the points are %+v with error %v, expected only %s", points, err, present.id)
		}
	}
}
