package com.palomarseats.packlog;

import java.util.HashSet;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpResponse;

/** The histories that the nodes have named to one client. docs/reference/http-api.md#histories has the rules. */
final class HistoryTracker {
  static final String HEADER = "Packlog-History";
  private static final Pattern VALUE_PATTERN = Pattern.compile("[0-9a-f]{32}-[0-9a-f]{8}-\\d{1,10}");

  private final Set<String> abandoned = new HashSet<>();
  private final Set<String> roots = new HashSet<>();
  private volatile String current = "";

  /** Returns the header value of the latest history, or "" before the first. */
  String getCurrent() {
    return current;
  }

  /** Returns "" if response names no history. */
  static String getValue(HttpResponse response) {
    Header header = response.getFirstHeader(HEADER);
    return header == null ? "" : header.getValue();
  }

  /** Follows a fork, or throws if the client must discard a response whose header is value. */
  void checkHistory(Node node, String value, boolean mayApply) throws AttemptException {
    if (!value.equals(current) && !adoptHistory(value, true)) {
      String message = node.address + " serves history \"" + value + "\", expected " + current;
      var failure = new AttemptException(AttemptException.Kind.UNAVAILABLE, "wrong_history", message, mayApply, 0);
      failure.history = value;
      throw failure;
    }
  }

  /** Returns whether a history of lineage has the root of one that the client has used. */
  synchronized boolean isContinuedBy(Lineage lineage) {
    return Stream.concat(Stream.of(lineage.history()), lineage.earlierHistories().stream())
        .anyMatch(value -> VALUE_PATTERN.matcher(value).matches() && roots.contains(getRoot(value)));
  }

  /** Without hasService, it also moves to a history that is no fork of the current one, as after a restore. */
  synchronized boolean adoptHistory(String value, boolean hasService) {
    if (!VALUE_PATTERN.matcher(value).matches()) {
      return false;
    }
    if (!current.isEmpty() && !value.equals(current)) {
      if (isSuccessor(current, value) || abandoned.contains(value) || hasService && !isSuccessor(value, current)) {
        return false;
      }
      if (getForkNumber(value) > 0 && getRoot(value).equals(getRoot(current))) {
        abandoned.add(current);
      }
      System.getLogger("packlog").log(System.Logger.Level.WARNING,
          "history {0} has replaced {1}, and may lack acknowledged requests",
          value.split("-")[0], current.split("-")[0]);
    }
    roots.add(getRoot(value));
    current = value;
    return true;
  }

  private static String getRoot(String value) {
    return value.split("-")[1];
  }

  private static long getForkNumber(String value) {
    return Long.parseLong(value.split("-")[2]);
  }

  private static boolean isSuccessor(String later, String earlier) {
    return getRoot(later).equals(getRoot(earlier)) && getForkNumber(later) > getForkNumber(earlier);
  }
}
