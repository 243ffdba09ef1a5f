from msgspec.structs import replace

from .models import SeatMap, SeatState, SectionMap

_STATES = (SeatState.FREE, SeatState.HELD, SeatState.SOLD, SeatState.BLOCKED)


def get_seat_state(section: SectionMap, seat_index: int) -> SeatState:
    """Returns the state of one seat of a seated section."""
    if section.states is None or not 0 <= seat_index < section.capacity:
        raise IndexError(f"section {section.section_id} has no seat with seat_index {seat_index}")
    return _STATES[section.states[seat_index // 4] >> 2 * (seat_index % 4) & 3]


def merge_seat_maps(previous: SeatMap, update: SeatMap) -> SeatMap:
    """Returns the whole map of a response that may have only the differences from `previous`."""
    if update.since is None:
        return update
    sections = {section.section_id: section for section in previous.sections}
    for section in update.sections:
        if section.changes:
            states = bytearray(sections[section.section_id].states or b"")
            for run in section.changes:
                code = _STATES.index(run.state)
                for seat_index in range(run.seat_index, run.seat_index + run.seat_count):
                    shift = 2 * (seat_index % 4)
                    states[seat_index // 4] = states[seat_index // 4] & ~(3 << shift) | code << shift
            section = replace(section, states=bytes(states), changes=())
        sections[section.section_id] = section
    return replace(update, since=None, sections=[sections[section_id] for section_id in sorted(sections)])
