//go:build tigerbeetle

package main

import (
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"

	tigerbeetle "github.com/tigerbeetle/tigerbeetle-go"
)

const (
	// tigerBeetleSessionLimit is the size of the server's session table.
	tigerBeetleSessionLimit = 64
	// All transfers use the same two accounts, which is the fastest case.
	debitAccountID  = 1
	creditAccountID = 2
)

func init() {
	knownPeers[tigerBeetleName] = peer{
		name:            tigerBeetleName,
		defaultSettings: settings{"cache_grid_mib": 1024, "pipelined_session_count": 4},
		prepareCommand:  prepareTigerBeetleCommand,
		openDriver:      openTigerBeetleDriver,
		adaptShape:      adaptTigerBeetleShape,
	}
}

// adaptTigerBeetleShape keeps one session for the driver. Only requests of the
// same session share a prepare, so the pipelined shape puts its requests in
// flight on few sessions. A transfer has a fixed size.
func adaptTigerBeetleShape(original shape, values settings) shape {
	sessionCount := min(original.ConnectionCount, tigerBeetleSessionLimit-1)
	if original.Name == independentShapeName {
		return shape{original.Name, sessionCount, 1, eventSize}
	}
	sessionCount = min(sessionCount, max(1, values["pipelined_session_count"]))
	inFlightCount := original.ConnectionCount * original.InFlightCount / sessionCount
	return shape{original.Name, sessionCount, inFlightCount, eventSize}
}

func prepareTigerBeetleCommand(ctx context.Context, binaryPath string, config replicaConfig) ([]string, error) {
	dataPath := filepath.Join(config.DataDirectory, "data.tigerbeetle")
	text, err := exec.CommandContext(ctx, binaryPath, "format", "--cluster=0",
		"--replica="+strconv.Itoa(config.Index), "--replica-count="+strconv.Itoa(replicaCount),
		dataPath).CombinedOutput()
	if err != nil {
		return nil, fmt.Errorf("%s format: %w: %s", binaryPath, err, text)
	}
	return []string{
		binaryPath, "start", "--addresses=" + strings.Join(config.ClientAddresses[:], ","),
		fmt.Sprintf("--cache-grid=%dMiB", config.Settings["cache_grid_mib"]),
		// The defaults admit 32 connections and about 250 prepares/s.
		"--experimental", "--limit-pipeline-requests=57", "--commit-stall-probability=0/1",
		dataPath,
	}, nil
}

// tigerBeetleSession is a connection; the first one also serves as the driver.
type tigerBeetleSession struct {
	addresses []string
	client    tigerbeetle.Client
}

func openTigerBeetleSession(addresses []string) (*tigerBeetleSession, error) {
	client, err := tigerbeetle.NewClient(tigerbeetle.ToUint128(0), addresses)
	return &tigerBeetleSession{addresses, client}, err
}

// closeOnCancel interrupts blocked calls, because the client has no timeouts.
func (s *tigerBeetleSession) closeOnCancel(ctx context.Context) (stop func() bool) {
	return context.AfterFunc(ctx, s.close)
}

func openTigerBeetleDriver(ctx context.Context, config clusterConfig) (driver, error) {
	// The client logs every refused connection, so wait for the listeners first.
	for _, address := range config.ClientAddresses {
		socket, err := newDialer(0).DialContext(ctx, "tcp", address)
		if err != nil {
			return nil, err
		}
		_ = socket.Close()
	}
	session, err := openTigerBeetleSession(config.ClientAddresses[:])
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, 5*probeTimeout)
	defer cancel()
	defer session.closeOnCancel(ctx)()
	// submitRequest detects an account that was not created.
	_, err = session.client.CreateAccounts([]tigerbeetle.Account{
		{ID: tigerbeetle.ToUint128(debitAccountID), Ledger: 1, Code: 1},
		{ID: tigerbeetle.ToUint128(creditAccountID), Ledger: 1, Code: 1},
	})
	if err != nil {
		session.close()
		return nil, err
	}
	return session, nil
}

func (s *tigerBeetleSession) openConnection(ctx context.Context, _, _ int) (connection, error) {
	session, err := openTigerBeetleSession(s.addresses)
	if err != nil {
		return nil, err
	}
	// The first call registers the session.
	if _, err := session.countCommitted(ctx); err != nil {
		session.close()
		return nil, err
	}
	return session, nil
}

// countCommitted reads the balance, which each request increases by one.
func (s *tigerBeetleSession) countCommitted(ctx context.Context) (uint64, error) {
	defer s.closeOnCancel(ctx)()
	accounts, err := s.client.LookupAccounts([]tigerbeetle.Uint128{tigerbeetle.ToUint128(debitAccountID)})
	if err != nil {
		return 0, err
	}
	if len(accounts) != 1 {
		return 0, fmt.Errorf("account %d does not exist", debitAccountID)
	}
	return accounts[0].DebitsPosted.BigInt().Uint64(), nil
}

// submitRequest sends one 128-byte transfer per event of payload.
func (s *tigerBeetleSession) submitRequest(ctx context.Context, _ requestID, payload []byte) (uint64, error) {
	defer s.closeOnCancel(ctx)()
	transfers := make([]tigerbeetle.Transfer, len(payload)/eventSize)
	for index := range transfers {
		transfers[index] = tigerbeetle.Transfer{
			// Increasing IDs are the fastest case for the LSM tree.
			ID:              tigerbeetle.ID(),
			DebitAccountID:  tigerbeetle.ToUint128(debitAccountID),
			CreditAccountID: tigerbeetle.ToUint128(creditAccountID),
			Ledger:          1,
			Code:            1,
		}
	}
	transfers[0].Amount = tigerbeetle.ToUint128(1)
	results, err := s.client.CreateTransfers(transfers)
	if err != nil {
		return 0, err
	}
	if len(results) != len(transfers) {
		return 0, fmt.Errorf("%w: %d results for %d transfers", errInvalidAcknowledgement, len(results), len(transfers))
	}
	for _, result := range results {
		if result.Status != tigerbeetle.TransferCreated {
			return 0, fmt.Errorf("%w: transfer status %v", errInvalidAcknowledgement, result.Status)
		}
	}
	return results[0].Timestamp, nil
}

func (s *tigerBeetleSession) close() { s.client.Close() }
