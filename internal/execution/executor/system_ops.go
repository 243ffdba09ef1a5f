package executor

import (
	"github.com/palomar-seats/packlog/internal/execution/system"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// GetSystemState returns the immutable system state after the last prepare. It belongs to the Apply stage.
func (e *Executor) GetSystemState() *system.State { return e.system.GetState() }

// ApplySystemOp changes the system state outside the log, for a restore that stores the result as the checkpoint of
// header. It belongs to the Apply stage.
func (e *Executor) ApplySystemOp(op system.Op, header *wire.PrepareHeader) error {
	defer e.publishCatalogLineage()
	e.system.BeginPrepare(header)
	return e.system.Apply(op, header)
}

// GetSystemOpError returns why Apply has rejected the system op of the prepare, or nil.
func (t *Task) GetSystemOpError() error { return t.systemOpError }

func (t *Task) decodeSystemOp(prepare *wire.Prepare) {
	if prepare.HasSystemOp() {
		t.systemOp, t.systemOpError = system.ParseOp(prepare.GetSystemOp())
	}
	if raise := t.systemOp.RaiseLimit; raise != nil {
		t.systemRaise = limitRaise{limit: sessionLimitsByTable[raise.Table], value: raise.Limit}
	}
}

func (e *Executor) applySystemPart(task *Task) {
	e.system.BeginPrepare(&task.header)
	if task.systemOp.RaiseLimit != nil {
		task.systemOpError = e.applySystemRaise(&task.systemRaise, task.systemOp.RaiseLimit.Table)
	} else if task.header.HasSystemOp() && task.systemOpError == nil {
		task.systemOpError = e.system.Apply(task.systemOp, &task.header)
	}
}
