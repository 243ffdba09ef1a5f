package com.palomarseats.packlog;

import com.palomarseats.packlog.Models.Status;

/** This call has no effect and never will. That says nothing about an earlier call with the same event. */
public class NotAppliedException extends PacklogException {
  private static final long serialVersionUID = 1;

  public NotAppliedException(String code, String message) {
    super(code, message);
  }

  /** Returns the exception for an error of the HTTP API that has applied nothing. */
  static NotAppliedException convertError(String code, String message) {
    Status status = Json.MAPPER.convertValue(code, Status.class);
    return status == Status.UNKNOWN
        ? new NotAppliedException(code, message)
        : new RejectionException(status, message, -1);
  }
}
