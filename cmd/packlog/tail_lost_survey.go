package main

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/logclient"
)

// errForkUnavailable can end by itself, as after a view change.
var errForkUnavailable = errors.New("no replica serves a history that packlog recover has begun; see packlog status")

// surveyedHistory describes the replicas that have one history.
type surveyedHistory struct {
	id    wire.HistoryID
	forks changestream.Lineage
	// startOp follows the last op that it is known to share with the present history.
	startOp   uint64
	indexes   []int
	addresses []string
	// hasMajority says that a majority of its voters has complete logs at addresses, and so every acknowledged op.
	hasMajority, isServing bool
	voterCount             int
	// readableOp is the end of its feed, and headOp that of its voters' logs.
	readableOp, headOp uint64
	// headOps has the end of the log of each of indexes.
	headOps                 []uint64
	hasListedUnconfirmedOps bool
	// isReplaying says that readableOp may still rise.
	isReplaying bool
}

// historySurvey assigns each replica to its history.
type historySurvey struct {
	current *surveyedHistory
	// replaced has the oldest first. It includes the parent of current, even if no replica has it.
	replaced []*surveyedHistory
	// unrelated share no recorded ancestor with current.
	unrelated     []*surveyedHistory
	silentIndexes []int
	// hasSilentRegion says that silentIndexes are most of a region, which may have had a history of its own.
	hasSilentRegion bool
	// removedIndexes are not asked, since the cluster file has removed them.
	removedIndexes []int
	// unaccountedIDs are the replaced histories in which a majority can have acknowledged an op that is neither
	// inherited nor on a replica that answers.
	unaccountedIDs []wire.HistoryID
	unseenRegions  []unseenRegion
	// excludesOldDisks is that of surveyOptions.
	excludesOldDisks bool
}

// surveyOptions has what no replica knows.
type surveyOptions struct {
	// abandonedIDs is admin.RecoveryRecord.AbandonedIDs.
	abandonedIDs []wire.HistoryID
	// excludesOldDisks is the operator's statement that no disk is an old copy.
	excludesOldDisks bool
	// excludesUnrecordedPromotions is the operator's statement that the record or the forks have every promotion.
	excludesUnrecordedPromotions bool
}

// surveyHistories takes the statuses by replica index.
func surveyHistories(
	cluster *config.Cluster, statuses []changestream.Status, options surveyOptions,
) (survey historySurvey, _ error) {
	current, err := selectCurrentStatus(cluster, statuses)
	if err != nil {
		return survey, err
	}
	// Its feed is read up to the end of the inherited log, even if no replica has executed that yet.
	survey.current = &surveyedHistory{id: current.GetHistoryID(), forks: current.Forks, readableOp: current.InheritedOp}
	histories := []*surveyedHistory{survey.current, {id: current.Forks[0].ID}}
	for index, node := range cluster.IterateReplicas {
		id := statuses[index].GetHistoryID()
		if id.IsZero() {
			survey.silentIndexes = append(survey.silentIndexes, index)
			continue
		} else if id.IsSuccessorOf(survey.current.id) {
			return survey, errForkUnavailable
		}
		position := slices.IndexFunc(histories, func(history *surveyedHistory) bool { return history.id == id })
		if position < 0 {
			position, histories = len(histories), append(histories, &surveyedHistory{id: id})
		}
		histories[position].addReplica(index, node.AdminAddress, &statuses[index])
	}
	for index, node := range cluster.Replicas {
		if node.Role == config.RoleRemoved {
			survey.removedIndexes = append(survey.removedIndexes, index)
		} else if isSilentRegion(cluster.FindRegionReplicas(node.Region), survey.silentIndexes) {
			survey.hasSilentRegion = true
		}
	}
	for _, history := range histories[1:] {
		if commonOp, isRelated := history.forks.FindCommonOp(history.id, current.Forks); isRelated {
			history.startOp, survey.replaced = commonOp+1, append(survey.replaced, history)
		} else {
			survey.unrelated = append(survey.unrelated, history)
		}
	}
	slices.SortStableFunc(survey.replaced, func(a, b *surveyedHistory) int {
		return cmp.Compare(a.id.GetForkNumber(), b.id.GetForkNumber())
	})
	var ids []wire.HistoryID
	for _, history := range survey.replaced {
		ids = append(ids, history.id)
	}
	for _, history := range append([]*surveyedHistory{survey.current}, survey.replaced...) {
		for _, fork := range history.forks {
			if !slices.Contains(ids, fork.ID) {
				ids = append(ids, fork.ID)
			}
		}
	}
	for _, id := range slices.Concat(current.AbandonedIDs, options.abandonedIDs) {
		if survey.current.id.IsSuccessorOf(id) && !slices.Contains(ids, id) {
			ids = append(ids, id)
		}
	}
	survey.unaccountedIDs = slices.DeleteFunc(ids, func(id wire.HistoryID) bool {
		return isAccounted(id, statuses, options.excludesOldDisks)
	})
	survey.excludesOldDisks = options.excludesOldDisks
	if !options.excludesUnrecordedPromotions {
		survey.unseenRegions = findUnseenRegions(cluster, statuses, &current)
	}
	return survey, nil
}

func isSilentRegion(indexes, silentIndexes []int) bool {
	silentCount := 0
	for _, index := range indexes {
		if slices.Contains(silentIndexes, index) {
			silentCount++
		}
	}
	return wire.CheckVoterCount(len(indexes)) == nil && silentCount > len(indexes)/2
}

// isAccounted reports whether every majority of the last epoch of the history id has a voter that still has its
// current log, or whose current log a fork has.
func isAccounted(id wire.HistoryID, statuses []changestream.Status, excludesOldDisks bool) bool {
	var lastEpoch uint64
	for _, status := range statuses {
		if lastEpoch = max(lastEpoch, status.VoterLogs[id].Epoch); status.GetHistoryID() == id {
			lastEpoch = max(lastEpoch, status.Epoch)
		}
	}
	var accountedCount, voterCount int
	for _, status := range statuses {
		log, exists := status.VoterLogs[id]
		if exists && log.Epoch == lastEpoch && (log.IsCurrent || excludesOldDisks) {
			accountedCount, voterCount = accountedCount+1, int(log.VoterCount)
		}
	}
	return accountedCount > 0 && voterCount-accountedCount <= voterCount/2
}

// omitHistoriesBefore restricts the survey to the history whose ID starts with prefix, and those with a later fork.
func (s *historySurvey) omitHistoriesBefore(prefix string) error {
	index := slices.IndexFunc(s.current.forks, func(fork changestream.EarlierHistory) bool {
		return strings.HasPrefix(fork.ID.String(), prefix)
	})
	if index < 0 {
		return fmt.Errorf("--since-history is %q, expected the start of a history that %s continues", prefix,
			s.current.id)
	}
	isEarlier := s.current.forks[index].ID.IsSuccessorOf
	s.unaccountedIDs = slices.DeleteFunc(s.unaccountedIDs, isEarlier)
	s.unseenRegions = slices.DeleteFunc(s.unseenRegions, func(r unseenRegion) bool { return isEarlier(r.parentID) })
	s.replaced = slices.DeleteFunc(s.replaced, func(h *surveyedHistory) bool { return isEarlier(h.id) })
	return nil
}

// selectCurrentStatus returns that of a replica which serves the latest fork.
func selectCurrentStatus(
	cluster *config.Cluster, statuses []changestream.Status,
) (current changestream.Status, _ error) {
	for _, status := range statuses {
		if len(status.Forks) > 0 && !status.IsRecovering && !status.IsIsolated &&
			status.GetHistoryID().GetForkNumber() > current.GetHistoryID().GetForkNumber() {
			current = status
		}
	}
	if len(current.Forks) > 0 {
		return current, nil
	}
	for index := range cluster.IterateReplicas {
		if len(statuses[index].Forks) > 0 || statuses[index].GetHistoryID().IsZero() {
			return current, errForkUnavailable
		}
	}
	return current, errors.New("no replica has a history that packlog recover has begun")
}

func (h *surveyedHistory) addReplica(index int, address string, status *changestream.Status) {
	h.indexes, h.addresses = append(h.indexes, index), append(h.addresses, address)
	h.readableOp, h.headOps = max(h.readableOp, status.Op), append(h.headOps, status.HeadOp)
	h.isServing = h.isServing || !status.IsRecovering && !status.IsIsolated
	h.isReplaying = h.isReplaying || status.IsReplaying
	if len(status.Forks) > len(h.forks) {
		h.forks = status.Forks
	}
	if !status.IsLearner {
		if !status.HasIncompleteLog {
			h.voterCount++
		}
		h.headOp, h.hasMajority = max(h.headOp, status.HeadOp), h.voterCount > status.GetVoterCount()/2
	}
}

// selectChanges returns subscription for the changes of h from the op and the index of from.
func (h *surveyedHistory) selectChanges(
	subscription logclient.SubscribeConfig, from logclient.Offset,
) logclient.SubscribeConfig {
	id := h.forks.FindHistoryID(from.Op, h.id)
	from.Cluster = [4]byte(id[:])
	// A replica that has restarted since its status reports an earlier end until it has replayed its log.
	subscription.AdminAddresses, subscription.From, subscription.MinEndOp = h.addresses, from, h.readableOp
	return subscription
}

// checkIsSettled is the part of checkIsComplete that can end by itself.
func (s *historySurvey) checkIsSettled() (err error) {
	for _, h := range s.replaced {
		if h.isServing {
			err = errors.Join(err, fmt.Errorf("the list is incomplete: the earlier history %s still serves; let its "+
				"replicas reach the present ones, and repeat the command", h.id))
		} else if h.hasMajority && h.readableOp < h.headOp {
			err = errors.Join(err, fmt.Errorf("the list is incomplete: the earlier history %s is readable up to op %d "+
				"of %d; start all of its voters, and repeat the command; if all run, its last op may be an undecided "+
				"change of the members, which stays unreadable", h.id, h.readableOp, h.headOp))
		}
	}
	if s.hasSilentRegion || len(s.unaccountedIDs)+len(s.unseenRegions) > 0 && len(s.silentIndexes) > 0 {
		err = errors.Join(err, fmt.Errorf("the list may be incomplete: replicas %v do not answer", s.silentIndexes))
	}
	return err
}

func (s *historySurvey) checkIsComplete() error {
	err := s.checkIsSettled()
	if len(s.unaccountedIDs) > 0 {
		rebootRule := "a disk that has rebooted counts only with --no-old-disk"
		if s.excludesOldDisks {
			rebootRule = "a rebooted founder of a fork counts only after recover --no-old-disk"
		}
		err = errors.Join(err, fmt.Errorf("the list may be incomplete: too few voters of the histories %s still have "+
			"them or have kept a verified log, so it lacks what only a lost, emptied or old disk or a former machine "+
			"had; %s, a log that ends with an undecided change of the members never counts, and --since-history "+
			"omits the histories that were listed before", s.unaccountedIDs, rebootRule))
		if len(s.removedIndexes) > 0 {
			err = errors.Join(err, fmt.Errorf("the removed replicas %v are not asked", s.removedIndexes))
		}
	}
	for _, region := range s.unseenRegions {
		err = errors.Join(err, fmt.Errorf("the list may be incomplete: most replicas of region %q gave no log when "+
			"packlog recover ended history %s and have shown none since, or are silent, refilled or removed, so it "+
			"lacks the changes of any promotion of that region that the record omits; if there was none, pass "+
			"--no-unrecorded-promotion", region.name, region.parentID))
	}
	for _, h := range s.replaced {
		if !h.hasMajority && !h.hasListedUnconfirmedOps && h.readableOp < h.headOp {
			err = errors.Join(err, fmt.Errorf("the ops from %d to %d of history %s are not listed, because only a "+
				"minority has them; they were never acknowledged, unless a voter of that history has lost its data",
				max(h.readableOp+1, h.startOp), h.headOp, h.id))
		}
	}
	for _, h := range s.unrelated {
		err = errors.Join(err, fmt.Errorf("the list is incomplete: replicas %v have history %s, which no recorded "+
			"fork connects with the present one; read them with --admin-addresses and without --config", h.indexes,
			h.id))
	}
	return err
}
