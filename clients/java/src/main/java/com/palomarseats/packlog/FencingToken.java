package com.palomarseats.packlog;

import java.util.UUID;

/** Accompanies the writes of a client. docs/reference/http-api.md#fences has the rules. */
final class FencingToken {
  static final String HEADER = "Packlog-Fencing-Token";

  final String value = UUID.randomUUID().toString();
  /** Is set once a call has ended although one of its attempts with this token may still apply. */
  volatile boolean needsFence;
}
