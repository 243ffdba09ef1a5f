package com.palomarseats.packlog;

import java.util.Collection;
import java.util.HashSet;
import java.util.Set;

/** Decides when a refusal ends a call. One node may lack a new credential, or belong to another cluster. */
final class RefusalTracker {
  private static final Set<String> REFUSAL_CODES = Set.of("unauthenticated", "wrong_cluster");

  /** The last refusal, or null. */
  AttemptException refusal;
  private final Set<Node> failedNodes = new HashSet<>();

  void recordFailure(Node node, AttemptException failure) {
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
