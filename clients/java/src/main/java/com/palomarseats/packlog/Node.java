package com.palomarseats.packlog;

import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** One address, with its idle connections. */
final class Node {
  private static final Pattern ADDRESS_PATTERN = Pattern.compile("([\\w.-]+|\\[[0-9a-fA-F:.]+]):(\\d{1,5})");
  /** A node closes an idle connection after 120 s. */
  private static final long IDLE_TIMEOUT_MILLIS = 60_000;

  final String address;
  final String host;
  final int port;
  /** Spreads the clients over the nodes. The lowest is preferred. */
  final double priority = ThreadLocalRandom.current().nextDouble();
  // The lock of the Directory guards these two.
  String zone;
  long failureMillis = Long.MIN_VALUE;
  /** Whether the last list of gateways has the node. */
  volatile boolean isListed;

  private final Deque<Connection> idleConnections = new ConcurrentLinkedDeque<>();

  Node(String address) {
    Matcher matcher = ADDRESS_PATTERN.matcher(address);
    port = matcher.matches() ? Integer.parseInt(matcher.group(2)) : 0;
    if (port < 1 || port > 65535) {
      throw new IllegalArgumentException("address is \"" + address + "\", expected host:port");
    }
    this.address = address;
    host = matcher.group(1);
  }

  Connection acquireConnection() {
    for (Connection idle = idleConnections.poll(); idle != null; idle = idleConnections.poll()) {
      if (Clock.getMillis() < idle.expiryMillis) {
        return idle;
      }
      idle.close();
    }
    return new Connection();
  }

  void releaseConnection(Connection connection) {
    connection.expiryMillis = Clock.getMillis() + IDLE_TIMEOUT_MILLIS;
    idleConnections.push(connection);
  }

  void closeIdleConnections() {
    for (Connection idle = idleConnections.poll(); idle != null; idle = idleConnections.poll()) {
      idle.close();
    }
  }
}
