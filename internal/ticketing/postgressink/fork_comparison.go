package postgressink

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"reflect"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/logclient"
)

// A fork also inherits ops after its EarlierHistory.LastOp, of whose commit it does not know. The sink compares the
// rows of those ops with the changes of the fork.

// These are indexes in columnNames.
const historyColumnIndex, detailsColumnIndex = 2, 7

// extendKeptOps returns history with the LastOp up to which it has the changes that are stored from the history of the
// sink's offset. It changes no table. An op that the cluster no longer retains counts as different, as does a row
// before the stored snapshot.
func (s *sink) extendKeptOps(ctx context.Context, history logclient.History) (logclient.History, error) {
	end := s.position.nextOffset
	earlier, isRelated := findEarlierHistory(history, end)
	isSibling := s.position.isInSiblingFork(history)
	isAncestor := isRelated && wire.HistoryID(history.ID).IsRelatedFork(earlier.ID)
	if !isAncestor && !isSibling || isInherited(history, end) || s.position.needsSnapshot {
		return history, nil
	}
	ctx, cancel := context.WithTimeout(ctx, scanTimeout)
	defer cancel()
	if isSibling {
		commonOp, err := s.findCommonOp(ctx, history)
		if err != nil {
			return history, fmt.Errorf("find the ops that both forks have inherited: %w", err)
		}
		earlier = logclient.EarlierHistory{ID: s.position.historyID, LastOp: commonOp}
	}
	config := s.Feed
	config.From = client.Offset{Cluster: [4]byte(history.ID[:]), Op: max(earlier.LastOp, s.position.snapshotOp) + 1}
	config.StopsAtEnd, config.ConsumerName = true, ""
	subscription, err := client.Subscribe(changestream.WithKnownHistory(ctx, history.ID), config)
	if err != nil {
		return history, fmt.Errorf("read the fork from offset %s: %w", config.From, err)
	}
	defer subscription.Close()
	query := fmt.Sprintf("SELECT %s FROM $schema.changes WHERE op >= %d AND (op, change_index) < (%d, %d) "+
		"ORDER BY op, change_index", columnNames, earlier.LastOp+1, end.Op, end.Index)
	rows := s.connection.PgConn().ExecParams(ctx, s.expandSchema(query), nil, nil, nil, []int16{pgx.BinaryFormatCode})
	nextOp, hasEqualRow, err := s.findEqualEnd(ctx, subscription, rows, config.From, end)
	if _, queryErr := rows.Close(); err != nil || queryErr != nil {
		return history, fmt.Errorf("compare the stored changes with the fork: %w", errors.Join(err, queryErr))
	}
	if !hasEqualRow && s.position.mayLoseSnapshot(history) {
		return history, nil // The fork may not even have the op of the snapshot.
	}
	history.Earlier = slices.Clone(history.Earlier)
	if isSibling {
		history.Earlier = append(history.Earlier, earlier)
	}
	for index, other := range history.Earlier { // The equal rows may also have the prefixes of its ancestors.
		if other == earlier || isSibling && other.LastOp >= earlier.LastOp && other.LastOp < nextOp &&
			wire.HistoryID(history.ID).IsRelatedFork(other.ID) {
			history.Earlier[index].LastOp, history.Earlier[index].NextOp = nextOp-1, nextOp
		}
	}
	return history, nil
}

// findEqualEnd returns the op after the last one in which subscription, which starts at from, has exactly the changes
// of rows, as far as those precede end.
func (s *sink) findEqualEnd(
	ctx context.Context, subscription *client.Subscription, rows *pgconn.ResultReader, from, end client.Offset,
) (nextOp uint64, hasEqualRow bool, _ error) {
	isBeforeEnd := func(offset client.Offset) bool {
		return offset.Op < end.Op || offset.Op == end.Op && offset.Index < end.Index
	}
	hasRow := rows.NextRow()
	limitToNextRow := func(op uint64) uint64 {
		if hasRow {
			return min(op, binary.BigEndian.Uint64(rows.Values()[0]))
		}
		return op
	}
	var encoder rowEncoder
	for isBeforeEnd(from) {
		batch, err := subscription.Receive(ctx)
		//nolint:errorlint // A wrapped io.EOF is a failure.
		if err == io.EOF || errors.Is(err, client.ErrOffsetNotRetained) || s.acceptVoterRefusal(err) {
			return limitToNextRow(from.Op), hasEqualRow, nil
		} else if err != nil {
			return 0, false, err
		}
		for _, change := range batch.Changes {
			if !isBeforeEnd(change.Offset) {
				break
			}
			if !hasRow || !isRowEqual(encoder.appendRow(nil, &change), rows.Values()) {
				return limitToNextRow(change.Offset.Op), hasEqualRow, nil
			}
			hasRow, hasEqualRow = rows.NextRow(), true
		}
		from = batch.NextOffset
	}
	return limitToNextRow(end.Op + uint64(min(end.Index, 1))), hasEqualRow, nil
}

// isRowEqual compares a result of rowEncoder.appendRow with the binary values of columnNames, except for history.
func isRowEqual(row []byte, storedValues [][]byte) bool {
	row = row[2:]
	for index, stored := range storedValues {
		size := int32(binary.BigEndian.Uint32(row)) // It is -1 for NULL.
		value := row[4 : 4+max(size, 0)]
		row = row[4+len(value):]
		if size < 0 != (stored == nil) || index != historyColumnIndex &&
			!bytes.Equal(value, stored) && (index != detailsColumnIndex || !areDetailsEqual(value, stored)) {
			return false
		}
	}
	return true
}

// areDetailsEqual compares two binary jsonb values, which PostgreSQL reformats.
func areDetailsEqual(first, second []byte) bool {
	var objects [2]map[string]any
	for index, value := range [][]byte{first, second} {
		decoder := json.NewDecoder(bytes.NewReader(value[1:]))
		if decoder.UseNumber(); decoder.Decode(&objects[index]) != nil {
			return false
		}
		delete(objects[index], "offset") // It keeps the history in which the change was first read.
	}
	return reflect.DeepEqual(objects[0], objects[1])
}
