package com.palomarseats.packlog;

import com.palomarseats.packlog.Models.Layout;
import com.palomarseats.packlog.Models.Page;
import com.palomarseats.packlog.Models.Reservation;
import com.palomarseats.packlog.Models.Result;
import com.palomarseats.packlog.Models.SeatDetail;
import com.palomarseats.packlog.Models.SeatMap;
import com.palomarseats.packlog.Models.Show;
import com.palomarseats.packlog.Models.ShowAvailability;
import com.palomarseats.packlog.Models.ShowPage;
import com.palomarseats.packlog.Models.Status;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.UUID;

/**
 * A blocking client of the HTTP API. Share one between the threads of a process. A call fails with
 * {@link NotAppliedException} or {@link OutcomeUnknownException}.
 */
public class Client implements AutoCloseable {
  /** A replica may copy the snapshot of a list for 3 s. */
  private static final int LIST_SILENCE_MILLIS = 4000;
  /** The rejections of confirm_reservation that the cluster records under the operation ID. */
  private static final Set<Status> FINAL_PAYMENT_STATUSES = Set.of(
      Status.ALREADY_CONFIRMED, Status.HOLD_EXPIRED, Status.HOLD_SUSPENDED, Status.RESERVATION_ENDED,
      Status.RESERVATION_NOT_FOUND, Status.SHOW_CANCELLED, Status.SHOW_NOT_FOUND);

  private final ClientConfig config;
  private final Transport transport;

  /**
   * Reads the credential and tries once to learn the gateways, so that no call waits while the JVM loads TLS. It also
   * succeeds during an outage.
   */
  public Client(ClientConfig config) {
    this(config, new Transport(config));
    transport.discoverGateways(Long.MAX_VALUE);
    if (!config.disableDiscovery()) {
      transport.startIdleRefresh();
    }
  }

  private Client(ClientConfig config, Transport transport) {
    this.config = config;
    this.transport = transport;
  }

  /** Returns a view whose calls have another timeout. It shares the connections, so closing one closes both. */
  public Client withTimeout(Duration timeout) {
    return new Client(config.withTimeout(timeout), transport);
  }

  /** Applies one event. The status is OK, REPEATED or ALREADY_APPLIED; any other is an exception. */
  public Result apply(Event event) {
    return apply(event, null);
  }

  /** Applies one event with an Idempotency-Key. */
  public Result apply(Event event, String idempotencyKey) {
    return transport.runCall(Request.buildOperation(event, idempotencyKey), config.timeout());
  }

  /** Applies 1 to 64 events as one chain: all of them or none. */
  public List<Result> applyAll(List<? extends Event> events) {
    return applyAll(events, null);
  }

  /** Applies a chain with an Idempotency-Key. */
  public List<Result> applyAll(List<? extends Event> events, String idempotencyKey) {
    return transport.runCall(Request.buildChain(events, idempotencyKey), config.timeout());
  }

  /**
   * Sells the seats that a reservation holds in a show, with paymentId as the operation ID. The outcome describes the
   * payment, with all its deliveries: capture it after a result, void it after {@link RejectionException}, and repeat
   * the call after {@link OutcomeUnknownException}.
   */
  public Result confirmPayment(long show, UUID reservationId, UUID paymentId) {
    if (paymentId == null || paymentId.equals(new UUID(0, 0))) {
      throw new IllegalArgumentException("paymentId is " + paymentId + ", expected the nonzero ID of the payment");
    }
    try {
      return apply(new Events.ConfirmReservation(reservationId).withShow(show).withOperationId(paymentId));
    } catch (NotAppliedException error) {
      if (error instanceof RejectionException rejection && FINAL_PAYMENT_STATUSES.contains(rejection.getStatus())) {
        throw error;
      }
      throw new OutcomeUnknownException(error.getCode(), "the payment is undecided after " + error.getMessage());
    }
  }

  /** Reads the seats of a reservation. */
  public Reservation getReservation(UUID reservationId) {
    return readResource(Reservation.class, "/v1/reservations/" + reservationId);
  }

  /** Reads one seat by its labels. row is null for a seat without one. */
  public SeatDetail getSeat(long show, String section, String row, String seat) {
    String path = "/v1/shows/" + show + "/sections/" + Request.encodeComponent(section) + "/seat";
    return readResource(SeatDetail.class, path + Request.formatQuery("row", row, "seat", seat));
  }

  /** Reads one seat by its index. */
  public SeatDetail getSeat(long show, long sectionId, long seatIndex) {
    String path = "/v1/shows/" + show + "/section-ids/" + sectionId + "/seat?seat_index=" + seatIndex;
    return readResource(SeatDetail.class, path);
  }

  /** Reads the settings of a show and the exact counts of its sections. */
  public Show getShow(long show) {
    return readResource(Show.class, "/v1/shows/" + show);
  }

  /** Reads the cached counts by section and class. They may be as old as a seat map. */
  public ShowAvailability getShowAvailability(long show) {
    return readResource(ShowAvailability.class, "/v1/shows/" + show + "/availability");
  }

  /** Reads the rows, aisles and labels of a show. They may be 10 seconds old. */
  public Layout getLayout(long show) {
    return readResource(Layout.class, "/v1/shows/" + show + "/layout");
  }

  /** Reads the state of every seat. It may lack the writes of the last maxStalenessMs. */
  public SeatMap getSeatMap(long show) {
    return readResource(SeatMap.class, "/v1/shows/" + show + "/seat-map");
  }

  /** Is {@link #getSeatMap}, but transfers only the differences if the node still has previous. */
  public SeatMap refreshSeatMap(SeatMap previous) {
    String path = "/v1/shows/" + previous.show() + "/seat-map" + Request.formatQuery("since", previous.offset());
    return SeatMaps.mergeMaps(previous, readResource(SeatMap.class, path));
  }

  /** Reads one page of the shows. The cursor of a first page is null. */
  public ShowPage listShows(String cursor, int limit) {
    return readResource(ShowPage.class, "/v1/shows" + Request.formatQuery("cursor", cursor, "limit", limit));
  }

  /** Reads one page of the reservations of a show. It needs the consumer or admin role. */
  public Page listReservations(long show, String cursor, int limit) {
    return readPage("/v1/shows/" + show + "/reservations", cursor, limit);
  }

  /** Reads one page of the reservations of a customer. */
  public Page listTickets(UUID customerId, String cursor, int limit) {
    return readPage("/v1/customers/" + customerId + "/tickets", cursor, limit);
  }

  /** Returns a reader of the change feed, which starts at its first receiveBatch. */
  public Subscription subscribe(FeedOptions options) {
    return new Subscription(transport, options, config.timeout());
  }

  /** Closes the connections. A running call ends after its current attempt. */
  @Override
  public void close() {
    transport.close();
  }

  private <T> T readResource(Class<T> type, String path) {
    return transport.runCall(Request.buildRead(type, path, 0), config.timeout());
  }

  private Page readPage(String path, String cursor, int limit) {
    String query = Request.formatQuery("cursor", cursor, "limit", limit);
    return transport.runCall(Request.buildRead(Page.class, path + query, LIST_SILENCE_MILLIS), config.timeout());
  }
}
