package com.palomarseats.packlog;

import com.palomarseats.packlog.Models.Gateway;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Selects the node of each attempt. */
final class Directory {
  static final int MIN_SILENCE_TIMEOUT_MILLIS = 100;
  /** A node answers with 504 after 10 s. */
  static final int MAX_SILENCE_TIMEOUT_MILLIS = 12_000;
  private static final long RAISED_TIMEOUT_DURATION_MILLIS = 10_000;
  private static final long OVERLOAD_MOVE_INTERVAL_MILLIS = 1000;
  private static final long FAILURE_RETENTION_MILLIS = 60_000;
  private static final int MAX_LEARNED_FAILURE_COUNT = 2;

  private record RaisedTimeout(int millis, long endMillis) {}

  private final Map<String, Node> configuredNodes = new HashMap<>();
  private final int silenceTimeoutMillis;
  private volatile Map<String, Node> nodes = configuredNodes;
  private volatile Node currentNode;
  private int learnedFailureCount;
  private long overloadMoveMillis;
  private volatile RaisedTimeout raisedTimeout = new RaisedTimeout(0, 0);

  Directory(List<String> addresses, int silenceTimeoutMillis) {
    this.silenceTimeoutMillis = silenceTimeoutMillis;
    addresses.forEach(address -> configuredNodes.put(address, new Node(address)));
    currentNode = getPreferredNode();
  }

  Node getCurrentNode() {
    return currentNode;
  }

  void setCurrentNode(Node node) {
    currentNode = node;
  }

  Node getPreferredNode() {
    return Collections.min(nodes.values(),
        Comparator.<Node, Boolean>comparing(node -> !node.isListed).thenComparingDouble(node -> node.priority));
  }

  List<Node> listNodes() {
    return List.copyOf(nodes.values());
  }

  synchronized void setGateways(List<Gateway> gateways) {
    Map<String, Node> updated = new HashMap<>(configuredNodes);
    for (Gateway gateway : gateways) {
      Node node = nodes.getOrDefault(gateway.address(), new Node(gateway.address()));
      node.zone = gateway.zone();
      updated.put(node.address, node);
    }
    nodes.values().stream().filter(node -> !updated.containsKey(node.address)).forEach(Node::closeIdleConnections);
    List<String> listedAddresses = gateways.stream().map(Gateway::address).toList();
    updated.values().forEach(node -> node.isListed = listedAddresses.contains(node.address));
    nodes = updated;
  }

  /**
   * Moves to the node with the oldest failure, and among those without a recent one to another zone. A firewall may
   * hide the learned nodes, so a configured one follows every two of those.
   */
  synchronized void leaveNode(Node failedNode) {
    failedNode.failureMillis = Clock.getMillis();
    long oldestMillis = failedNode.failureMillis - FAILURE_RETENTION_MILLIS;
    if (currentNode == failedNode) {
      learnedFailureCount = configuredNodes.containsKey(failedNode.address) ? 0 : learnedFailureCount + 1;
      var candidates = (learnedFailureCount < MAX_LEARNED_FAILURE_COUNT ? nodes : configuredNodes).values();
      currentNode = Collections.min(candidates, Comparator.<Node, Boolean>comparing(node -> node == failedNode)
          .thenComparingLong(node -> Math.max(node.failureMillis, oldestMillis))
          .thenComparing(node -> Objects.equals(node.zone, failedNode.zone))
          .thenComparingDouble(node -> node.priority));
    }
  }

  /** Returns whether another node is current. It moves rarely, because each move costs handshakes. */
  synchronized boolean leaveOverloadedNode(Node node) {
    if (currentNode == node && Clock.getMillis() >= overloadMoveMillis) {
      overloadMoveMillis = Clock.getMillis() + OVERLOAD_MOVE_INTERVAL_MILLIS;
      leaveNode(node);
    }
    return currentNode != node;
  }

  int getSilenceTimeoutMillis() {
    RaisedTimeout raised = raisedTimeout;
    return Clock.getMillis() < raised.endMillis() ? raised.millis() : silenceTimeoutMillis;
  }

  /** Keeps later calls from repeating their requests while the whole cluster is slow. */
  synchronized void raiseSilenceTimeout(int expiredMillis) {
    int millis = Math.min(2 * expiredMillis, MAX_SILENCE_TIMEOUT_MILLIS);
    if (millis >= getSilenceTimeoutMillis()) {
      raisedTimeout = new RaisedTimeout(millis, Clock.getMillis() + RAISED_TIMEOUT_DURATION_MILLIS);
    }
  }
}
