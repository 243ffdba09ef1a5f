package measure

import (
	"encoding/json"
	"math"

	"github.com/palomar-seats/packlog/tools/bench/workload"
)

// Value is a measurement. In JSON, which has neither, infinity is the largest float64 and NaN
// (not measured) is null, so that a reader's numeric comparison gives the right answer.
type Value float64

// MarshalJSON implements json.Marshaler.
func (value Value) MarshalJSON() ([]byte, error) {
	if math.IsNaN(float64(value)) {
		return []byte("null"), nil
	}
	return json.Marshal(min(float64(value), math.MaxFloat64))
}

// Metrics holds the metrics that could be measured over one interval.
type Metrics map[workload.Metric]Value

// Set stores value unless it is NaN, which is what a ratio of two zeros gives.
func (metrics Metrics) Set(metric workload.Metric, value float64) {
	if !math.IsNaN(value) {
		metrics[metric] = Value(value)
	}
}

// Get returns the value of metric, or NaN if it was not measured.
func (metrics Metrics) Get(metric workload.Metric) float64 {
	if value, ok := metrics[metric]; ok {
		return float64(value)
	}
	return math.NaN()
}
