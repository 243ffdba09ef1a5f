package com.palomarseats.packlog;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import org.apache.hc.core5.http.ClassicHttpRequest;

/** The cluster of a node, with the histories that it continues. */
record Lineage(
    @JsonProperty(value = "cluster_id", required = true) String clusterId,
    @JsonProperty(value = "history", required = true) String history,
    @JsonProperty(value = "earlier_histories", required = true) List<String> earlierHistories,
    @JsonProperty(value = "replaced_cluster_ids", required = true) List<String> replacedClusterIds) {
  private static final Request<Lineage> REQUEST = Request.buildRead(Lineage.class, "/v1/lineage", 4000);

  /** Returns the lineage of refusingNode if it has replaced pinnedId and no node has another cluster, or null. */
  static Lineage fetchSuccessor(Transport transport, Node refusingNode, String pinnedId) {
    try {
      Lineage successor = fetchLineage(transport, refusingNode);
      if (successor == null || !successor.replacedClusterIds.contains(pinnedId)) {
        return null;
      }
      List<Node> nodes = transport.directory.listNodes().stream().filter(node -> node != refusingNode).toList();
      var probes = new ExecutorCompletionService<Lineage>(Lineage::startThread);
      nodes.forEach(node -> probes.submit(() -> fetchLineage(transport, node)));
      for (int count = 0; count < nodes.size(); count++) {
        Lineage lineage = probes.take().get();
        if (lineage != null
            && !(lineage.clusterId.equals(successor.clusterId) && lineage.replacedClusterIds.contains(pinnedId))) {
          return null;
        }
      }
      return successor;
    } catch (IOException | ExecutionException | InterruptedException error) {
      return null;
    }
  }

  static void startThread(Runnable task) {
    var thread = new Thread(task, "packlog-lineage");
    thread.setDaemon(true);
    thread.start();
  }

  /** Returns null if node is unreachable or silent, and throws if its response has no lineage. */
  private static Lineage fetchLineage(Transport transport, Node node) throws IOException {
    ClassicHttpRequest message = transport.buildHttpRequest(node, REQUEST);
    message.removeHeaders(Transport.CLUSTER_HEADER);
    message.removeHeaders(HistoryTracker.HEADER);
    byte[] body;
    try (var connection = new Connection()) {
      connection.prepareSocket(node, transport.credential, transport.computeSilenceMillis(REQUEST, Long.MAX_VALUE));
      body = Connection.readBody(connection.sendRequest(message));
    } catch (IOException error) {
      return null;
    }
    return REQUEST.decoder().decodeBody(body);
  }
}
