package com.palomarseats.packlog;

import java.security.SecureRandom;
import java.util.UUID;

/** Creates reservation, customer and operation IDs. */
public final class Ids {
  private static final SecureRandom RANDOM = new SecureRandom();

  private Ids() {}

  /** Returns a UUIDv7. Draw a reservation ID shortly before its first hold. */
  public static UUID createId() {
    long highBits = System.currentTimeMillis() << 16 | 0x7000 | RANDOM.nextInt(1 << 12);
    return new UUID(highBits, Long.MIN_VALUE | RANDOM.nextLong() >>> 2);
  }

  /** Parses the 32 hexadecimal digits of the HTTP API and the command line. It ignores hyphens. */
  public static UUID parseId(String text) {
    String digits = text.replace("-", "");
    if (digits.length() != 32) {
      throw new IllegalArgumentException("the ID is \"" + text + "\", expected 32 hexadecimal digits");
    }
    return new UUID(Long.parseUnsignedLong(digits, 0, 16, 16), Long.parseUnsignedLong(digits, 16, 32, 16));
  }
}
