package com.palomarseats.packlog;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.UUID;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CallWindowTest {
  private record Call(CallWindow.Ticket ticket, CountDownLatch signal) {
    boolean wasAdmitted() {
      return signal == null || signal.getCount() == 0;
    }
  }

  private static Call startCall(CallWindow window, Event event, long timeoutMillis) {
    CallWindow.Ticket ticket = window.addTicket(Request.buildOperation(event, null), timeoutMillis);
    return new Call(ticket, window.enqueueTicket(ticket));
  }

  private static Call startHold(CallWindow window, UUID order) {
    return startCall(window, new Events.HoldInShow(1, order), 600_000);
  }

  private static Call startConfirmation(CallWindow window, UUID order) {
    return startCall(window, new Events.ConfirmReservation(order), 600_000);
  }

  @Test
  void urgentCallPassesOnlyCallsOfOtherReservations() {
    var window = new CallWindow(1);
    UUID order = Ids.createId();
    Call running = startHold(window, Ids.createId());
    Call unrelated = startHold(window, Ids.createId());
    for (Call expected : List.of(startHold(window, order), startConfirmation(window, order), unrelated)) {
      assertFalse(expected.wasAdmitted());
      window.removeTicket(running.ticket());
      assertTrue(expected.wasAdmitted());
      running = expected;
    }
  }

  @Test
  void callWaitsForTheRetryOfAnEarlierCallOfItsReservation() {
    var window = new CallWindow(8);
    UUID order = Ids.createId();
    Call hold = startHold(window, order);
    Call confirmation = startConfirmation(window, order);
    window.recordFailure(hold.ticket(), false);
    assertFalse(confirmation.wasAdmitted());
    window.removeTicket(hold.ticket());
    assertTrue(confirmation.wasAdmitted());
  }

  @Test
  void callThatIsAboutToExpireGetsNoSlot() {
    var window = new CallWindow(1);
    Call running = startHold(window, Ids.createId());
    Call late = startCall(window, new Events.HoldInShow(1, Ids.createId()), 0);
    Call fresh = startHold(window, Ids.createId());
    window.removeTicket(running.ticket());
    assertFalse(late.wasAdmitted());
    assertTrue(fresh.wasAdmitted());
  }

  @Test
  void limitHalvesOncePerRoundTripAndGrowsWithResults() {
    var window = new CallWindow(32);
    List<Call> calls = Stream.generate(() -> startHold(window, Ids.createId())).limit(64).toList();
    calls.subList(0, 32).forEach(call -> window.recordFailure(call.ticket(), true));
    assertEquals(32 + 16, calls.stream().filter(Call::wasAdmitted).count());
    assertTrue(startConfirmation(window, Ids.createId()).wasAdmitted());
    for (int count = 0; count < 17; count++) {
      window.recordResult(true);
    }
    assertEquals(32 + 31, calls.stream().filter(Call::wasAdmitted).count());
  }
}
