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
    @JsonProperty(value = "earlier_histories", required = true) List<String> earlierHistories) {
  private static final Request<Lineage> REQUEST = Request.buildRead(Lineage.class, "/v1/lineage", 4000);

  /**
   * Returns the lineage of the cluster that has the address of every listed gateway, or null. An address that is merely
   * down is no proof, so a rehearsal of a restore cannot capture the client.
   */
  static Lineage fetchCommonLineage(Transport transport, long deadlineMillis) {
    List<Node> nodes = transport.directory.listNodes();
    // A proxy hides which gateways there are, and a rehearsal may reuse the address of a single one.
    if (nodes.stream().filter(node -> node.isListed).count() < 2) {
      return null;
    }
    List<Lineage> lineages = new ArrayList<>();
    for (Node node : nodes) {
      ClassicHttpRequest message = transport.buildHttpRequest(node, REQUEST);
      message.removeHeaders(Transport.CLUSTER_HEADER);
      message.removeHeaders(HistoryTracker.HEADER);
      byte[] body = null;
      try (var connection = new Connection()) {
        connection.prepareSocket(node, transport.credential, transport.computeSilenceMillis(REQUEST, deadlineMillis));
        body = Connection.readBody(connection.sendRequest(message));
        lineages.add(REQUEST.decoder().decodeBody(body));
      } catch (IOException error) {
        if (node.isListed || body != null) {
          return null;
        }
      }
    }
    return lineages.stream().map(Lineage::clusterId).distinct().count() == 1 ? lineages.get(0) : null;
  }
}
