package executor

// ForceParallelStages makes the next prepare use the pool in all stages, regardless of the clock.
func (e *Executor) ForceParallelStages() {
	e.decoding.load.isSaturated, e.encoding.load.isSaturated = true, true
	e.selector = evaluationSelector{prefersEvaluation: true}
}
