package com.palomarseats.packlog;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.palomarseats.packlog.Models.Change;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.apache.hc.core5.http.ClassicHttpResponse;

/**
 * Delivers committed changes in log order, without a gap or a duplicate. It needs the consumer or admin role. One
 * thread receives, and any thread may close it.
 */
public final class Subscription implements AutoCloseable {
  /** A node sends a line each second, and needs up to 2 s to replace a failed replica. */
  private static final int SILENCE_MILLIS = 5000;
  private static final Set<String> FINAL_CODES = Set.of("offset_not_retained", "snapshot_interrupted");

  private record Notice(
      @JsonProperty("next_offset") String nextOffset, boolean end, boolean waiting, String error, String message,
      String gateways) {}

  private final Transport transport;
  private final FeedOptions options;
  private final Duration timeout;
  /** Starts with the partial line of the previous read. A line has less than 2 KiB. */
  private final byte[] buffer = new byte[1 << 16];
  private int bufferedSize;
  private volatile Connection connection = new Connection();
  private volatile boolean hasEnded;
  private Node node;
  private InputStream stream;
  private String streamHistory;
  private AttemptException streamFailure;
  private String nextOffset;
  private boolean hasDelivered;
  private int failureCount;
  private RefusalTracker refusals;
  /** The pinned cluster that refusals refers to. */
  private String pinnedId;
  private long deadlineMillis;

  Subscription(Transport transport, FeedOptions options, Duration timeout) {
    this.transport = transport;
    this.options = options;
    this.timeout = timeout;
  }

  /** Waits for the next batch. It returns null after close, and at the end of a subscription without follow. */
  public ChangeBatch receiveBatch() {
    while (!hasEnded) {
      transport.checkOpen();
      if (Thread.currentThread().isInterrupted()) {
        throw new NotAppliedException("interrupted", "the thread is interrupted");
      }
      try {
        if (stream == null) {
          openStream();
        } else if (streamFailure == null) {
          transport.refreshGateways(Long.MAX_VALUE, true);
        }
        ChangeBatch batch = readBatch();
        if (batch != null) {
          return batch;
        }
      } catch (IOException error) {
        handleFailure(AttemptException.describeException(node, error, false));
      } catch (AttemptException failure) {
        handleFailure(failure);
      }
    }
    close();
    return null;
  }

  @Override
  public void close() {
    hasEnded = true;
    connection.close();
  }

  private void openStream() throws IOException, AttemptException {
    if (hasDelivered && nextOffset == null) {
      throw new NotAppliedException("snapshot_interrupted", "the stream from " + node.address + " has failed");
    }
    transport.discoverGateways(Long.MAX_VALUE);
    transport.followRestoredCluster(Long.MAX_VALUE);
    discardOutdatedRefusals();
    node = transport.directory.getCurrentNode();
    String path = options.formatPath(nextOffset == null ? options.start : nextOffset);
    Request<Change> request = Request.buildRead(Change.class, path, SILENCE_MILLIS);
    connection = node.acquireConnection(); // That of the discovery would count toward a limit of connections.
    connection.prepareSocket(node, transport.credential, transport.computeSilenceMillis(request, Long.MAX_VALUE));
    ClassicHttpResponse response = connection.sendRequest(transport.buildHttpRequest(node, request));
    if (response.getCode() != 200) {
      throw transport.describeResponse(node, response, Connection.readBody(response));
    }
    stream = response.getEntity().getContent();
    streamHistory = HistoryTracker.getValue(response);
    streamFailure = null;
    bufferedSize = 0;
  }

  /** Any call or subscription of the client may have changed the pinned cluster. */
  private void discardOutdatedRefusals() {
    String currentId = transport.getPinnedId();
    if (!Objects.equals(currentId, pinnedId)) {
      pinnedId = currentId;
      refusals = new RefusalTracker();
    }
  }

  /** Returns the lines that one read completes. */
  private List<String> readLines() throws IOException {
    int readSize = stream.read(buffer, bufferedSize, buffer.length - bufferedSize);
    if (readSize <= 0) {
      throw new IOException("the node ended the stream");
    }
    bufferedSize += readSize;
    int completeSize = bufferedSize;
    while (completeSize > 0 && buffer[completeSize - 1] != '\n') {
      completeSize--;
    }
    String text = new String(buffer, 0, completeSize, UTF_8);
    bufferedSize -= completeSize;
    System.arraycopy(buffer, completeSize, buffer, 0, bufferedSize);
    return text.lines().toList();
  }

  /** Returns null if the read brought neither a change nor a new offset. */
  private ChangeBatch readBatch() throws IOException, AttemptException {
    if (streamFailure != null) {
      throw streamFailure;
    }
    List<Change> changes = new ArrayList<>();
    String offset = nextOffset;
    List<String> lines = readLines();
    transport.histories.checkHistory(node, streamHistory, false);
    for (String line : lines) {
      if (!line.contains("\"operation\":")) { // Within a string, the quotation marks would be escaped.
        Notice notice = Json.MAPPER.readValue(line, Notice.class);
        handleNotice(notice);
        offset = notice.nextOffset() == null ? offset : notice.nextOffset();
        continue;
      }
      Change change = Json.MAPPER.readValue(line, Change.class);
      changes.add(change);
      failureCount = 0;
      offset = change.offset() == null ? offset : getOffsetAfter(change.offset());
    }
    if (changes.isEmpty() && Objects.equals(offset, nextOffset)) {
      return null;
    }
    nextOffset = offset;
    hasDelivered = true;
    return new ChangeBatch(changes, offset);
  }

  private static String getOffsetAfter(String offset) {
    int indexStart = offset.lastIndexOf('-') + 1;
    return offset.substring(0, indexStart) + (Long.parseLong(offset.substring(indexStart)) + 1);
  }

  private void handleNotice(Notice notice) {
    transport.compareGatewayDigest(node, notice.gateways());
    if (notice.error() != null) {
      var kind = FINAL_CODES.contains(notice.error()) ? AttemptException.Kind.FINAL : AttemptException.Kind.UNAVAILABLE;
      streamFailure = new AttemptException(kind, notice.error(), notice.message(), false, 0);
    } else if (notice.end()) {
      close();
    } else if (!notice.waiting()) {
      failureCount = 0;
    }
  }

  private void handleFailure(AttemptException failure) {
    connection.close();
    stream = null;
    if (hasEnded) {
      return;
    }
    node.closeIdleConnections(); // Each would cost an attempt.
    if (failure.kind == AttemptException.Kind.FINAL) {
      throw NotAppliedException.convertError(failure.code, failure.getMessage());
    }
    if (failureCount++ == 0) {
      deadlineMillis = Clock.getMillis() + timeout.toMillis();
      refusals = new RefusalTracker();
    }
    long delayMillis = failure.retryAfterMillis;
    if (failure.kind != AttemptException.Kind.LIMITED) {
      transport.directory.leaveNode(node);
      delayMillis = Transport.computeBackoffMillis(failureCount);
    }
    refusals.recordFailure(node, failure);
    discardOutdatedRefusals(); // This includes failure if its attempt had the earlier ID.
    transport.followRestore(refusals);
    boolean isOverdue = Clock.getMillis() + delayMillis >= deadlineMillis;
    if (refusals.refusal != null && (isOverdue || refusals.haveAllFailed(transport.directory.listNodes()))) {
      throw new NotAppliedException(refusals.refusal.code, refusals.refusal.getMessage());
    }
    if (isOverdue) {
      throw new NotAppliedException(failure.getTimeoutCode(), failure.getMessage());
    }
    Transport.sleepUnlessInterrupted(delayMillis);
  }
}
