package com.palomarseats.packlog;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** Selects the changes of a subscription. It is immutable. */
public final class FeedOptions {
  final String start;
  private final Map<String, Object> parameters;

  /**
   * start is "first" (which fails if changes are gone), "oldest", "latest", "snapshot", a
   * {@link ChangeBatch#nextOffset} or the offset of a seat map.
   */
  public FeedOptions(String start) {
    this(Objects.requireNonNull(start, "start"), Map.of("follow", true));
  }

  private FeedOptions(String start, Map<String, Object> parameters) {
    this.start = start;
    this.parameters = parameters;
  }

  /** With false, the subscription ends after the changes that were acknowledged before it began. */
  public FeedOptions withFollow(boolean value) {
    return copyWithParameter("follow", value);
  }

  public FeedOptions withShows(long... shows) {
    return copyWithParameter("show", LongStream.of(shows).mapToObj(Long::toString).collect(Collectors.joining(",")));
  }

  public FeedOptions withOperations(String... operations) {
    return copyWithParameter("operation", String.join(",", operations));
  }

  public FeedOptions withPartition(int index, int count) {
    return copyWithParameter("partition", index + "/" + count);
  }

  public FeedOptions withLabels(boolean value) {
    return copyWithParameter("labels", value);
  }

  /** Sets the name under which the replicas report the lag. */
  public FeedOptions withConsumer(String name) {
    return copyWithParameter("consumer", name);
  }

  String formatPath(String from) {
    var path = new StringJoiner("&", "/v1/changes?", "");
    if (!from.equals("first")) { // It is the default, and a node of 0.6 refuses that name.
      path.add("from=" + Request.encodeComponent(from));
    }
    parameters.forEach((name, value) -> path.add(name + "=" + Request.encodeComponent(value)));
    return path.toString();
  }

  private FeedOptions copyWithParameter(String name, Object value) {
    Map<String, Object> copy = new HashMap<>(parameters);
    copy.put(name, Objects.requireNonNull(value, name));
    return new FeedOptions(start, copy);
  }
}
