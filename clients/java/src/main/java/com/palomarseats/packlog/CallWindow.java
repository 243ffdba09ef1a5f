package com.palomarseats.packlog;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/**
 * Limits the attempts in the network, and so the connections. The limit halves in an overload.
 * docs/guide/http-clients.md#overload has the rules.
 */
final class CallWindow {
  private static final int MIN_LIMIT = 4;
  private static final long MAX_TIME_RESERVE_MILLIS = 250;

  /** The state of one call. The lock of the window guards its variables. */
  static final class Ticket {
    final long deadlineMillis;
    /** A later attempt would probably be abandoned. */
    final long attemptDeadlineMillis;
    private final long queueDeadlineMillis;
    private final Set<Object> reservationIds;
    private boolean isUrgent;
    private boolean hasSlot;
    /** Is not null while the call waits. */
    private CountDownLatch signal;
    /** That of the window when the call got its slot. */
    private long reductionCount;

    private Ticket(Request<?> request, long timeoutMillis) {
      long reserveMillis = Math.min(timeoutMillis / 4, MAX_TIME_RESERVE_MILLIS);
      deadlineMillis = Clock.getMillis() + timeoutMillis;
      attemptDeadlineMillis = deadlineMillis - reserveMillis;
      queueDeadlineMillis = deadlineMillis - 2 * reserveMillis;
      reservationIds = request.reservationIds();
      isUrgent = request.isUrgent();
    }
  }

  private final int maxCount;
  private final Set<Ticket> urgentQueue = new LinkedHashSet<>();
  private final Set<Ticket> normalQueue = new LinkedHashSet<>();
  private final Map<Object, List<Ticket>> ticketsByReservation = new HashMap<>();
  private double limit;
  private int slotCount;
  private long reductionCount;

  CallWindow(int maxCount) {
    this.maxCount = maxCount;
    limit = maxCount;
  }

  /** An urgent call passes its priority to the earlier calls of its reservations, since it waits for them. */
  synchronized Ticket addTicket(Request<?> request, long timeoutMillis) {
    var ticket = new Ticket(request, timeoutMillis);
    for (Object id : ticket.reservationIds) {
      List<Ticket> tickets = ticketsByReservation.computeIfAbsent(id, key -> new ArrayList<>(1));
      for (Ticket earlier : ticket.isUrgent ? tickets : List.<Ticket>of()) {
        earlier.isUrgent = true;
        if (normalQueue.remove(earlier)) {
          urgentQueue.add(earlier);
        }
      }
      tickets.add(ticket);
    }
    return ticket;
  }

  synchronized void removeTicket(Ticket ticket) {
    for (Object id : ticket.reservationIds) {
      List<Ticket> tickets = ticketsByReservation.get(id);
      tickets.remove(ticket);
      if (tickets.isEmpty()) {
        ticketsByReservation.remove(id);
      } else if (tickets.get(0).signal != null && isFirst(tickets.get(0))) {
        getQueue(tickets.get(0)).add(tickets.get(0));
      }
    }
    freeSlot(ticket);
  }

  /** Returns false if the call has no slot in time. It keeps the interrupt status, which also ends the wait. */
  boolean acquireSlot(Ticket ticket) {
    CountDownLatch signal = enqueueTicket(ticket);
    if (signal == null) {
      return true;
    }
    try {
      signal.await(ticket.queueDeadlineMillis - Clock.getMillis(), TimeUnit.MILLISECONDS);
    } catch (InterruptedException error) {
      Thread.currentThread().interrupt();
    }
    synchronized (this) {
      ticket.signal = null;
      getQueue(ticket).remove(ticket);
      return ticket.hasSlot;
    }
  }

  /** Returns null if the call has a slot, and otherwise the signal of its grant. */
  synchronized CountDownLatch enqueueTicket(Ticket ticket) {
    if (!ticket.hasSlot && isFirst(ticket) && hasRoom(ticket.isUrgent)) {
      grantSlot(ticket);
    }
    if (ticket.hasSlot) {
      return null;
    }
    if (isFirst(ticket)) {
      getQueue(ticket).add(ticket);
    }
    ticket.signal = new CountDownLatch(1);
    return ticket.signal;
  }

  /** The limit doubles per round trip while results are fast, and otherwise grows by 1. */
  synchronized void recordResult(boolean isFast) {
    limit = Math.min(limit + (isFast ? 1 : 1 / limit), maxCount);
    grantFreeSlots();
  }

  /** Frees the slot. The attempts that were in the network together halve the limit only once. */
  synchronized void recordFailure(Ticket ticket, boolean isOverload) {
    if (isOverload && ticket.reductionCount == reductionCount) {
      reductionCount++;
      limit = Math.max(Math.min(limit, slotCount) / 2, Math.min(MIN_LIMIT, maxCount));
    }
    freeSlot(ticket);
  }

  private Set<Ticket> getQueue(Ticket ticket) {
    return ticket.isUrgent ? urgentQueue : normalQueue;
  }

  private boolean isFirst(Ticket ticket) {
    return ticket.reservationIds.stream().allMatch(id -> ticketsByReservation.get(id).get(0) == ticket);
  }

  private boolean hasRoom(boolean isUrgent) {
    return slotCount + 1 <= Math.min(isUrgent ? 2 * limit : limit, maxCount);
  }

  private void grantSlot(Ticket ticket) {
    slotCount++;
    ticket.hasSlot = true;
    ticket.reductionCount = reductionCount;
  }

  private void freeSlot(Ticket ticket) {
    slotCount -= ticket.hasSlot ? 1 : 0;
    ticket.hasSlot = false;
    grantFreeSlots();
  }

  private void grantFreeSlots() {
    for (Set<Ticket> queue : List.of(urgentQueue, normalQueue)) {
      for (Iterator<Ticket> tickets = queue.iterator(); tickets.hasNext() && hasRoom(queue == urgentQueue);) {
        Ticket ticket = tickets.next();
        tickets.remove();
        if (Clock.getMillis() < ticket.queueDeadlineMillis) {
          grantSlot(ticket);
          ticket.signal.countDown();
          ticket.signal = null;
        }
      }
    }
  }
}
