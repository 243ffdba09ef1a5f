package com.palomarseats.packlog;

import com.palomarseats.packlog.Models.Status;
import java.util.Locale;

/** The cluster rejected an event, and with it the rest of its chain. */
public final class RejectionException extends NotAppliedException {
  private static final long serialVersionUID = 1;

  private final Status status;
  private final int eventIndex;

  public RejectionException(Status status, String message, int eventIndex) {
    super(status.name().toLowerCase(Locale.ROOT), message);
    this.status = status;
    this.eventIndex = eventIndex;
  }

  public Status getStatus() {
    return status;
  }

  /** Returns the index of the rejected event, or -1 if a read or a label failed. */
  public int getEventIndex() {
    return eventIndex;
  }
}
