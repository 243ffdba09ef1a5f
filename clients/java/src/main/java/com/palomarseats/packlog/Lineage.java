package com.palomarseats.packlog;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.io.IOException;
import java.util.List;
import org.apache.hc.core5.http.ClassicHttpRequest;

/** The cluster of a node, with the histories that it continues. */
record Lineage(
    @JsonProperty(value = "cluster_id", required = true) String clusterId,
    @JsonProperty(value = "history", required = true) String history,
    @JsonProperty(value = "earlier_histories", required = true) List<String> earlierHistories,
    @JsonProperty(value = "replaced_cluster_ids", required = true) List<String> replacedClusterIds) {
  private static final Request<Lineage> REQUEST = Request.buildRead(Lineage.class, "/v1/lineage", 4000);

  /** Returns the lineage of the first node if it has replaced pinnedId and no node has another cluster, or null. */
  static Lineage fetchSuccessor(Transport transport, List<Node> nodes, String pinnedId, long deadlineMillis) {
    Lineage successor = null;
    for (Node node : nodes) {
      ClassicHttpRequest message = transport.buildHttpRequest(node, REQUEST);
      message.removeHeaders(Transport.CLUSTER_HEADER);
      message.removeHeaders(HistoryTracker.HEADER);
      long nowMillis = Clock.getMillis(); // A silent node leaves time for the others.
      long endMillis = nowMillis + (deadlineMillis - nowMillis) / (nodes.size() - nodes.indexOf(node));
      byte[] body = null;
      try (var connection = new Connection()) {
        connection.prepareSocket(node, transport.credential, transport.computeSilenceMillis(REQUEST, endMillis));
        body = Connection.readBody(connection.sendRequest(message));
        Lineage lineage = REQUEST.decoder().decodeBody(body);
        successor = successor == null ? lineage : successor;
        if (!lineage.clusterId.equals(successor.clusterId) || !lineage.replacedClusterIds.contains(pinnedId)) {
          return null;
        }
      } catch (IOException error) {
        if (body != null || successor == null) {
          return null;
        }
      }
    }
    return successor;
  }
}
