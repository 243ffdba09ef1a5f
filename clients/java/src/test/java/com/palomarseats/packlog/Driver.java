package com.palomarseats.packlog;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializer;
import com.palomarseats.packlog.Models.Change;
import com.palomarseats.packlog.Models.Operation;
import com.palomarseats.packlog.Models.Page;
import com.palomarseats.packlog.Models.SaleState;
import com.palomarseats.packlog.Models.SeatMap;
import com.palomarseats.packlog.Models.SectionMap;
import com.palomarseats.packlog.Models.Status;
import java.io.IOException;
import java.lang.reflect.Method;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Runs the commands of test/clients, whose README has the protocol. The arguments are ADDRESSES CREDENTIAL_FILE. */
public final class Driver {
  private static final ObjectMapper MAPPER =
      Json.MAPPER.copy().registerModule(new SimpleModule().addSerializer(Instant.class, ToStringSerializer.instance));
  private static final Map<Class<?>, Map<String, Method>> METHODS_BY_FIELD = new ConcurrentHashMap<>();

  private final Client client;
  private final Map<Long, SeatMap> seatMaps = new ConcurrentHashMap<>();

  private Driver(Client client) {
    this.client = client;
  }

  private static Event createEvent(JsonNode fields) {
    long show = fields.path("show").asLong();
    long seconds = fields.path("timeout_seconds").asLong();
    UUID order = getId(fields, "reservation_id");
    UUID target = getId(fields, "target_reservation_id");
    UUID customer = getId(fields, "customer_id");
    return switch (MAPPER.convertValue(fields.get("operation"), Operation.class)) {
      case HOLD -> new Events.Hold(show, order);
      case HOLD_BEST_AVAILABLE -> new Events.HoldBestAvailable(show, order);
      case HOLD_IN_SHOW -> new Events.HoldInShow(show, order);
      case CONFIRM -> new Events.Confirm(show, order);
      case RELEASE -> new Events.Release(show, order);
      case EXTEND -> new Events.Extend(show, order, seconds);
      case REFUND -> new Events.Refund(show, order);
      case TRANSFER -> new Events.Transfer(show, order, customer, target);
      case CONFIRM_RESERVATION -> new Events.ConfirmReservation(order);
      case RELEASE_RESERVATION -> new Events.ReleaseReservation(order);
      case EXTEND_RESERVATION -> new Events.ExtendReservation(order, seconds);
      case REFUND_RESERVATION -> new Events.RefundReservation(order);
      case TRANSFER_RESERVATION -> new Events.TransferReservation(order, customer, target);
      case SET_SALE_STATE ->
          new Events.SetSaleState(show, MAPPER.convertValue(fields.get("sale_state"), SaleState.class));
      default -> throw new IllegalArgumentException("the driver lacks the operation of " + fields);
    };
  }

  private static Map<String, Method> mapFieldsToMethods(Class<?> type) {
    Map<String, Method> methods = new HashMap<>();
    for (Method method : type.getDeclaredMethods()) {
      methods.put(method.getName().replaceAll("[A-Z]", "_$0").toLowerCase(Locale.ROOT).replace("with_", ""), method);
    }
    return methods;
  }

  /** Calls the with method of each optional field. */
  private static Event parseEvent(JsonNode fields) throws ReflectiveOperationException {
    Event event = createEvent(fields);
    for (var entry : METHODS_BY_FIELD.computeIfAbsent(event.getClass(), Driver::mapFieldsToMethods).entrySet()) {
      String name = entry.getKey();
      Method method = entry.getValue();
      if (fields.has(name)) {
        var type = MAPPER.constructType(method.getGenericParameterTypes()[0]);
        event = (Event) method.invoke(event, MAPPER.<Object>convertValue(fields.get(name), type));
      }
    }
    return event;
  }

  private static UUID getId(JsonNode fields, String name) {
    return fields.has(name) ? Ids.parseId(fields.get(name).asText()) : null;
  }

  private static Object listNames(Object[] values) {
    return Stream.of(values).collect(Collectors.toMap(value -> MAPPER.valueToTree(value).asText(), value -> true));
  }

  private Object applyAll(JsonNode events) throws ReflectiveOperationException {
    List<Event> chain = new ArrayList<>();
    for (JsonNode event : events) {
      chain.add(parseEvent(event));
    }
    return client.applyAll(chain);
  }

  private Object getSeatStates(long show) {
    SeatMap previous = seatMaps.get(show);
    seatMaps.put(show, previous == null ? client.getSeatMap(show) : client.refreshSeatMap(previous));
    SectionMap section = seatMaps.get(show).sections().get(0);
    return LongStream.range(0, section.capacity()).boxed()
        .collect(Collectors.toMap(index -> index, index -> SeatMaps.getSeatState(section, index)));
  }

  private int countTickets(long show, UUID customer) {
    int ticketCount = 0;
    String cursor = null;
    do {
      Page page = customer == null ? client.listReservations(show, cursor, 1) : client.listTickets(customer, cursor, 1);
      ticketCount += page.reservations().stream().mapToInt(reservation -> reservation.tickets().size()).sum();
      cursor = page.nextCursor();
    } while (cursor != null);
    return ticketCount;
  }

  private Object readChanges(long show, JsonNode arguments) {
    String lastOperation = arguments.path("until").textValue();
    var options = new FeedOptions(arguments.get("start").asText()).withFollow(lastOperation != null).withShows(show);
    if (arguments.has("operations")) {
      options = options.withOperations(MAPPER.convertValue(arguments.get("operations"), String[].class));
    }
    if (arguments.has("partition")) {
      options = options.withPartition(arguments.at("/partition/0").asInt(), arguments.at("/partition/1").asInt());
    }
    List<Change> changes = new ArrayList<>();
    Map<String, Object> result = new HashMap<>(Map.of("changes", changes));
    try (Subscription subscription = client.subscribe(options)) {
      for (ChangeBatch batch = subscription.receiveBatch(); batch != null; batch = subscription.receiveBatch()) {
        changes.addAll(batch.changes());
        result.put("next_offset", batch.nextOffset());
        if (!changes.isEmpty() && changes.get(changes.size() - 1).operation().equals(lastOperation)) {
          break;
        }
      }
    }
    return result;
  }

  private Object runCall(String name, JsonNode arguments) throws ReflectiveOperationException {
    long show = arguments.path("show").asLong();
    return switch (name) {
      case "list_names" -> Map.of("statuses", listNames(Status.values()), "operations", listNames(Operation.values()));
      case "apply" -> client.withTimeout(Duration.ofMillis(arguments.path("timeout_ms").asLong(30_000)))
          .apply(parseEvent(arguments.get("event")), arguments.path("idempotency_key").textValue());
      case "apply_all" -> applyAll(arguments.get("events"));
      case "confirm_payment" ->
          client.confirmPayment(show, getId(arguments, "reservation_id"), getId(arguments, "payment_id"));
      case "get_reservation" -> client.getReservation(getId(arguments, "reservation_id"));
      case "get_seat" -> client.getSeat(
          show, arguments.get("section").asText(), arguments.get("row").asText(), arguments.get("seat").asText());
      case "get_show" -> client.getShow(show);
      case "get_show_availability" -> client.getShowAvailability(show);
      case "get_layout" -> client.getLayout(show);
      case "get_seat_states" -> getSeatStates(show);
      case "count_tickets" -> countTickets(show, getId(arguments, "customer_id"));
      case "list_first_show" -> client.listShows(null, 1);
      case "read_changes" -> readChanges(show, arguments);
      default -> throw new IllegalArgumentException("the driver lacks the call " + name);
    };
  }

  private void runCommand(JsonNode command) {
    Map<String, Object> answer = new HashMap<>(Map.of("id", command.get("id")));
    try {
      answer.put("result", runCall(command.get("call").asText(), command.get("arguments")));
    } catch (RejectionException error) {
      answer.putAll(Map.of("error", "rejected", "status", error.getStatus()));
    } catch (PacklogException error) {
      String outcome = error instanceof NotAppliedException ? "not_applied" : "unknown";
      answer.putAll(Map.of("error", outcome, "code", error.getCode(), "message", error.getMessage()));
    } catch (IllegalArgumentException error) {
      answer.putAll(Map.of("error", "not_applied", "code", "invalid_argument", "message", error.toString()));
    } catch (ReflectiveOperationException | RuntimeException error) {
      answer.putAll(Map.of("error", "unexpected", "message", error.toString()));
    }
    System.out.writeBytes((MAPPER.valueToTree(answer) + "\n").getBytes(UTF_8));
  }

  public static void main(String[] arguments) throws IOException {
    Path credentialFile = arguments[1].isEmpty() ? null : Path.of(arguments[1]);
    ClientConfig config = new ClientConfig(arguments[0].split(",")).withCredentialFile(credentialFile);
    String silenceTimeoutMillis = System.getenv("SILENCE_TIMEOUT_MS");
    if (silenceTimeoutMillis != null) {
      config = config.withSilenceTimeout(Duration.ofMillis(Long.parseLong(silenceTimeoutMillis)));
    }
    var driver = new Driver(new Client(config));
    ExecutorService executor = Executors.newCachedThreadPool();
    Iterator<JsonNode> commands = MAPPER.readerFor(JsonNode.class).readValues(System.in);
    commands.forEachRemaining(command -> executor.execute(() -> driver.runCommand(command)));
    executor.shutdown();
  }
}
