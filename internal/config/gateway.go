package config

// GatewayTuning is the [gateway] table. It applies to standalone and embedded
// gateways, and its values may differ between nodes and between restarts.
type GatewayTuning struct{}

// NewDefaultGatewayTuning returns the default [gateway] table.
func NewDefaultGatewayTuning() GatewayTuning {
	return GatewayTuning{}
}

func (t GatewayTuning) validate() error {
	return nil
}
