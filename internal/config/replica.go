package config

// ReplicaTuning is the [replica] table. Its values may differ between replicas
// and between restarts.
type ReplicaTuning struct{}

// NewDefaultReplicaTuning returns the default [replica] table.
func NewDefaultReplicaTuning() ReplicaTuning {
	return ReplicaTuning{}
}

func (t ReplicaTuning) validate() error {
	return nil
}
