package com.palomarseats.packlog;

/** The base of the exceptions of a call. */
public abstract class PacklogException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final String code;

  PacklogException(String code, String message) {
    super(code + ": " + message);
    this.code = code;
  }

  /** Returns the reason. The README lists the values. */
  public String getCode() {
    return code;
  }
}
