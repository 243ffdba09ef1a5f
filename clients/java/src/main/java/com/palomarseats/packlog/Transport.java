package com.palomarseats.packlog;

import com.palomarseats.packlog.Models.GatewayList;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.hc.core5.http.ClassicHttpRequest;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.io.entity.ByteArrayEntity;
import org.apache.hc.core5.http.message.BasicClassicHttpRequest;

/** Runs calls: it repeats their attempts, moves between nodes, and decides the outcome. */
final class Transport {
  static final String CLUSTER_HEADER = "Packlog-Cluster";
  private static final long DISCOVERY_INTERVAL_MILLIS = 60_000;
  private static final long DISCOVERY_RETRY_INTERVAL_MILLIS = 1000;
  private static final long REFRESH_INTERVAL_MILLIS = 2000;
  private static final long IDLE_REFRESH_INTERVAL_MILLIS = 10_000;
  private static final String GATEWAYS_HEADER = "Packlog-Gateways";
  private static final Request<GatewayList> GATEWAYS_REQUEST = Request.buildRead(GatewayList.class, "/v1/gateways", 0);
  private static final String TIMEOUT_HEADER = "Packlog-Timeout-Ms";
  private static final int MAX_RESPONSE_MARGIN_MILLIS = 50;
  private static final int MAX_ROUND_SIZE = 3;
  private static final long MIN_BACKOFF_MILLIS = 50;
  private static final long MAX_BACKOFF_MILLIS = 1000;

  final Directory directory;
  final Credential credential;
  final HistoryTracker histories = new HistoryTracker();
  /** When the next read of the gateways is due. */
  final AtomicLong discoveryMillis;
  private final CallWindow window;
  private final AtomicReference<FencingToken> currentToken = new AtomicReference<>(new FencingToken());
  private final AtomicLong refreshMillis;
  private volatile long activityMillis = Clock.getMillis();
  private volatile String gatewayDigest = "";
  private volatile Node nodeWithOtherGateways;
  private volatile Node nodeWithOtherCluster;
  /** Has the count 1 while a check of the lineage runs. */
  private CountDownLatch lineageCheck = new CountDownLatch(0);
  private volatile String clusterId;
  private volatile boolean hasDiscovered;
  private volatile boolean hasReachedCluster;
  private volatile boolean isClosed;

  Transport(ClientConfig config) {
    directory = new Directory(config.addresses(), (int) config.silenceTimeout().toMillis());
    window = new CallWindow(config.maxCallCount());
    credential = config.credentialFile() == null ? null : new Credential(config.credentialFile());
    discoveryMillis = new AtomicLong(config.disableDiscovery() ? Long.MAX_VALUE : 0);
    refreshMillis =
        new AtomicLong(config.disableDiscovery() ? Long.MAX_VALUE : Clock.getMillis() + REFRESH_INTERVAL_MILLIS);
  }

  /** Starts a thread that ends once the transport is closed or unreachable. */
  void startIdleRefresh() {
    var reference = new WeakReference<>(this);
    var thread = new Thread(() -> {
      long delayMillis = IDLE_REFRESH_INTERVAL_MILLIS;
      while (delayMillis >= 0 && sleepUnlessInterrupted(delayMillis)) {
        delayMillis = refreshIdleGateways(reference.get());
      }
    }, "packlog-gateways");
    thread.setDaemon(true);
    thread.start();
  }

  /** Returns the delay of its next call, or -1 if transport is null or closed. */
  private static long refreshIdleGateways(Transport transport) {
    if (transport == null || transport.isClosed) {
      return -1;
    }
    if (Clock.getMillis() - transport.activityMillis >= IDLE_REFRESH_INTERVAL_MILLIS) {
      transport.activityMillis = Clock.getMillis();
      if (!transport.gatewayDigest.isEmpty()) { // Otherwise it has not reached a node.
        transport.readGatewaysFromAnyNode();
      }
    }
    return Math.max(transport.activityMillis + IDLE_REFRESH_INTERVAL_MILLIS - Clock.getMillis(), 0);
  }

  private void readGatewaysFromAnyNode() {
    for (int count = Math.min(directory.listNodes().size(), MAX_ROUND_SIZE); count > 0; count--) {
      Node node = directory.getCurrentNode();
      try {
        readGateways(node, Long.MAX_VALUE);
        return;
      } catch (AttemptException failure) {
        if (failure.kind == AttemptException.Kind.LIMITED) {
          return;
        }
        directory.leaveNode(node);
      } finally {
        node.closeIdleConnections(); // An idle client must not count toward a limit of connections.
      }
    }
  }

  void close() {
    isClosed = true;
    directory.listNodes().forEach(Node::closeIdleConnections);
  }

  void checkOpen() {
    if (isClosed) {
      throw new NotAppliedException("closed", "the client is closed");
    }
  }

  <T> T runCall(Request<T> request, Duration timeout) {
    checkOpen();
    activityMillis = Clock.getMillis();
    CallWindow.Ticket ticket = window.addTicket(request, timeout.toMillis());
    try {
      discoverGateways(ticket.deadlineMillis);
      followRestoredCluster(ticket.deadlineMillis);
      refreshGateways(ticket.deadlineMillis, false);
      boolean hasSlot = window.acquireSlot(ticket);
      checkOpen();
      if (!hasSlot) {
        throw new NotAppliedException(
            getWaitFailureCode(), "earlier calls filled maxCallCount or had the same reservation");
      }
      FencingToken token = currentToken.get();
      if (token.needsFence && !request.isCached()) {
        sendAttempts(Request.buildFence(token), ticket);
        currentToken.compareAndSet(token, new FencingToken());
      }
      return sendAttempts(request, ticket);
    } finally {
      window.removeTicket(ticket);
    }
  }

  private static String getWaitFailureCode() {
    return Thread.currentThread().isInterrupted() ? "interrupted" : "timeout";
  }

  /** Is sendAttempt within the window. It frees the slot of ticket after a failure. */
  private <T> T sendCountedAttempt(
      Node node, Request<T> request, FencingToken token, int silenceMillis, CallWindow.Ticket ticket)
      throws AttemptException {
    long startMillis = Clock.getMillis();
    long slowMillis = startMillis + directory.getSilenceTimeoutMillis() / 2;
    try {
      T result = sendAttempt(node, request, token, silenceMillis);
      window.recordResult(Clock.getMillis() < slowMillis);
      return result;
    } catch (RejectionException rejection) {
      window.recordResult(Clock.getMillis() < slowMillis);
      throw rejection;
    } catch (AttemptException failure) {
      boolean isOverloaded = failure.kind == AttemptException.Kind.OVERLOADED;
      if (failure.kind != AttemptException.Kind.FENCED) {
        window.recordFailure(ticket, isOverloaded || failure.kind == AttemptException.Kind.SILENCE);
      }
      // The node has waited as long as a silent one.
      if (isOverloaded && Clock.getMillis() - startMillis >= computeAnnouncedMillis(silenceMillis) / 2) {
        throw new AttemptException(
            AttemptException.Kind.SILENCE, failure.code, failure.getMessage(), failure.mayApply, 0);
      }
      throw failure;
    }
  }

  /** Lets the node refuse an attempt before the socket's timeout, which would cost the connection. */
  private static int computeAnnouncedMillis(int silenceMillis) {
    return silenceMillis - Math.min(silenceMillis / 5, MAX_RESPONSE_MARGIN_MILLIS);
  }

  private <T> T sendAttempts(Request<T> request, CallWindow.Ticket ticket) {
    if (Clock.getMillis() >= ticket.attemptDeadlineMillis) {
      throw new NotAppliedException("timeout", "the timeout passed before the first attempt");
    }
    var failures = new CallFailures(request.isWrite(), ticket);
    // The token of the last attempt that may apply later. Any earlier token has been fenced.
    FencingToken openToken = null;
    try {
      while (true) {
        Node node = directory.getCurrentNode();
        int silenceMillis = computeSilenceMillis(request, ticket.deadlineMillis);
        FencingToken token = request.isWrite() ? currentToken.get() : null;
        FencingToken earlierToken = openToken;
        openToken = token;
        try {
          T result = sendCountedAttempt(node, request, token, silenceMillis, ticket);
          openToken = request.idempotencyKey() == null ? earlierToken : null;
          return result;
        } catch (RejectionException rejection) {
          openToken = request.idempotencyKey() == null ? earlierToken : null;
          throw failures.convertRejection(request, rejection);
        } catch (AttemptException failure) {
          if (failure.excludesEarlierAttempts) {
            openToken = null;
            throw NotAppliedException.convertError(failure.code, failure.getMessage());
          }
          openToken = failure.mayApply ? token : earlierToken;
          if (failure.kind == AttemptException.Kind.FENCED) {
            currentToken.compareAndSet(token, new FencingToken());
          }
          failures.prepareRetry(node, failure, silenceMillis);
        }
      }
    } finally {
      if (openToken != null) {
        openToken.needsFence = true;
      }
    }
  }

  /** The failed attempts of one call. */
  private final class CallFailures {
    private final boolean isWrite;
    private final CallWindow.Ticket ticket;
    /** The pinned cluster that refusals refers to. */
    private String pinnedId = clusterId;
    private RefusalTracker refusals = new RefusalTracker();
    private boolean mayApply;
    private int silenceCount;
    private int failureCount;

    CallFailures(boolean isWrite, CallWindow.Ticket ticket) {
      this.isWrite = isWrite;
      this.ticket = ticket;
    }

    /** Without a key, a rejection says nothing about an earlier copy. */
    PacklogException convertRejection(Request<?> request, RejectionException rejection) {
      if (!mayApply || request.idempotencyKey() != null) {
        return rejection;
      }
      return new OutcomeUnknownException(
          rejection.getCode(), "an earlier attempt may have applied, although the last got " + rejection.getMessage());
    }

    /** Returns when the next attempt is due, or throws the exception of the call. */
    void prepareRetry(Node node, AttemptException failure, int silenceMillis) {
      mayApply |= isWrite && failure.mayApply;
      long delayMillis = switch (failure.kind) {
        case FINAL -> throw createException(failure.code, failure);
        case LIMITED, FENCED -> failure.retryAfterMillis;
        case OVERLOADED -> directory.leaveOverloadedNode(node) ? 0 : failure.retryAfterMillis;
        default -> leaveNode(node, failure, silenceMillis);
      };
      refusals.recordFailure(node, failure);
      followRestore(refusals);
      if (nodeWithOtherCluster != null || "wrong_cluster".equals(failure.code)) {
        awaitLineageCheck(ticket.deadlineMillis);
      }
      String currentId = clusterId;
      if (!Objects.equals(currentId, pinnedId)) {
        pinnedId = currentId;
        refusals = new RefusalTracker();
      }
      AttemptException cause = refusals.refusal == null ? failure : refusals.refusal;
      if ((refusals.refusal != null || !hasReachedCluster) && refusals.haveAllFailed(directory.listNodes())) {
        throw createException(cause.code, cause);
      }
      boolean hasTime = Clock.getMillis() + delayMillis < ticket.attemptDeadlineMillis;
      if (hasTime && !sleepUnlessInterrupted(delayMillis)) {
        throw createException("interrupted", failure);
      }
      if (hasTime && !window.acquireSlot(ticket)) {
        throw createException(getWaitFailureCode(), failure);
      }
      if (!hasTime || Clock.getMillis() >= ticket.attemptDeadlineMillis) { // The process may have been paused.
        throw createException(cause == refusals.refusal ? cause.code : cause.getTimeoutCode(), cause);
      }
      if (isClosed) {
        throw createException("closed", failure);
      }
    }

    /** Returns the delay of the next attempt. */
    private long leaveNode(Node node, AttemptException failure, int silenceMillis) {
      directory.leaveNode(node);
      int roundSize = Math.min(directory.listNodes().size(), MAX_ROUND_SIZE);
      if (failure.kind != AttemptException.Kind.SILENCE) {
        return ++failureCount % roundSize == 0 ? computeBackoffMillis(failureCount / roundSize) : 0;
      }
      if (++silenceCount % roundSize == 0) {
        directory.raiseSilenceTimeout(silenceMillis);
      }
      return 0;
    }

    private PacklogException createException(String code, AttemptException failure) {
      return mayApply
          ? new OutcomeUnknownException(code, failure.getMessage())
          : NotAppliedException.convertError(code, failure.getMessage());
    }
  }

  /**
   * Moves to another history that every node serves. A rehearsal may have the address of only some. None answers a
   * client that has TLS or a pinned cluster, so one round of failures suffices for that.
   */
  void followRestore(RefusalTracker refusals) {
    if (credential != null || clusterId != null) {
      for (String history : refusals.listHistories(Math.min(directory.listNodes().size(), MAX_ROUND_SIZE))) {
        if (histories.adoptHistory(history, false)) {
          break;
        }
      }
      return;
    }
    String history = refusals.findCommonHistory(directory.listNodes());
    if (!history.isEmpty()) {
      histories.adoptHistory(history, false);
    }
  }

  /** Takes a response that has no result. It throws instead if the node names another history. */
  AttemptException describeResponse(Node node, ClassicHttpResponse response, byte[] body) throws AttemptException {
    AttemptException failure = AttemptException.describeResponse(node, response, body);
    if ("wrong_cluster".equals(failure.code) && clusterId != null) {
      nodeWithOtherCluster = node;
      discoveryMillis.accumulateAndGet(Clock.getMillis() + DISCOVERY_RETRY_INTERVAL_MILLIS, Math::min);
    }
    String history = HistoryTracker.getValue(response);
    if (!history.isEmpty()) {
      histories.checkHistory(node, history, failure.mayApply);
    }
    return failure;
  }

  static long computeBackoffMillis(int roundCount) {
    long millis = Math.min(MIN_BACKOFF_MILLIS << Math.min(roundCount - 1, 10), MAX_BACKOFF_MILLIS);
    return ThreadLocalRandom.current().nextLong(millis / 2, millis);
  }

  /** Returns false, and keeps the interrupt status, if the thread is interrupted. */
  static boolean sleepUnlessInterrupted(long millis) {
    try {
      Thread.sleep(millis);
      return true;
    } catch (InterruptedException error) {
      Thread.currentThread().interrupt();
      return false;
    }
  }

  /**
   * If it is due, reads the list of gateways from the preferred node, and returns to that node. After a failure, the
   * next read comes soon and uses the current node.
   */
  void discoverGateways(long deadlineMillis) {
    long dueMillis = discoveryMillis.get();
    long nowMillis = Clock.getMillis();
    if (nowMillis < dueMillis || !discoveryMillis.compareAndSet(dueMillis, nowMillis + DISCOVERY_INTERVAL_MILLIS)) {
      return;
    }
    Node node = hasDiscovered ? directory.getPreferredNode() : directory.getCurrentNode();
    try {
      readGateways(node, deadlineMillis);
    } catch (AttemptException failure) {
      if (failure.kind != AttemptException.Kind.FINAL) {
        directory.leaveNode(node);
        hasDiscovered = false;
        discoveryMillis.set(Clock.getMillis() + DISCOVERY_RETRY_INTERVAL_MILLIS);
        return;
      }
    }
    hasDiscovered = true;
    directory.setCurrentNode(node);
  }

  /** digest may be null. */
  void compareGatewayDigest(Node node, String digest) {
    activityMillis = Clock.getMillis();
    if (digest != null && !gatewayDigest.equals(digest)) {
      nodeWithOtherGateways = node;
    }
  }

  /** Reads the list of gateways from a node whose digest has differed, unless it has done so recently. */
  void refreshGateways(long deadlineMillis, boolean closesConnection) {
    Node node = nodeWithOtherGateways;
    if (node == null) {
      return;
    }
    long dueMillis = refreshMillis.get();
    long nowMillis = Clock.getMillis();
    if (nowMillis < dueMillis || !refreshMillis.compareAndSet(dueMillis, nowMillis + REFRESH_INTERVAL_MILLIS)) {
      return;
    }
    try {
      readGateways(node, deadlineMillis);
    } catch (AttemptException expected) {
      // The next response with another digest repeats the read.
    }
    if (closesConnection) {
      node.closeIdleConnections();
    }
  }

  private void readGateways(Node node, long deadlineMillis) throws AttemptException {
    // The call keeps at least half of its time.
    int silenceMillis = computeSilenceMillis(GATEWAYS_REQUEST, Clock.getMillis() / 2 + deadlineMillis / 2);
    try {
      GatewayList list = sendAttempt(node, GATEWAYS_REQUEST, null, silenceMillis);
      clusterId = list.clusterId();
      if (node.address.equals(list.ownAddress())) { // Otherwise a proxy or NAT may hide the listed addresses.
        directory.setGateways(list.gateways());
      }
    } finally {
      nodeWithOtherGateways = null;
    }
  }

  String getPinnedId() {
    return clusterId;
  }

  /** After wrong_cluster, waits for the check of the lineage. */
  void followRestoredCluster(long deadlineMillis) {
    if (nodeWithOtherCluster != null) {
      awaitLineageCheck(deadlineMillis);
    }
  }

  /** deadlineMillis limits only the wait, because a shortened probe would take a slow node for a silent one. */
  private void awaitLineageCheck(long deadlineMillis) {
    try {
      // The call keeps at least half of its time.
      startLineageCheck().await((deadlineMillis - Clock.getMillis()) / 2, TimeUnit.MILLISECONDS);
    } catch (InterruptedException error) {
      Thread.currentThread().interrupt();
    }
  }

  /** Starts a check if a node has answered with wrong_cluster and none runs. Returns the latest check. */
  private synchronized CountDownLatch startLineageCheck() {
    Node refusingNode = nodeWithOtherCluster;
    nodeWithOtherCluster = null;
    if (refusingNode != null && lineageCheck.getCount() == 0) {
      var check = new CountDownLatch(1);
      Lineage.startThread(() -> {
        try {
          runLineageCheck(refusingNode);
        } finally {
          check.countDown();
        }
      });
      lineageCheck = check;
    }
    return lineageCheck;
  }

  /**
   * Pins the cluster of refusingNode and moves there, if it continues a history of this client and has replaced the
   * pinned one.
   */
  private void runLineageCheck(Node refusingNode) {
    String pinnedId = clusterId;
    Lineage successor = Lineage.fetchSuccessor(this, refusingNode, pinnedId);
    if (successor != null && !isClosed && pinnedId.equals(clusterId) && histories.isContinuedBy(successor)
        && histories.adoptHistory(successor.history(), false)) {
      clusterId = successor.clusterId();
      directory.setCurrentNode(refusingNode);
    }
  }

  int computeSilenceMillis(Request<?> request, long deadlineMillis) {
    int millis = Math.max(directory.getSilenceTimeoutMillis(), request.minSilenceMillis());
    return (int) Math.max(Math.min(millis, deadlineMillis - Clock.getMillis()), 1);
  }

  ClassicHttpRequest buildHttpRequest(Node node, Request<?> request) {
    var message = new BasicClassicHttpRequest(request.body() == null ? "GET" : "POST", null, null, request.path());
    message.addHeader("Host", node.address);
    message.addHeader("Accept-Encoding", "gzip");
    if (credential != null) {
      message.addHeader("Authorization", "Bearer " + credential.token);
    }
    if (clusterId != null) {
      message.addHeader(CLUSTER_HEADER, clusterId);
    }
    if (!histories.getCurrent().isEmpty()) {
      message.addHeader(HistoryTracker.HEADER, histories.getCurrent());
    }
    if (request.idempotencyKey() != null) {
      message.addHeader("Idempotency-Key", request.idempotencyKey());
    }
    if (request.body() != null) {
      message.addHeader("Content-Type", "application/json");
      message.addHeader("Content-Length", request.body().length);
      message.setEntity(new ByteArrayEntity(request.body(), null));
    }
    return message;
  }

  /** token may be null. */
  private <T> T sendAttempt(Node node, Request<T> request, FencingToken token, int silenceMillis)
      throws AttemptException {
    ClassicHttpRequest message = buildHttpRequest(node, request);
    message.addHeader(TIMEOUT_HEADER, computeAnnouncedMillis(silenceMillis));
    if (token != null) {
      message.addHeader(FencingToken.HEADER, token.value);
    }
    Connection connection = node.acquireConnection();
    boolean mayApply = false;
    ClassicHttpResponse response;
    byte[] body;
    try {
      connection.prepareSocket(node, credential, silenceMillis);
      mayApply = true;
      response = connection.sendRequest(message);
      body = Connection.readBody(response);
    } catch (IOException error) {
      connection.close();
      // A timeout that the call's deadline has shortened says nothing about the other connections.
      if (!(error instanceof SocketTimeoutException) || silenceMillis >= directory.getSilenceTimeoutMillis()) {
        node.closeIdleConnections(); // Each would cost an attempt, also behind a load balancer.
      }
      throw AttemptException.describeException(node, error, mayApply);
    }
    boolean isReusable = Connection.isReusable(response);
    if (isReusable) {
      node.releaseConnection(connection);
    } else {
      connection.close();
    }
    if (!isReusable || isClosed) {
      node.closeIdleConnections();
    }
    return decodeResponse(node, request, response, body);
  }

  private <T> T decodeResponse(Node node, Request<T> request, ClassicHttpResponse response, byte[] body)
      throws AttemptException {
    Header digest = response.getFirstHeader(GATEWAYS_HEADER);
    compareGatewayDigest(node, digest == null ? null : digest.getValue());
    boolean isFromCluster = true;
    try {
      T result = request.decoder().decodeBody(body);
      histories.checkHistory(node, HistoryTracker.getValue(response), true);
      if (result instanceof GatewayList && digest != null) {
        gatewayDigest = digest.getValue();
      }
      return result;
    } catch (RejectionException rejection) {
      histories.checkHistory(node, HistoryTracker.getValue(response), true);
      throw rejection;
    } catch (IOException error) {
      AttemptException failure = describeResponse(node, response, body);
      isFromCluster = failure.kind != AttemptException.Kind.UNREACHABLE;
      throw failure;
    } finally {
      if (isFromCluster && !hasReachedCluster) {
        hasReachedCluster = true;
      }
    }
  }
}
