package com.palomarseats.packlog;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.palomarseats.packlog.Events.HoldInShow;
import com.palomarseats.packlog.Models.SeatMap;
import com.palomarseats.packlog.Models.SeatState;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests what needs no server. test/clients has the conformance suite and the fault tests. */
class ClientTest {
  private static final ClientConfig CONFIG = new ClientConfig("127.0.0.1:7403");

  @ParameterizedTest
  @ValueSource(strings = {"", "gateway", "gateway:0", "gateway:65536", "https://gateway:7403", "a@b:1", "::1:7403"})
  void refusesInvalidAddress(String address) {
    var error = assertThrows(IllegalArgumentException.class, () -> new Client(new ClientConfig(address)));
    assertTrue(error.getMessage().contains("expected host:port"), error.getMessage());
  }

  @ParameterizedTest
  @ValueSource(longs = {-1, 0, 601})
  void refusesInvalidTimeout(long seconds) {
    assertThrows(IllegalArgumentException.class, () -> CONFIG.withTimeout(Duration.ofSeconds(seconds)));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"", "{\"token\":secret}", "{\"token\":\"secret\"}", "{\"token\":\"secret\",\"authority\":\"\"}"})
  void namesInvalidCredentialWithoutItsToken(String content, @TempDir Path directory) throws IOException {
    Path path = Files.writeString(directory.resolve("sales.credential"), content);
    var error = assertThrows(IllegalArgumentException.class, () -> new Client(CONFIG.withCredentialFile(path)));
    assertTrue(error.getMessage().contains(path.toString()), error.getMessage());
    assertFalse((error + " " + error.getCause()).contains("secret"), error.getMessage());
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "a\r\nAuthorization: b", "é"})
  void refusesKeyThatIsNoHeaderValue(String key) {
    assertThrows(IllegalArgumentException.class, () -> Request.buildOperation(new HoldInShow(1, Ids.createId()), key));
  }

  @Test
  void copiesEventForEachOptionalField() {
    UUID order = Ids.createId();
    HoldInShow hold = new HoldInShow(1, order);
    assertEquals(2, hold.withQuantity(2).getFields().get("quantity"));
    assertEquals(new HoldInShow(1, order), hold);
  }

  @Test
  void createsIdWithCurrentTime() {
    long startMillis = System.currentTimeMillis();
    UUID id = Ids.createId();
    assertEquals(List.of(7, 2), List.of(id.version(), id.variant()));
    assertEquals(startMillis, id.getMostSignificantBits() >>> 16, 60_000.0);
    assertEquals(id, Ids.parseId(id.toString().replace("-", "")));
  }

  @Test
  void mergesSeatMapWithoutChangingThePreviousOne() throws IOException {
    String template = """
        {"show":1,"sale_state":"open","offset":"a-2-0","sequence":2,"max_staleness_ms":1000,%s"sections":[
         {"section_id":5,"capacity":10,"free":4,"held":3,"sold":2,"blocked":1,"is_pool":false,%s}]}""";
    SeatMap previous = Json.MAPPER.readValue(template.formatted("", "\"states\":\"1QAA\""), SeatMap.class);
    String changes = "\"changes\":[{\"seat_index\":3,\"seat_count\":2,\"state\":\"sold\"}]";
    SeatMap update = Json.MAPPER.readValue(template.formatted("\"since\":\"a-1-0\",", changes), SeatMap.class);
    SeatMap expected = Json.MAPPER.readValue(template.formatted("", "\"states\":\"lQIA\""), SeatMap.class);
    assertEquals(
        Json.MAPPER.writeValueAsString(expected), Json.MAPPER.writeValueAsString(SeatMaps.mergeMaps(previous, update)));
    assertEquals(SeatState.BLOCKED, SeatMaps.getSeatState(previous.sections().get(0), 3));
    assertThrows(IndexOutOfBoundsException.class, () -> SeatMaps.getSeatState(previous.sections().get(0), 10));
  }

  @Test
  void reportsInterruptedWriteAsUnknownAndClosedClientAsNotApplied() throws IOException {
    try (var silentServer = new ServerSocket(0, 8, InetAddress.getByName("127.0.0.1"))) {
      var client = new Client(new ClientConfig("127.0.0.1:" + silentServer.getLocalPort()).withDisableDiscovery(true));
      Event hold = new HoldInShow(1, Ids.createId());
      Thread.currentThread().interrupt();
      assertEquals("interrupted", assertThrows(OutcomeUnknownException.class, () -> client.apply(hold)).getCode());
      assertTrue(Thread.interrupted());
      client.close();
      assertEquals("closed", assertThrows(NotAppliedException.class, () -> client.apply(hold)).getCode());
    }
  }
}
