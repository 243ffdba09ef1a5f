package com.palomarseats.packlog;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotSame;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class DiscoveryTest {
  private final Map<String, HttpServer> gateways = new ConcurrentHashMap<>();

  private String startGateway() throws IOException {
    HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    String address = "127.0.0.1:" + server.getAddress().getPort();
    server.createContext("/v1/gateways", exchange -> {
      List<?> list = gateways.keySet().stream().map(listed -> Map.of("address", listed)).toList();
      byte[] body = Json.encodeValue(Map.of("cluster_id", "1", "own_address", address, "gateways", list));
      exchange.sendResponseHeaders(200, body.length);
      exchange.getResponseBody().write(body);
      exchange.close();
    });
    server.start();
    gateways.put(address, server);
    return address;
  }

  @AfterEach
  void stopGateways() {
    gateways.values().forEach(server -> server.stop(0));
  }

  @Test
  void returnsToAConfiguredNodeAfterTwoLearnedOnes() {
    var directory = new Directory(List.of("a:1"), 500);
    directory.setGateways(
        IntStream.range(0, 6).mapToObj(index -> new Models.Gateway("b:" + (index + 1), null)).toList());
    Set<Node> selectedNodes = new HashSet<>();
    for (int count = 1; count <= 9; count++) {
      directory.leaveNode(directory.getCurrentNode());
      selectedNodes.add(directory.getCurrentNode());
      assertEquals(count % 3 == 0, "a:1".equals(directory.getCurrentNode().address));
    }
    assertEquals(7, selectedNodes.size());
  }

  @Test
  void learnsGatewaysAfterThePreferredOneIsRemoved() throws IOException {
    var config = new ClientConfig(startGateway(), startGateway()).withSilenceTimeout(Duration.ofSeconds(12));
    var transport = new Transport(config);
    transport.discoverGateways(Long.MAX_VALUE);
    Node removed = transport.directory.getPreferredNode();
    Set<String> expected = new HashSet<>(gateways.keySet());
    expected.add(startGateway());
    gateways.remove(removed.address).stop(0);
    for (int count = 0; count < 2; count++) {
      transport.discoveryMillis.set(0);
      transport.discoverGateways(Long.MAX_VALUE);
    }
    assertEquals(expected, Set.copyOf(transport.directory.listNodes().stream().map(node -> node.address).toList()));
    assertNotSame(removed, transport.directory.getPreferredNode());
    transport.close();
  }
}
