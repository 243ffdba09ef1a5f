package replica

import (
	"errors"
	"fmt"
	"strings"
)

// retentionProblemTicks is the wait for a checkpoint that the retention needs, after which the status reports it.
const retentionProblemTicks = 6000

// describeMajorityWait returns Status.MajorityWait.
func (r *Replica) describeMajorityWait() string {
	switch {
	case !r.comparison.canAnswer():
		return ""
	case r.publisher.isStalled():
		return r.describeStall()
	case r.tick-r.checkpoints.retentionTick >= retentionProblemTicks:
		return fmt.Sprintf("cannot recycle its log after op %d, because it has no later confirmed checkpoint. Check "+
			"that a majority of the replicas can write checkpoints.", r.checkpoints.latest.Op)
	default:
		return ""
	}
}

func (r *Replica) describeStall() string {
	if cause := r.describeCheckpointNeed(); cause != "" {
		command := fmt.Sprint("trust-state --index ", r.membership.GetID(r.index))
		if r.checkStateIsTrustable() != nil {
			command = "restore"
		}
		return fmt.Sprintf("%s, and no majority can confirm a new checkpoint. Start each stopped or stalled replica. "+
			"If that is impossible, see 'packlog %s --help'.", cause, command)
	}
	agreement, op := &r.publisher.agreement, r.publisher.getAgreedOp()+1
	if !r.protocol.IsPrimary() || r.execution.applied.Op < max(op, r.protocol.GetCommit()) {
		return ""
	}
	var names []string
	for index := range r.membership.Voters.IterateSlots {
		if index != r.index && agreement.peers[index].matchingOp < op {
			names = append(names, fmt.Sprint("replica-", r.membership.GetID(index)))
		}
	}
	return fmt.Sprintf("withholds the results from op %d on until a majority has computed them. It waits for the "+
		"execution of %s.", op, strings.Join(names, ", "))
}

// describeCheckpointNeed says what only a new checkpoint of this replica can end, or returns "".
func (r *Replica) describeCheckpointNeed() string {
	switch {
	case r.checkpoints.awaitedOp != 0:
		return "has a full disk"
	case r.hasDamagedBase() && r.reader.hasRecentError():
		return "cannot read data that a peer needs"
	case r.checkpoints.isUnconfirmedCopy:
		return "has copied its state from a peer before rules version 4"
	default:
		return ""
	}
}

func (r *Replica) checkStateIsTrustable() error {
	switch execution := &r.execution; {
	case !r.publisher.isStalled() || r.describeCheckpointNeed() == "":
		return errors.New("this replica waits for no confirmation of a checkpoint")
	case !r.comparison.canAnswer() || r.comparison.mismatchMask != 0 || r.publisher.agreement.mismatchMask != 0:
		return fmt.Errorf("%w: a peer has computed other results or another state hash", ErrDiverged)
	case r.Limits.Protocol.KeepsDataInLog && r.reader.damagedOp > r.checkpoints.latest.Op &&
		!r.Storage.Log.IsPrefixRecyclable(r.reader.damagedOp+1):
		return fmt.Errorf("a checkpoint would skip the events of op %d, which the archive lacks", r.reader.damagedOp)
	case !execution.isStateCommitted():
		return fmt.Errorf("the state includes op %d, and only op %d is committed", execution.submitted.Op,
			execution.applied.Op)
	default:
		return nil
	}
}

// TrustState starts a checkpoint that the operator confirms instead of a majority.
func (r *Replica) TrustState() error {
	if err := r.checkStateIsTrustable(); err != nil {
		return err
	}
	job := r.execution.checkpointAppliedState()
	if job == nil {
		return errors.New("this replica is writing a checkpoint; repeat the command")
	}
	job.isTrusted = true
	r.logger.Warn("the operator vouches for a state that no majority has confirmed", "op", job.head.Op)
	return nil
}
