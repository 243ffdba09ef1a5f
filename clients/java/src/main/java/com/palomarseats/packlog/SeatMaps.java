package com.palomarseats.packlog;

import com.palomarseats.packlog.Models.SeatMap;
import com.palomarseats.packlog.Models.SeatRun;
import com.palomarseats.packlog.Models.SeatState;
import com.palomarseats.packlog.Models.SectionMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** Decodes the two bits per seat of a seat map. */
public final class SeatMaps {
  private static final List<SeatState> STATES =
      List.of(SeatState.FREE, SeatState.HELD, SeatState.SOLD, SeatState.BLOCKED);

  private SeatMaps() {}

  /** Returns the state of one seat of a seated section. */
  public static SeatState getSeatState(SectionMap section, long seatIndex) {
    Objects.checkIndex(seatIndex, section.isPool() ? 0 : section.capacity());
    return STATES.get(section.states()[(int) (seatIndex / 4)] >> 2 * (seatIndex % 4) & 3);
  }

  /** Returns the whole map of a response that may have only the differences from previous. */
  static SeatMap mergeMaps(SeatMap previous, SeatMap update) {
    if (update.since() == null) {
      return update;
    }
    Map<Long, SectionMap> sections = new TreeMap<>();
    previous.sections().forEach(section -> sections.put(section.sectionId(), section));
    update.sections().forEach(section -> sections.merge(section.sectionId(), section, SeatMaps::mergeSections));
    return new SeatMap(update.show(), update.saleState(), update.offset(), update.sequence(), update.maxStalenessMs(),
        List.copyOf(sections.values()), update.allocations(), null);
  }

  private static SectionMap mergeSections(SectionMap previous, SectionMap update) {
    if (update.changes().isEmpty()) {
      return update;
    }
    byte[] states = previous.states().clone();
    for (SeatRun run : update.changes()) {
      int code = STATES.indexOf(run.state());
      for (int seatIndex = (int) run.seatIndex(); seatIndex < run.seatIndex() + run.seatCount(); seatIndex++) {
        int shift = 2 * (seatIndex % 4);
        states[seatIndex / 4] = (byte) (states[seatIndex / 4] & ~(3 << shift) | code << shift);
      }
    }
    return new SectionMap(update.sectionId(), update.capacity(), update.free(), update.held(), update.sold(),
        update.blocked(), update.isPool(), update.allocations(), List.of(), update.section(), states);
  }
}
