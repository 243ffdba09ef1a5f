package admin

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/protocol/changestream"
)

const maxHealthyRetentionPercent = 50

// evaluateConsumers judges each named consumer by the replica that retains its offset longest.
func (s *ClusterStatus) evaluateConsumers(statuses []*replica.Status) {
	var perReplica [][]changestream.ConsumerStatus
	for _, status := range statuses {
		if status != nil {
			perReplica = append(perReplica, status.Feed.Consumers)
		}
	}
	s.Consumers = append([]changestream.ConsumerStatus{}, changestream.MergeConsumers(perReplica...)...)
	for _, consumer := range s.Consumers {
		switch {
		case consumer.IsLost:
			s.addProblem("No reachable replica retains op %d, which the consumer %s needs. Start it from a snapshot, "+
				"or run 'packlog tail --forget %[2]s'.", consumer.NextOp, consumer.Name)
		case consumer.RetentionUsedPercent >= maxHealthyRetentionPercent:
			s.addProblem("The consumer %s is %d s behind, which is %d%% of the retained changes. Start it or speed "+
				"it up.",
				consumer.Name, consumer.LagSeconds, consumer.RetentionUsedPercent)
		}
	}
}

func (w metricWriter) writeFeedMetrics(feed *changestream.FeedStatus) {
	w.writeGauge("feed_oldest_op", "First op from which the replica serves the change feed.", feed.OldestOp)
	w.writeFlag("feed_error", "1 while the change feed cannot store its files.", feed.Error != "")
	for _, consumer := range feed.Consumers {
		writeConsumerGauge := func(name, help string, value uint64) {
			w.writeValue(prometheus.GaugeValue, name, help, value, prometheus.Labels{"consumer": consumer.Name})
		}
		writeConsumerGauge("feed_consumer_lag_ops", "Committed ops that the consumer has not processed.",
			consumer.LagOpCount)
		writeConsumerGauge("feed_consumer_lag_seconds", "Logged time that those ops span.", consumer.LagSeconds)
		writeConsumerGauge("feed_consumer_retention_used_percent", "100 once the consumer's offset is lost.",
			consumer.RetentionUsedPercent)
	}
}
