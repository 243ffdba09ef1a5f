package executor

import (
	"time"

	"golang.org/x/sys/cpu"

	"github.com/palomar-seats/packlog/internal/platform/workerpool"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
)

// ResultPack is the encoded answer to one pack.
type ResultPack struct {
	// ID is the ID of the pack; ID.Gateway is the recipient.
	ID multibatch.PackID
	// Bytes is the input of multibatch.ResultDecoder.
	Bytes []byte
}

// encodeStage is the state of EncodeResults.
type encodeStage struct {
	group    workerpool.Group
	job      workerpool.Job
	load     stageLoad
	builders []*resultBuilder // By worker.

	// These belong to the current prepare.
	task        *Task
	jobBounds   []int
	buffer      []byte
	resultPacks []ResultPack
}

type resultBuilder struct {
	multibatch.ResultBuilder
	_ cpu.CacheLinePad
}

// EncodeResults is the last stage: it checksums the replies and returns one result pack
// per pack, in order, or nil if the task was decoded without replies. It uses the capacity of
// buffer, which may be nil, before it allocates.
func (e *Executor) EncodeResults(task *Task, buffer []byte) []ResultPack {
	if !task.hasReplies {
		return nil
	}
	s, resultPacks := &e.encoding, make([]ResultPack, len(task.packs))
	defer s.load.addWorkSince(time.Now())
	s.task, s.buffer, s.resultPacks = task, buffer, resultPacks
	s.jobBounds = e.schedule.splitPacks(s.jobBounds, task, &s.load, true)
	e.schedule.runJobs(&s.group, task, len(s.jobBounds)-1, s.job)
	s.buffer, s.resultPacks = nil, nil
	return resultPacks
}

// getBufferOffset divides the buffer among the jobs in proportion to their results.
func (s *encodeStage) getBufferOffset(packIndex int) int {
	if packIndex == len(s.task.packs) {
		return cap(s.buffer)
	}
	resultsOffset := s.task.offsets[s.task.packs[packIndex].firstBatch].results
	return cap(s.buffer) * int(resultsOffset) / max(len(s.task.results), 1)
}

// encodePacks is encodeStage.job.
func (s *encodeStage) encodePacks(worker, jobIndex int) {
	task, builder := s.task, getOrCreate(s.builders, worker)
	firstPack, packEnd := s.jobBounds[jobIndex], s.jobBounds[jobIndex+1]
	start := s.getBufferOffset(firstPack)
	buffer := s.buffer[start:start:s.getBufferOffset(packEnd)]
	for packIndex := firstPack; packIndex < packEnd; packIndex++ {
		pack := &task.packs[packIndex]
		for index := pack.firstBatch; index < pack.firstBatch+pack.batchCount; index++ {
			reply := multibatch.Reply{Status: multibatch.StatusMalformed}
			if !pack.isMalformed {
				batch := &task.batches[index]
				if reply.Status = batch.status; reply.Status.HasResults() {
					reply.Results = task.getResults(index)
				}
				reply.Checksum = multibatch.ComputeReplyChecksumFromDigest(batch.Session, batch.Sequence, batch.Digest,
					reply.Results)
			}
			builder.Add(reply)
		}
		data := builder.FinishInto(buffer, pack.id, true)
		s.resultPacks[packIndex] = ResultPack{ID: pack.id, Bytes: data}
		if len(data) <= cap(buffer) {
			buffer = data[len(data):]
		} else {
			buffer = nil
		}
	}
}
