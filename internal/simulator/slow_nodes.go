package simulator

import (
	"time"
)

// slowdown describes a node that works, but slowly. The zero value is a healthy node.
type slowdown struct {
	// outputDelay is added to all that the node sends, and syncDelay to each write of a replica's log worker.
	outputDelay, syncDelay time.Duration
	// The node is paused for pauseDuration of every pausePeriod.
	pauseDuration, pausePeriod time.Duration
}

// drawSlowdown returns a delay, a slow disk or a stutter that makes a primary clearly slower than a healthy backup.
func (s *simulation) drawSlowdown() slowdown {
	delay := drawOneOf[time.Duration](s.random, 30, 40, 60, 100, 150) * time.Millisecond
	return drawOneOf(s.random, slowdown{outputDelay: delay}, slowdown{syncDelay: 2 * delay},
		slowdown{pauseDuration: delay + 20*time.Millisecond, pausePeriod: 3 * delay})
}

func (s *simulation) slowDownReplica(node *replicaNode) {
	node.setSlowdown(s.drawSlowdown())
	// A primary transfer needs about a second of evidence.
	s.scheduleWhileInjecting(s.drawDelay(time.Second), func() { node.setSlowdown(slowdown{}) })
}

// setSlowdown replaces the slowdown of the machine, which outlasts a restart of its process.
func (p *process) setSlowdown(next slowdown) {
	p.tracef("%s has slowdown %+v", p.name, next)
	p.slowdown = next
	p.slowdownNumber++
	if next.pausePeriod != 0 {
		p.repeatPauses(p.slowdownNumber)
	}
}

func (p *process) repeatPauses(slowdownNumber int) {
	if slowdownNumber != p.slowdownNumber {
		return
	}
	if !p.isPaused {
		p.pause()
		p.schedule(p.slowdown.pauseDuration, p.resume)
	}
	p.schedule(p.slowdown.pausePeriod, func() { p.repeatPauses(slowdownNumber) })
}
