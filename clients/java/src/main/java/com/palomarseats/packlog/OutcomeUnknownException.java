package com.palomarseats.packlog;

/** The write has applied, may still apply, or never will. Repeat it until it succeeds, or cancel its order. */
public final class OutcomeUnknownException extends PacklogException {
  private static final long serialVersionUID = 1;

  public OutcomeUnknownException(String code, String message) {
    super(code, message);
  }
}
