package inventory

import "github.com/palomar-seats/packlog/reservation"

// A reservation belongs to the sales channel of the request that created it. Until a request of another channel than
// 0 has created one, no operation reads state.reservationChannels. See journal/224-sales-channels.md.

// ownerOnlyBit is set in reservationChannels if the creator had multibatch.ActorLimits.IsOwnerOnly.
const ownerOnlyBit = 1 << 7

// creator is what a reservation keeps of the request that created it.
type creator struct {
	actorIndex  uint32
	channelBits uint8 // The channel and ownerOnlyBit.
}

func (m *Machine) getCurrentCreator() creator {
	return creator{m.actorIndex, m.channel | uint8(toBit(m.actorLimits.IsOwnerOnly))*ownerOnlyBit}
}

func (m *Machine) getCreator(reservationIndex uint32) creator {
	return creator{m.getCreatorActor(reservationIndex), m.getChannelBits(reservationIndex)}
}

func (m *Machine) getCreatorActor(reservationIndex uint32) uint32 {
	if m.actors.getEntryCount() == 0 {
		return 0
	}
	return *m.reservationActors.get(reservationIndex)
}

func (m *Machine) getChannel(reservationIndex uint32) uint8 {
	return m.getChannelBits(reservationIndex) &^ ownerOnlyBit
}

func (m *Machine) getChannelBits(reservationIndex uint32) uint8 {
	if m.header.get(0).HasChannels == 0 {
		return 0
	}
	return *m.reservationChannels.get(reservationIndex)
}

// findEventChannel returns the channel of the reservation of an event that namesOtherChannel accepts.
func (m *Machine) findEventChannel(event *reservation.Event) uint8 {
	if !m.isPrivileged {
		return m.channel
	}
	return m.getChannel(m.findReservation(&event.ReservationID))
}

// saveChainChannels precedes a linked chain, which without ruleAtomicChains may remove a reservation with its last
// ticket and create it again. Only a privileged sender can have another channel than that reservation.
func (m *Machine) saveChainChannels(events []reservation.Event) {
	if !m.isPrivileged || m.header.get(0).HasChannels == 0 || m.hasRule(ruleAtomicChains) {
		return
	}
	m.chainChannels = map[reservation.ID]uint8{}
	for index := range events {
		for _, id := range listReservationIDs(&events[index]) {
			if id == nil || !m.canAffordScans(&events[index]) {
				continue
			}
			if _, isSaved := m.chainChannels[*id]; isSaved {
				continue
			}
			reservationIndex := m.findRefreshedReservation(id)
			if reservationIndex != 0 {
				m.chainChannels[*id] = m.getChannel(reservationIndex)
			}
		}
	}
}

// setCreator initializes a new reservation, whose index may have belonged to another one.
func (m *Machine) setCreator(reservationIndex uint32, source creator) {
	if m.actors.getEntryCount() != 0 {
		*m.reservationActors.mutate(reservationIndex) = source.actorIndex
	}
	if m.getChannelBits(reservationIndex) != source.channelBits {
		m.header.mutate(0).HasChannels = 1
		*m.reservationChannels.mutate(reservationIndex) = source.channelBits
	}
}

// isOtherChannel reports whether the current request may not access an existing reservation.
func (m *Machine) isOtherChannel(reservationIndex uint32) bool {
	isOtherOwner := m.actorLimits.IsOwnerOnly && !m.isCurrentActor(m.getCreatorActor(reservationIndex))
	return (isOtherOwner || m.getChannel(reservationIndex) != m.channel) && !m.isPrivileged && reservationIndex != 0
}

// hasAccessRules reports whether isOtherChannel can be true for the current request.
func (m *Machine) hasAccessRules() bool {
	return m.header.elements[0].HasChannels != 0 || m.channel != 0 || m.actorLimits.IsOwnerOnly
}

// namesOtherChannel reports whether a sales event or a lookup names a reservation that it may not access.
func (m *Machine) namesOtherChannel(event *reservation.Event) bool {
	if !m.hasAccessRules() {
		return false
	}
	for _, id := range listReservationIDs(event) {
		if id == nil || !m.isOtherChannel(m.findReservation(id)) {
			continue
		}
		refreshedIndex := m.findRefreshedReservation(id) // The refresh may delete the reservation.
		if refreshedIndex != 0 {
			return true
		}
	}
	return false
}
