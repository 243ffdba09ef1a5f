package workload

import (
	"math"
	"math/rand/v2"
	"strconv"
)

// recoveryS is the fault-free time at the end of a random schedule.
const recoveryS = 3.0

// GenerateRandomFaults returns a fault schedule that depends only on its arguments. It is a series
// of episodes, each of which undoes its faults before the next begins. Any number of replicas may be
// killed, paused, cut off or lose power. An old or empty disk is given to one replica at a time and is
// followed by a longer fault-free period, because the protocol assumes that only a minority is rolled back at once.
func GenerateRandomFaults(seed uint64, replicaCount, gatewayCount int, durationS float64) []Fault {
	schedule := &randomSchedule{
		random:       rand.New(rand.NewPCG(seed, 0xfa17)),
		replicaCount: replicaCount,
		gatewayCount: gatewayCount,
	}
	for {
		completeCount := len(schedule.faults)
		schedule.advanceTime(0.5, 3)
		schedule.addEpisode()
		if schedule.nowS > durationS-recoveryS {
			return schedule.faults[:completeCount]
		}
	}
}

type randomSchedule struct {
	random       *rand.Rand
	replicaCount int
	gatewayCount int
	nowS         float64
	faults       []Fault
}

func (schedule *randomSchedule) advanceTime(minimumS, maximumS float64) {
	delayS := minimumS + (maximumS-minimumS)*schedule.random.Float64()
	schedule.nowS = math.Round((schedule.nowS+delayS)*1000) / 1000
}

func (schedule *randomSchedule) addFault(action Action, targets []string) {
	schedule.faults = append(schedule.faults, Fault{AtS: schedule.nowS, Action: action, Targets: targets})
}

func (schedule *randomSchedule) addOutage(action, inverseAction Action, targets []string) {
	schedule.addFault(action, targets)
	schedule.advanceTime(0.05, 2)
	schedule.addFault(inverseAction, targets)
}

// drawReplicaOrder returns every replica label in random order, with the primary first at least half of the time.
func (schedule *randomSchedule) drawReplicaOrder() []string {
	labels := make([]string, schedule.replicaCount)
	for index := range labels {
		labels[index] = "r" + strconv.Itoa(index)
	}
	shuffled := labels[schedule.random.IntN(2):]
	schedule.random.Shuffle(len(shuffled), func(i, j int) { shuffled[i], shuffled[j] = shuffled[j], shuffled[i] })
	return labels
}

func (schedule *randomSchedule) addEpisode() {
	random := schedule.random
	schedule.addFault(ActionAssignLabels, nil)
	labels := schedule.drawReplicaOrder()
	targets := labels[:1+random.IntN((schedule.replicaCount-1)/2)]
	if random.IntN(4) == 0 {
		targets = labels[:1+random.IntN(schedule.replicaCount)]
	}
	switch kind := random.IntN(12); {
	case kind < 2:
		schedule.addOutage(ActionKill, ActionRestart, targets)
	case kind < 4:
		schedule.addOutage(ActionPause, ActionResume, targets)
	case kind < 6:
		schedule.addOutage(ActionPowerLoss, ActionRestart, targets)
	case kind < 8 || (kind >= 10 && schedule.gatewayCount == 0):
		schedule.addPartition(labels)
	case kind < 10:
		schedule.addDiskRollback(labels[:1])
	case kind == 10:
		schedule.addOutage(ActionKillGateway, ActionRestartGateway, schedule.drawGateway())
	default:
		schedule.addOutage(ActionPauseGateway, ActionResumeGateway, schedule.drawGateway())
	}
}

func (schedule *randomSchedule) drawGateway() []string {
	return []string{"g" + strconv.Itoa(schedule.random.IntN(schedule.gatewayCount))}
}

func (schedule *randomSchedule) addPartition(labels []string) {
	random := schedule.random
	splitIndex := 1 + random.IntN(len(labels)-1)
	// Replicas after endIndex are on neither side, so they reach both.
	endIndex := max(splitIndex+1, len(labels)-random.IntN(2))
	sides := [][]string{labels[:splitIndex], labels[splitIndex:endIndex]}
	if random.IntN(2) == 0 {
		sides[0], sides[1] = sides[1], sides[0]
	}
	schedule.faults = append(schedule.faults,
		Fault{AtS: schedule.nowS, Action: ActionPartition, Sides: sides, OneWay: random.IntN(3) == 0})
	schedule.advanceTime(0.05, 2)
	schedule.addFault(ActionHeal, nil)
}

func (schedule *randomSchedule) addDiskRollback(target []string) {
	rollback := ActionEraseDisk
	if schedule.random.IntN(2) == 0 {
		rollback = ActionRestoreDisk
		schedule.addFault(ActionPause, target)
		schedule.addFault(ActionCopyDisk, target)
		schedule.addFault(ActionResume, target)
		schedule.advanceTime(1, 3)
	}
	schedule.addFault([]Action{ActionKill, ActionPowerLoss}[schedule.random.IntN(2)], target)
	schedule.addOutage(rollback, ActionRestart, target)
	schedule.advanceTime(5, 6)
}
