package com.palomarseats.packlog;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.hc.core5.http.ClassicHttpRequest;

/** The cluster of a node, with the histories that it continues. */
record Lineage(
    @JsonProperty(value = "cluster_id", required = true) String clusterId,
    @JsonProperty(value = "history", required = true) String history,
    @JsonProperty(value = "earlier_histories", required = true) List<String> earlierHistories,
    @JsonProperty(value = "replaced_cluster_ids", required = true) List<String> replacedClusterIds) {
  private static final Request<Lineage> REQUEST = Request.buildRead(Lineage.class, "/v1/lineage", 4000);

  /** Returns the lineage of the only cluster that answers at a known address, or null. */
  static Lineage fetchCommonLineage(Transport transport, long deadlineMillis) {
    List<Node> nodes = transport.directory.listNodes();
    List<Lineage> lineages = new ArrayList<>();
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
        lineages.add(REQUEST.decoder().decodeBody(body));
      } catch (IOException error) {
        if (body != null) {
          return null;
        }
      }
    }
    return lineages.stream().map(Lineage::clusterId).distinct().count() == 1 ? lineages.get(0) : null;
  }
}
