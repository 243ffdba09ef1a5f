package com.palomarseats.packlog;

import com.palomarseats.packlog.Events.HoldInShow;
import com.palomarseats.packlog.Events.ReleaseReservation;
import com.palomarseats.packlog.Models.Result;
import com.palomarseats.packlog.Models.Status;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.LongStream;

/**
 * Measures holds and releases in a closed loop, and checks every result. Show 1 needs two free seats per thread. The
 * arguments are ADDRESS CREDENTIAL_FILE THREAD_COUNT SECONDS. The figures include the warm-up of the JVM.
 */
public final class Benchmark {
  private Benchmark() {}

  private static long[] runWorker(Client client, long endNanos) {
    LongStream.Builder latencies = LongStream.builder();
    while (System.nanoTime() < endNanos) {
      UUID order = Ids.createId();
      Event release = new ReleaseReservation(order).withShow(1).withOperationId(order);
      for (Event event : List.of(new HoldInShow(1, order).withQuantity(2), release)) {
        long startNanos = System.nanoTime();
        Result result = client.apply(event);
        latencies.add(System.nanoTime() - startNanos);
        if (result.status() != Status.ALREADY_APPLIED && result.quantity() != 2) {
          throw new AssertionError(result);
        }
      }
    }
    return latencies.build().toArray();
  }

  public static void main(String[] arguments) throws Exception {
    int threadCount = Integer.parseInt(arguments[2]);
    ExecutorService executor = Executors.newFixedThreadPool(threadCount);
    try (var client = new Client(new ClientConfig(arguments[0]).withCredentialFile(Path.of(arguments[1])))) {
      long startNanos = System.nanoTime();
      Callable<long[]> worker = () -> runWorker(client, startNanos + Long.parseLong(arguments[3]) * 1_000_000_000);
      List<Future<long[]>> results = executor.invokeAll(Collections.nCopies(threadCount, worker));
      double seconds = (System.nanoTime() - startNanos) / 1e9;
      long cpuNanos = ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
      LongStream.Builder merged = LongStream.builder();
      for (Future<long[]> result : results) {
        LongStream.of(result.get()).forEach(merged);
      }
      long[] latencies = merged.build().sorted().toArray();
      int callCount = latencies.length;
      System.out.printf(Locale.ROOT, "%.0f calls/s %.1f p50-ms %.1f p99-ms %d cpu-us/call%n", callCount / seconds,
          latencies[callCount / 2] / 1e6, latencies[callCount / 100 * 99] / 1e6, cpuNanos / callCount / 1000);
    } finally {
      executor.shutdown();
    }
  }
}
