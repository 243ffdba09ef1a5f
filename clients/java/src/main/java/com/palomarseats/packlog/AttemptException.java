package com.palomarseats.packlog;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.Header;

/** The end of an attempt without a result. */
final class AttemptException extends Exception {
  private static final long serialVersionUID = 1;

  enum Kind { SILENCE, UNREACHABLE, UNAVAILABLE, OVERLOADED, LIMITED, FENCED, FINAL }

  private record ErrorBody(
      @JsonProperty(value = "error", required = true) String error,
      @JsonProperty(value = "message", required = true) String message,
      @JsonProperty(value = "outcome", required = true) String outcome,
      @JsonProperty("final") Boolean isFinal) {}

  final Kind kind;
  final String code;
  final boolean mayApply;
  /** With LIMITED or OVERLOADED, the same node takes the request after this delay. */
  final long retryAfterMillis;
  /** The header of a node that serves another history, or "". */
  String history = "";
  /** Whether the idempotency key records this rejection. */
  boolean excludesEarlierAttempts;

  AttemptException(Kind kind, String code, String message, boolean mayApply, long retryAfterMillis) {
    super(message, null, false, false);
    this.kind = kind;
    this.code = code;
    this.mayApply = mayApply;
    this.retryAfterMillis = retryAfterMillis;
  }

  static AttemptException describeException(Node node, IOException error, boolean mayApply) {
    Kind kind = error instanceof SocketTimeoutException ? Kind.SILENCE : Kind.UNREACHABLE;
    return new AttemptException(kind, "unreachable", node.address + ": " + error, mayApply, 0);
  }

  static AttemptException describeResponse(Node node, ClassicHttpResponse response, byte[] body) {
    int statusCode = response.getCode();
    ErrorBody content;
    try {
      content = Json.decodeValue(body, ErrorBody.class);
    } catch (IOException error) {
      String text = new String(body, 0, Math.min(body.length, 200), UTF_8);
      return describeException(node, new IOException("the response has status " + statusCode + " and " + text), true);
    }
    Kind kind = statusCode >= 500 || statusCode == 401 || statusCode == 421 ? Kind.UNAVAILABLE : Kind.FINAL;
    if ("fenced".equals(content.error())) {
      kind = Kind.FENCED;
    }
    long delayMillis = 0;
    if (statusCode == 429 || "overloaded".equals(content.error()) || "deadline_exceeded".equals(content.error())) {
      Header header = response.getFirstHeader("Retry-After");
      long seconds = header != null && header.getValue().matches("[1-9]\\d{0,8}")
          ? Long.parseLong(header.getValue()) : 1;
      kind = statusCode == 429 ? Kind.LIMITED : Kind.OVERLOADED;
      delayMillis = seconds * ThreadLocalRandom.current().nextLong(1000, 1500);
    }
    boolean mayApply = !"not_applied".equals(content.outcome());
    var failure = new AttemptException(kind, content.error(), content.message(), mayApply, delayMillis);
    failure.excludesEarlierAttempts = Boolean.TRUE.equals(content.isFinal());
    return failure;
  }

  /** Returns the code of a call that has no time for another attempt. */
  String getTimeoutCode() {
    return kind == Kind.LIMITED ? code : "timeout";
  }
}
