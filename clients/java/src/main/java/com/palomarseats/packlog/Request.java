package com.palomarseats.packlog;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.palomarseats.packlog.Models.Result;
import com.palomarseats.packlog.Models.Results;
import com.palomarseats.packlog.Models.Status;
import java.io.IOException;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.regex.Pattern;

/**
 * The HTTP request of a call, with the decoder of its response. body and idempotencyKey may be null. reservationIds has
 * the reservations that it changes.
 */
record Request<T>(
    String path, Decoder<T> decoder, byte[] body, boolean isWrite, String idempotencyKey, int minSilenceMillis,
    boolean isCached, Set<Object> reservationIds, boolean isUrgent) {
  private static final List<String> ID_FIELDS = List.of("reservation_id", "target_reservation_id");
  private static final Set<String> URGENT_VERBS = Set.of("confirm", "extend", "release");
  private static final Set<Class<?>> CACHED_TYPES =
      Set.of(Models.Layout.class, Models.SeatMap.class, Models.ShowAvailability.class);
  private static final Pattern KEY_PATTERN = Pattern.compile("[!-~]{1,255}");
  /** linked_event_failed only accompanies the status that decides a chain. */
  private static final Set<Status> NON_REJECTIONS =
      EnumSet.of(Status.OK, Status.REPEATED, Status.ALREADY_APPLIED, Status.LINKED_EVENT_FAILED);

  private record Fence(@JsonProperty(value = "fenced", required = true) boolean fenced) {}

  interface Decoder<T> {
    T decodeBody(byte[] body) throws IOException;
  }

  static Request<Result> buildOperation(Event event, String key) {
    Decoder<Result> decoder = body -> checkResult(Json.decodeValue(body, Result.class), 0);
    return buildPost("/v1/operations/" + event.operation, decoder, event.getFields(), List.of(event), key);
  }

  static Request<List<Result>> buildChain(List<? extends Event> events, String key) {
    List<Object> chain = new ArrayList<>();
    for (Event event : events) {
      chain.add((chain.size() < events.size() - 1 ? event.copyWithField("linked", true) : event).getFields());
    }
    return buildPost("/v1/requests", Request::decodeResults, Map.of("events", chain), events, key);
  }

  static <T> Request<T> buildRead(Class<T> type, String path, int minSilenceMillis) {
    Decoder<T> decoder = body -> Json.decodeValue(body, type);
    boolean isCached = CACHED_TYPES.contains(type);
    return new Request<>(path, decoder, null, false, null, minSilenceMillis, isCached, Set.of(), false);
  }

  static Request<?> buildFence(FencingToken token) {
    Decoder<Fence> decoder = response -> Json.decodeValue(response, Fence.class);
    byte[] body = Json.encodeValue(Map.of("token", token.value));
    return new Request<>("/v1/fences", decoder, body, false, null, 0, false, Set.of(), false);
  }

  /** Encodes periods too, because ".." is a valid label. */
  static String encodeComponent(Object value) {
    return URLEncoder.encode(value.toString(), UTF_8).replace("+", "%20").replace(".", "%2E");
  }

  /** Omits each parameter whose value is null. */
  static String formatQuery(Object... namesAndValues) {
    StringJoiner query = new StringJoiner("&", "?", "").setEmptyValue("");
    for (int index = 0; index < namesAndValues.length; index += 2) {
      if (namesAndValues[index + 1] != null) {
        query.add(namesAndValues[index] + "=" + encodeComponent(namesAndValues[index + 1]));
      }
    }
    return query.toString();
  }

  private static <T> Request<T> buildPost(
      String path, Decoder<T> decoder, Object body, List<? extends Event> events, String key) {
    if (key != null && !KEY_PATTERN.matcher(key).matches()) {
      throw new IllegalArgumentException(
          "idempotencyKey is \"" + key + "\", expected 1 to 255 visible ASCII characters");
    }
    // The cluster recognizes a redelivered sale, but a late copy of an administrative event could undo a later one.
    boolean needsKey = key == null && events.stream().anyMatch(event -> event.kind == Event.Kind.ADMINISTRATION);
    boolean isWrite = events.stream().anyMatch(event -> event.kind != Event.Kind.LOOKUP);
    String sentKey = needsKey ? Ids.createId().toString() : key;
    Set<Object> reservationIds = new HashSet<>();
    Set<String> verbs = new HashSet<>();
    for (Event event : events) {
      if (event.kind != Event.Kind.LOOKUP) {
        ID_FIELDS.forEach(name -> reservationIds.add(event.getFields().get(name)));
        verbs.add(event.operation.split("_")[0]);
      }
    }
    reservationIds.remove(null);
    boolean isUrgent = !verbs.contains("hold") && !Collections.disjoint(verbs, URGENT_VERBS);
    return new Request<>(path, decoder, Json.encodeValue(body), isWrite, sentKey, 0, false, reservationIds, isUrgent);
  }

  private static List<Result> decodeResults(byte[] body) throws IOException {
    List<Result> results = Json.decodeValue(body, Results.class).results();
    for (int index = 0; index < results.size(); index++) {
      checkResult(results.get(index), index);
    }
    return results;
  }

  private static Result checkResult(Result result, int eventIndex) {
    if (!NON_REJECTIONS.contains(result.status())) {
      String message = result.operation() + " was rejected: " + result.message();
      throw new RejectionException(result.status(), message, eventIndex);
    }
    return result;
  }
}
