package executor

import (
	"math/bits"
	"math/rand/v2"

	"github.com/palomar-seats/packlog/internal/platform/workerpool"
)

// The sizes are numbers of batches. See journal/10000-parallel-execution.md.
const (
	// minSharedSize is the size of a prepare whose work outlasts the start of the workers, and minBacklogSize that of
	// one that pays while they are running.
	minSharedSize, minBacklogSize = 512, 64
	// seriesSize batches are evaluated against one state. A longer series has more conflicts, and fewer waits.
	seriesSize = 4096
	// An evaluation overlaps the cache misses of its batches, and a job of the codec repays its own.
	batchesPerEvaluationJob, batchesPerCodecJob = 64, 256
)

// schedule divides the work of a stage into jobs, and runs them. Any division gives the same results.
type schedule struct {
	pool *workerpool.Pool
	// seed, unless it is 0, replaces the sizes by random ones.
	seed uint64
}

// UsePool replaces the default pool of workers, while no stage runs. With nil, each stage has only its own thread.
func (e *Executor) UsePool(pool *workerpool.Pool) {
	e.schedule.pool = pool
	e.decoding.decoders = make([]*packDecoder, pool.GetWorkerCount())
	e.encoding.builders = make([]*resultBuilder, pool.GetWorkerCount())
	e.evaluation.workers = make([]*evaluationWorker, pool.GetWorkerCount())
}

// RandomizeSchedule is for tests. It divides even small prepares into jobs, with sizes that follow from seed, which is
// not 0, and from no clock. Without workers, the caller runs the jobs in a random order.
func (e *Executor) RandomizeSchedule(seed uint64) { e.schedule.seed = seed }

func (s *schedule) isRandom() bool { return s.seed != 0 }

// isWorthSharing reports whether the workers may get a part of task, which has batchCount batches.
func (s *schedule) isWorthSharing(task *Task, batchCount int) bool {
	if s.isRandom() {
		return s.newRandom(task, 0).IntN(8) != 0
	}
	return s.pool.GetWorkerCount() > 1 &&
		(batchCount >= minSharedSize || batchCount >= minBacklogSize && task.HasBacklog)
}

// selectSize returns defaultSize, or a random size up to it.
func (s *schedule) selectSize(task *Task, defaultSize int) int {
	if !s.isRandom() {
		return defaultSize
	}
	random := s.newRandom(task, defaultSize)
	return 1 + random.IntN(max(defaultSize>>random.IntN(bits.Len(uint(defaultSize))), 1))
}

func (s *schedule) newRandom(task *Task, stream int) *rand.Rand {
	return rand.New(rand.NewPCG(s.seed+uint64(stream), task.header.Op*digestMultiplier))
}

func (s *schedule) runJobs(group *workerpool.Group, task *Task, jobCount int, job workerpool.Job) {
	if !s.isRandom() {
		group.Run(s.pool, jobCount, job)
		return
	}
	order := s.newRandom(task, jobCount).Perm(jobCount)
	group.Run(s.pool, jobCount, func(worker, index int) { job(worker, order[index]) })
}

// splitPacks returns the bounds of the jobs, as indexes of task.packs. It reuses bounds.
func (s *schedule) splitPacks(bounds []int, task *Task, load *stageLoad, isShareable bool) []int {
	bounds = append(bounds[:0], 0)
	packs, totalCount := task.packs, 0
	for index := range packs {
		totalCount += packs[index].batchCount
	}
	if isShareable && (load.isSaturated || s.isRandom()) && s.isWorthSharing(task, totalCount) {
		jobSize, count := s.selectSize(task, batchesPerCodecJob), 0
		for index := range packs {
			if count >= jobSize && totalCount >= jobSize/2 {
				bounds, count = append(bounds, index), 0
			}
			count, totalCount = count+packs[index].batchCount, totalCount-packs[index].batchCount
		}
	}
	return append(bounds, len(packs))
}

// getOrCreate returns elements[index], which it allocates at the first use.
func getOrCreate[T any](elements []*T, index int) *T {
	if elements[index] == nil {
		elements[index] = new(T)
	}
	return elements[index]
}

// extendSlice returns elements with at least length elements.
func extendSlice[T any](elements []T, length int) []T {
	return append(elements, make([]T, max(length-len(elements), 0))...)
}
