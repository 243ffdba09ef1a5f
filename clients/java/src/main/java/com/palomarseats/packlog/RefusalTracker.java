package com.palomarseats.packlog;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Decides when a refusal ends a call. One node may lack a new credential, or belong to another cluster. */
final class RefusalTracker {
  private static final Set<String> REFUSAL_CODES = Set.of("unauthenticated", "wrong_cluster");

  /** The last refusal, or null. */
  AttemptException refusal;
  private final Set<Node> failedNodes = new HashSet<>();
  private final Map<Node, String> histories = new HashMap<>();

  /** Returns the other history that the last attempt at each node has met, or "". */
  String findCommonHistory(Collection<Node> nodes) {
    List<String> distinct = nodes.stream().map(node -> histories.getOrDefault(node, "")).distinct().toList();
    return distinct.size() == 1 ? distinct.get(0) : "";
  }

  /** Returns the other histories that the last attempts have met, once minNodeCount nodes have failed. */
  List<String> listHistories(int minNodeCount) {
    return histories.size() < minNodeCount
        ? List.of() : histories.values().stream().filter(history -> !history.isEmpty()).toList();
  }

  void recordFailure(Node node, AttemptException failure) {
    histories.put(node, failure.history);
    if (REFUSAL_CODES.contains(failure.code)) {
      refusal = failure;
    }
    if (refusal == failure || failure.kind == AttemptException.Kind.UNREACHABLE) {
      failedNodes.add(node);
    } else {
      failedNodes.remove(node);
    }
  }

  /** Returns whether the last attempt at each node was refused or found it unreachable. */
  boolean haveAllFailed(Collection<Node> nodes) {
    return failedNodes.containsAll(nodes);
  }
}
