package localcluster

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/node/server"
)

const removalExitTimeout = 3 * time.Second

// reserveSpares sets c.WithSpares, so that the addresses of the spare nodes are known before they start.
func (c *Cluster) reserveSpares() error {
	c.WithSpares = c.Config
	replicaCount, gatewayCount := c.options.SpareReplicaCount, c.options.SpareGatewayCount
	if replicaCount+gatewayCount == 0 {
		return nil
	}
	if total := len(c.Config.Replicas) + replicaCount; total > config.MaxReplicaCount {
		return fmt.Errorf("the cluster has %d replicas with its spares, expected at most %d", total,
			config.MaxReplicaCount)
	}
	var spares config.Cluster
	spares.AddNodes(slices.Repeat([]string{config.LoopbackHost}, replicaCount),
		slices.Repeat([]string{config.LoopbackHost}, gatewayCount), config.DefaultBasePort)
	spares.AssignZones(zones...)
	if err := c.ports.ReserveAll(&spares, false); err != nil {
		return err
	}
	for index := range spares.Replicas {
		spares.Replicas[index].Role = config.RoleLearner
	}
	c.WithSpares = new(*c.Config)
	c.WithSpares.Replicas = slices.Concat(c.Config.Replicas, spares.Replicas)
	c.WithSpares.RegisteredGateways = spares.Gateways
	for index := len(c.Config.Replicas); index < len(c.WithSpares.Replicas); index++ {
		id := config.NewReplicaID(index)
		c.nodes[id] = &node{id: id, cpus: c.options.CPUs[id], isAbsent: true}
	}
	for index, gateway := range c.WithSpares.RegisteredGateways {
		id, cpus := gateway.GetRegisteredID(), c.options.CPUs[config.NewGatewayID(len(c.Config.Gateways)+index)]
		c.nodes[id] = &node{id: id, cpus: cpus, isAbsent: true}
	}
	if gatewayCount == 0 || c.Config.CredentialsDirectory == "" {
		return nil
	}
	return credentials.RenewNodeCertificate(c.Config, config.SharedGatewayID, credentials.DefaultCertificateValidity,
		false)
}

// getJoinOptions returns nil unless id is a spare gateway.
func (c *Cluster) getJoinOptions(id config.NodeID) *server.JoinOptions {
	gateway, err := c.WithSpares.GetNode(id)
	if err != nil || !id.IsRegistered() {
		return nil
	}
	options := &server.JoinOptions{CredentialsDirectory: c.Config.CredentialsDirectory, Gateway: gateway}
	for _, replica := range c.WithSpares.Replicas {
		options.AdminAddresses = append(options.AdminAddresses, replica.AdminAddress)
	}
	return options
}

// StartSpares starts spare gateways, which register themselves, and spare replicas that are members.
func (c *Cluster) StartSpares(ids ...config.NodeID) error {
	err := c.updateNodes(ids, func(n *node) error {
		n.isAbsent = false
		return nil
	})
	return errors.Join(err, c.Restart(ids...))
}

// AppendSpareReplica appends the next spare replica to the cluster file, where "packlog member add" finds it.
func (c *Cluster) AppendSpareReplica() (config.NodeID, error) {
	cluster, err := config.Load(c.ConfigPath)
	if err != nil {
		return config.NodeID{}, err
	}
	id := config.NewReplicaID(len(cluster.Replicas))
	spare, err := c.WithSpares.GetNode(id)
	if err != nil {
		return id, err
	}
	return id, config.SaveReplicas(c.ConfigPath, append(cluster.Replicas, spare))
}

// RemoveReplicas expects the replicas to exit because of removeMembers. It kills one that has missed its removal.
func (c *Cluster) RemoveReplicas(removeMembers func() error, ids ...config.NodeID) error {
	var processes []*process
	err := c.updateNodes(ids, func(n *node) error {
		if n.isAbsent {
			return errNoMember
		}
		if n.isAbsent, n.process.isExitExpected = true, true; n.isRunning() && !n.process.isPaused {
			processes = append(processes, n.process)
		}
		return nil
	})
	if err != nil {
		return err
	}
	err = removeMembers()
	deadline := time.Now().Add(removalExitTimeout)
	for _, p := range processes {
		select {
		case <-p.exited:
			err = errors.Join(err, p.exitError)
		case <-time.After(time.Until(deadline)):
		}
	}
	return errors.Join(err, c.Kill(ids...))
}
