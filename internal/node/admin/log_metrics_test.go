package admin

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestMetricsReportAFullLog(t *testing.T) {
	for isLogFull, expected := range map[bool]float64{false: 0, true: 1} {
		registry := prometheus.NewRegistry()
		registry.MustRegister(prometheus.CollectorFunc(func(output chan<- prometheus.Metric) {
			metricWriter(output).writeReplicaMetrics(&replica.Status{IsLogFull: isLogFull})
		}))
		families, err := registry.Gather()
		require.NoError(t, err)
		values := map[string]float64{}
		for _, family := range families {
			values[family.GetName()] = family.GetMetric()[0].GetGauge().GetValue()
		}
		if actual, exists := values["packlog_replica_log_full"]; !exists || actual != expected {
			t.Errorf("packlog_replica_log_full is %v (exists: %t), expected %v", actual, exists, expected)
		}
	}
}
