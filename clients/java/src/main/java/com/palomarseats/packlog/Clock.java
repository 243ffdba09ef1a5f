package com.palomarseats.packlog;

import java.util.concurrent.TimeUnit;

final class Clock {
  private static final long START_NANOS = System.nanoTime();

  private Clock() {}

  /** Returns a monotonic time that is not negative. */
  static long getMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - START_NANOS);
  }
}
