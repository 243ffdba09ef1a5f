package stateread

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"sync"
	"time"

	"github.com/klauspost/compress/gzip"
	"github.com/zeebo/xxh3"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/platform/bootclock"
	"github.com/palomar-seats/packlog/internal/ticketing/inventory"
	"github.com/palomar-seats/packlog/reservation"
)

const (
	// MaxViewStaleness is the age up to which a node serves a View, plus the time in which a deposed primary
	// notices it.
	MaxViewStaleness = time.Second
	// maxUpgradeStaleness is that of a replica of version 0.4, which allows replica.MaxReadLag.
	maxUpgradeStaleness = 2 * time.Second
	// MaxViewCount bounds Query.Shows.
	MaxViewCount = 128
	// sharedViewLifetime is the time for which one read answers all nodes, so that their number adds no work to the
	// executing thread.
	sharedViewLifetime = 200 * time.Millisecond
)

// View is the seat map or the counts of a show, as the body of an HTTP response.
type View struct {
	Status reservation.Status `json:"status"`
	// Age is the time by which the view precedes the query. It is negative if the view was still current afterwards.
	Age    time.Duration `json:"age,omitempty"`
	Offset string        `json:"offset,omitempty"`
	// ContentHash omits the position in the log, so it changes only with the show.
	ContentHash uint64 `json:"content_hash,omitempty"`
	// Compressed is the JSON in the gzip format, and PlainSize its size without compression.
	Compressed []byte `json:"compressed,omitempty"`
	PlainSize  int    `json:"plain_size,omitempty"`
}

func encodeSeatMap(seatMap *reservation.SeatMap, maxStaleness time.Duration) View {
	seatMap.MaxStalenessMs = uint32(maxStaleness.Milliseconds())
	return encodeView(seatMap, seatMap.Offset, seatMap.SaleState)
}

// encodeView takes a body whose fields before max_staleness_ms are its show, saleState and position.
func encodeView(body any, offset string, saleState reservation.SaleState) View {
	plain, _ := json.Marshal(body) // The bodies always encode.
	_, content, _ := bytes.Cut(plain, []byte(`"max_staleness_ms"`))
	return View{
		Status: reservation.StatusOK, Offset: offset, ContentHash: xxh3.HashSeed(content, uint64(saleState)),
		Compressed: CompressBody(plain), PlainSize: len(plain),
	}
}

var gzipWriters = sync.Pool{New: func() any { return gzip.NewWriter(nil) }}

// CompressBody returns plain in the gzip format.
func CompressBody(plain []byte) []byte {
	var compressed bytes.Buffer
	compressor := gzipWriters.Get().(*gzip.Writer)
	defer gzipWriters.Put(compressor)
	compressor.Reset(&compressed)
	_, _ = compressor.Write(plain) // A bytes.Buffer returns no error.
	_ = compressor.Close()
	return bytes.Clone(compressed.Bytes())
}

func (s replicaState) formatNextOffset(head packlog.PrepareInfo) string {
	historyID := s.GetHistoryID()
	return client.Offset{Cluster: [4]byte(historyID[:]), Op: head.Op + 1}.String()
}

type viewKey struct {
	state replicaState
	kind  Kind
	show  uint32
	// jumpCount keeps a read from before a suspension, whose age is unknown, from answering a later query.
	jumpCount uint64
}

// datedReader is the packlog.StateReader of a replica.
type datedReader interface {
	ReadDatedState(context.Context, func(packlog.StateMachine, packlog.PrepareInfo)) (time.Time, error)
}

// datingReader records in currentTime when the state of its last read was current.
type datingReader struct {
	packlog.StateReader
	currentTime *time.Time
}

// ReadState implements packlog.StateReader.
func (r datingReader) ReadState(
	ctx context.Context, read func(packlog.StateMachine, packlog.PrepareInfo),
) (err error) {
	reader, isDated := r.StateReader.(datedReader)
	if !isDated { // The state is not replicated.
		*r.currentTime = time.Now()
		return r.StateReader.ReadState(ctx, read)
	}
	*r.currentTime, err = reader.ReadDatedState(ctx, read)
	return err
}

func (k viewKey) readView(ctx context.Context, currentTime *time.Time) (View, error) {
	k.state.StateReader = datingReader{k.state.StateReader, currentTime}
	if k.kind == KindSeatMap {
		answer := &Answer{}
		if err := readSeatMap(ctx, k.state, Query{Kind: k.kind, Show: k.show}, answer); err != nil {
			return View{}, err
		}
		if answer.SeatMap == nil {
			return View{Status: answer.Status}, nil
		}
		return encodeSeatMap(answer.SeatMap, MaxViewStaleness), nil
	}
	var counts *inventory.ShowCounts
	var sequence uint32
	var lastPrepare packlog.PrepareInfo
	err := k.state.readInventory(ctx, func(machine *inventory.Machine, head packlog.PrepareInfo) {
		counts, sequence, lastPrepare = machine.ReadShowCounts(k.show), machine.GetNextSequence(), head
	})
	if err != nil || counts == nil {
		return View{Status: reservation.StatusShowNotFound}, err
	}
	show := counts.BuildAvailability()
	show.Offset, show.Sequence = k.state.formatNextOffset(lastPrepare), sequence
	show.MaxStalenessMs = uint32(MaxViewStaleness.Milliseconds())
	return encodeView(show, show.Offset, show.SaleState), nil
}

// sharedView is a running or finished read.
type sharedView struct {
	currentTime time.Time
	finished    chan struct{}
	view        View
	err         error
}

// sharedViews has a *sharedView for each viewKey whose read began within sharedViewLifetime and has not failed.
var sharedViews sync.Map

func startSharedRead(ctx context.Context, key viewKey) *sharedView {
	shared := &sharedView{finished: make(chan struct{})}
	if existing, exists := sharedViews.LoadOrStore(key, shared); exists {
		return existing.(*sharedView)
	}
	removeView := func() { sharedViews.CompareAndDelete(key, shared) }
	time.AfterFunc(sharedViewLifetime, removeView)
	go func() {
		defer close(shared.finished)
		// The replica's own timeout ends the read.
		shared.view, shared.err = key.readView(context.WithoutCancel(ctx), &shared.currentTime)
		if shared.view.Compressed == nil {
			removeView()
		}
	}()
	return shared
}

// readViews starts all reads at once, so that they wait for one commit.
func readViews(ctx context.Context, state replicaState, query Query, answer *Answer) error {
	if query.Shows == nil {
		return readSeatMap(ctx, state, query, answer)
	}
	if len(query.Shows) > MaxViewCount {
		return fmt.Errorf("the query has %d shows, expected at most %d", len(query.Shows), MaxViewCount)
	}
	queryTime, reads := time.Now(), make([]*sharedView, len(query.Shows))
	for index, show := range query.Shows {
		reads[index] = startSharedRead(ctx, viewKey{state, query.Kind, show, bootclock.GetJumpCount()})
	}
	for _, shared := range reads {
		select {
		case <-shared.finished:
		case <-ctx.Done():
			return ctx.Err()
		}
		if shared.err != nil {
			return shared.err
		}
		view := shared.view
		view.Age = queryTime.Sub(shared.currentTime)
		answer.Views = append(answer.Views, view)
	}
	return nil
}
