package config

import "testing"

func TestJoinedGatewayMayTakeOnlyTheAddressOfARemovedReplica(t *testing.T) {
	gateway := Node{ClientAddress: "10.0.0.1:7401", AdminAddress: "10.0.0.1:7402"}
	for _, role := range []MemberRole{"", RoleLearner, RoleRemoved} {
		replica := gateway
		replica.Role = role
		cluster := &Cluster{Replicas: []Node{replica}}
		if err := cluster.ValidateRegistration(gateway); (err == nil) != (role == RoleRemoved) {
			t.Errorf("the address of a replica with role %q gives the error %v", role, err)
		}
	}
}
