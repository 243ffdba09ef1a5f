package com.palomarseats.packlog;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/**
 * The settings of a {@link Client}.
 *
 * @param addresses the http_address of at least one node
 * @param credentialFile enables TLS unless it is null
 * @param timeout limits a call with all its attempts
 * @param silenceTimeout the time without an answer after which a call tries another node
 * @param disableDiscovery confines the client to addresses
 * @param maxCallCount the most calls in the network, each on its own connection; further ones wait within their timeout
 */
public record ClientConfig(
    List<String> addresses, Path credentialFile, Duration timeout, Duration silenceTimeout, boolean disableDiscovery,
    int maxCallCount) {
  private static final int DEFAULT_MAX_CALL_COUNT = 128;
  private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration DEFAULT_SILENCE_TIMEOUT = Duration.ofMillis(500);
  /** The shortest idempotency_key_window. */
  private static final Duration MAX_TIMEOUT = Duration.ofMinutes(10);

  /** Throws IllegalArgumentException for an invalid value. */
  public ClientConfig {
    addresses = List.copyOf(addresses);
    if (addresses.isEmpty()) {
      throw new IllegalArgumentException("addresses is empty, expected at least one host:port");
    }
    if (timeout.compareTo(MAX_TIMEOUT) > 0 || timeout.toMillis() < 1) {
      throw new IllegalArgumentException("timeout is " + timeout + ", expected 1 ms to 10 minutes");
    }
    if (silenceTimeout.compareTo(Duration.ofMillis(Directory.MAX_SILENCE_TIMEOUT_MILLIS)) > 0
        || silenceTimeout.compareTo(Duration.ofMillis(Directory.MIN_SILENCE_TIMEOUT_MILLIS)) < 0) {
      throw new IllegalArgumentException("silenceTimeout is " + silenceTimeout + ", expected 100 ms to 12 s");
    }
    if (maxCallCount < 1) {
      throw new IllegalArgumentException("maxCallCount is " + maxCallCount + ", expected at least 1");
    }
  }

  /** Selects a maxCallCount of 128. */
  public ClientConfig(
      List<String> addresses, Path credentialFile, Duration timeout, Duration silenceTimeout,
      boolean disableDiscovery) {
    this(addresses, credentialFile, timeout, silenceTimeout, disableDiscovery, DEFAULT_MAX_CALL_COUNT);
  }

  /** Selects no TLS, a timeout of 30 seconds, a silence timeout of 500 ms, and discovery. */
  public ClientConfig(String... addresses) {
    this(List.of(addresses), null, DEFAULT_TIMEOUT, DEFAULT_SILENCE_TIMEOUT, false);
  }

  public ClientConfig withCredentialFile(Path value) {
    return new ClientConfig(addresses, value, timeout, silenceTimeout, disableDiscovery, maxCallCount);
  }

  public ClientConfig withTimeout(Duration value) {
    return new ClientConfig(addresses, credentialFile, value, silenceTimeout, disableDiscovery, maxCallCount);
  }

  public ClientConfig withSilenceTimeout(Duration value) {
    return new ClientConfig(addresses, credentialFile, timeout, value, disableDiscovery, maxCallCount);
  }

  public ClientConfig withDisableDiscovery(boolean value) {
    return new ClientConfig(addresses, credentialFile, timeout, silenceTimeout, value, maxCallCount);
  }

  public ClientConfig withMaxCallCount(int value) {
    return new ClientConfig(addresses, credentialFile, timeout, silenceTimeout, disableDiscovery, value);
  }
}
