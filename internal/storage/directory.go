package storage

import (
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"strings"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

// directoryState is the result of reading a data directory without changing it.
type directoryState struct {
	Recovered
	identity     Identity
	secret       uint64
	metadataFile *mirroredFile
	manifestFile *mirroredFile
	log          *logScan
	// hasEarlierDamage says that the stored metadata has a LostOp.
	hasEarlierDamage bool
	// hasExtent is storedMetadata.hasExtent.
	hasExtent bool
}

// readDirectory reads the metadata, the manifest and the log after the
// checkpoint. If expected is nil, the identity comes from the metadata.
func readDirectory(
	fileSystem vfs.FileSystem, expected *Identity, options Options, isCheckpointCorrupt bool,
) (*directoryState, error) {
	state := &directoryState{}
	if err := state.readMetadata(fileSystem, expected); err != nil {
		return nil, err
	}
	if err := state.readManifest(fileSystem); err != nil {
		return nil, err
	}
	state.hasEarlierDamage = state.Metadata.LostOp != 0
	var reasons []string
	var highest wire.Position
	var checkpointHead wire.PrepareHeader
	var headSequence uint64
	if state.Checkpoint != nil {
		checkpointHead, headSequence = state.Checkpoint.Head, state.Checkpoint.segmentSequence
		highest = checkpointHead.GetPosition()
	}
	if isCheckpointCorrupt || state.manifestFile.isLost {
		reasons = append(reasons, "the checkpoint is unreadable")
		state.Checkpoint, checkpointHead, headSequence = nil, wire.PrepareHeader{}, 0
		state.manifestFile.isLost = true
	}

	scan, err := listSegments(fileSystem, state.identity.ClusterID, state.secret)
	if err != nil {
		return nil, err
	}
	if err := scan.followChain(checkpointHead, headSequence, options.UseGoroutines); err != nil {
		return nil, err
	}
	state.log, state.Headers, state.secret = scan, scan.headers, scan.secret
	if scan.isDamaged {
		reasons = append(reasons, fmt.Sprintf("op %d of the log is unreadable", scan.head.Op+1))
	}
	if highest.IsBefore(scan.highest) {
		highest = scan.highest
	}
	if !state.metadataFile.hasValue &&
		(len(scan.segments) > 0 || state.metadataFile.isLost || state.manifestFile.hasValue) {
		reasons = append(reasons, "both copies of the metadata are unreadable")
		state.Metadata = Metadata{View: highest.View, WasVerified: highest.Op > 0}
	}
	endReason, err := state.findUnknownLogEnd(fileSystem, options.Watermark)
	if err != nil {
		return nil, err
	}
	lost, isEndUnknown := highest, state.Metadata.LostOp == wire.UnprovenLogEndOp
	// Verify, which passes no expected identity, reports missing files itself.
	if endReason != "" && (expected != nil || scan.unreadableName != "") {
		reasons, isEndUnknown = append(reasons, endReason), state.Metadata.WasVerified
	}
	if isEndUnknown {
		// Only a later view is sure to have the committed ops of that end.
		lost = wire.Position{View: max(highest.View, state.Metadata.View), Op: highest.Op + unknownLostOpCount}
		if state.isLogEndOnlyUnproven(reasons) {
			lost.Op = wire.UnprovenLogEndOp
		}
	}
	if missing := state.findMissingWatermark(options.Watermark, lost); missing.Op > 0 {
		lost = missing
		reasons = append(reasons, fmt.Sprintf("the log is an old copy, which lacks its watermark at op %d", lost.Op))
	}
	if len(reasons) > 0 {
		state.Damage = &Damage{Reason: strings.Join(reasons, "; "), View: highest.View, Op: highest.Op}
		if state.Metadata.GetLostPosition().IsBefore(lost) {
			state.Metadata.LostView, state.Metadata.LostOp = lost.View, lost.Op
		}
	}
	state.IsEmpty = !state.Metadata.WasVerified
	return state, nil
}

// unknownLostOpCount is added to the last known op if the end of the log is lost. No peer's log reaches the sum.
const unknownLostOpCount = 1 << 40

// findUnknownLogEnd says why the log may have continued after its last record, or returns "".
func (d *directoryState) findUnknownLogEnd(fileSystem vfs.FileSystem, watermarks WatermarkStore) (string, error) {
	file, err := readMirroredFile(fileSystem, extentFileName, kindExtent)
	if err != nil {
		return "", err
	}
	extent, isRecorded := parseExtent(file)
	scan, lastOp := d.log, max(d.log.head.Op, d.log.highest.Op)
	switch {
	case scan.unreadableName != "":
		return fmt.Sprintf("the first block of %s is unreadable", scan.unreadableName), nil
	case len(scan.segments) == 0 && d.Metadata.WasVerified:
		return "no log file remains", nil
	case d.hasExtent && !isRecorded:
		return fmt.Sprintf("both copies of %s are missing or unreadable", extentFileName), nil
	case scan.lastSequence < extent.NewestSequence:
		return "the last log file is missing or has no intact record", nil
	case scan.lastSequence == extent.NewestSequence && lastOp < extent.ClosedHeadOp:
		return fmt.Sprintf("the last log file lacks the ops up to %d", extent.ClosedHeadOp), nil
	case extent.isNewestShortened(scan):
		return fmt.Sprintf("the last log file is shorter than %d bytes", extent.NewestSize), nil
	}
	return d.findUnknownLegacyLogEnd(file, watermarks), nil
}

func (d *directoryState) readMetadata(fileSystem vfs.FileSystem, expected *Identity) error {
	file, err := readMirroredFile(fileSystem, metadataFileName, kindMetadata)
	if err != nil {
		return err
	}
	d.metadataFile = file
	if !file.hasValue {
		if expected == nil {
			return fmt.Errorf("%w: it has no readable metadata file", ErrCorrupt)
		}
		d.identity, file.clusterID = *expected, expected.ClusterID
		return nil
	}
	stored, err := parseMetadata(file.clusterID, file.value)
	if err != nil {
		return err
	}
	d.identity, d.secret, d.Metadata, d.hasExtent = stored.identity, stored.secret, stored.metadata, stored.hasExtent
	if expected == nil {
		return nil
	}
	return checkIdentity(stored.identity, *expected)
}

func (d *directoryState) readManifest(fileSystem vfs.FileSystem) error {
	file, err := readMirroredFile(fileSystem, manifestFileName, kindCheckpoint)
	if err != nil {
		return err
	}
	d.manifestFile = file
	if !file.hasValue {
		file.clusterID = d.identity.ClusterID
		return nil
	}
	if err := checkClusterID(file.clusterID, d.identity.ClusterID); err != nil {
		return fmt.Errorf("%s: %w", manifestFileName, err)
	}
	d.Checkpoint, err = parseStoredManifest(file.value)
	return err
}

// drawSecret returns a random non-zero value.
func drawSecret() uint64 {
	var data [8]byte
	_, _ = rand.Read(data[:]) // It never fails.
	return binary.LittleEndian.Uint64(data[:]) | 1
}
