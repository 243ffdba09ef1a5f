// Runs the commands of test/clients, whose README has the protocol: driver.js ADDRESSES HTTP_ADDRESSES CREDENTIAL_FILE.
import { createInterface } from 'node:readline';
import * as packlog from '../../src/index.js';

/** An event of the HTTP API, with its field names in camel case. */
interface EventFields extends packlog.Event {
  show: number;
  sectionId?: number;
  seatIndex?: number;
  saleState?: packlog.SaleState;
}

interface Arguments {
  event: EventFields;
  events: EventFields[];
  show: number;
  section: string;
  row: string;
  seat: string;
  reservationId: string;
  paymentId: string;
  timeoutMs?: number;
  customerId?: string;
  start: string;
  until?: string;
  operations?: packlog.Operation[];
  partition?: [number, number];
}

interface Command {
  id: number;
  call: keyof typeof calls;
  arguments: Arguments;
}

const [addresses = '', httpAddresses = '', credentialFile] = process.argv.slice(2);
const client = await packlog.Client.connect({ addresses: addresses.split(','), credentialFile });
const reader = await packlog.HttpClient.create({ addresses: httpAddresses.split(','), credentialFile });
const seatMaps = new Map<number, packlog.SeatMap>();

function convertKeys(_key: string, value: unknown): unknown {
  if (typeof value !== 'object' || value === null || Array.isArray(value)) return value;
  const formatCamelCase = (name: string) => name.replace(/_./g, (text) => text.slice(1).toUpperCase());
  return Object.fromEntries(Object.entries(value).map(([name, field]) => [formatCamelCase(name), field]));
}

function convertEvent({ sectionId, seatIndex, quantity = 1, ...fields }: EventFields) {
  return { ...fields, section: sectionId, seat: seatIndex, quantity } as Required<EventFields>;
}

const METHOD_NAMES = {
  hold: 'hold',
  hold_best_available: 'holdBestAvailable',
  hold_in_show: 'holdInShow',
  confirm: 'confirm',
  release: 'release',
  extend: 'extend',
  refund: 'refund',
  transfer: 'transfer',
  confirm_reservation: 'confirmReservation',
  release_reservation: 'releaseReservation',
  extend_reservation: 'extendReservation',
  refund_reservation: 'refundReservation',
  transfer_reservation: 'transferReservation',
} as const;

function describeSeat<Seat extends { state: unknown; section?: number; seat?: number }>(seat: Seat) {
  return { ...seat, section_id: seat.section, seat_index: seat.seat };
}

function listNames(codes: object) {
  return Object.fromEntries(Object.keys(codes).map((name) => [name, true]));
}

const calls = {
  list_names: () => ({ statuses: listNames(packlog.STATUS_CODES), operations: listNames(packlog.OPERATION_CODES) }),
  async apply({ event, timeoutMs }: Arguments) {
    const options = { timeoutMs };
    if (event.saleState !== undefined) return client.setSaleState(event.show, event.saleState);
    if (event.operationId !== undefined) return describeSeat(await client.applyEvent(convertEvent(event), options));
    return describeSeat(
      await client[METHOD_NAMES[event.operation as keyof typeof METHOD_NAMES]](convertEvent(event), options),
    );
  },
  confirm_payment: (payment: Arguments) => client.confirmPayment(payment),
  apply_all: ({ events }: Arguments) => client.applyChain(events.map(convertEvent)),
  async get_reservation({ reservationId }: Arguments) {
    return { seats: (await client.getReservation(reservationId)).map(describeSeat) };
  },
  async get_seat({ show, row, ...labels }: Arguments) {
    const section = await client.resolveSection(show, labels.section);
    const seat = await client.getSeat({
      show,
      section,
      seat: await client.resolveSeat({ show, section }, row, labels.seat),
    });
    return { ...describeSeat(seat), reservation_id: seat.reservationId, customer_id: seat.customerId };
  },
  async get_show({ show }: Arguments) {
    const settings = await client.getShow(show);
    return { sale_state: settings.saleState, customer_limit: settings.customerLimit };
  },
  get_show_availability: ({ show }: Arguments) => reader.getShowAvailability(show),
  get_layout: ({ show }: Arguments) => reader.getLayout(show),
  async get_seat_states({ show }: Arguments) {
    const previous = seatMaps.get(show);
    const seatMap = await (previous ? reader.refreshSeatMap(previous) : reader.getSeatMap(show));
    seatMaps.set(show, seatMap);
    const section = seatMap.sections[0] as packlog.SectionMap;
    return Object.fromEntries(
      Array.from({ length: section.capacity }, (_, index) => [index, packlog.getSeatState(section, index)]),
    );
  },
  async count_tickets({ show, customerId }: Arguments) {
    let ticketCount = 0;
    for await (const { tickets } of customerId ? reader.listTickets(customerId) : reader.listReservations(show)) {
      ticketCount += tickets.length;
    }
    return ticketCount;
  },
  list_first_show: async () => ({ shows: [(await client.listShows().next()).value as unknown] }),
  async read_changes({ show, start, until, operations, partition }: Arguments) {
    const filter = { show, operations, partition: partition && { index: partition[0], count: partition[1] } };
    const result = { changes: [] as packlog.Change[], next_offset: undefined as string | undefined };
    for await (const batch of reader.subscribe({ ...filter, from: start, follow: until !== undefined })) {
      result.changes.push(...batch.changes);
      result.next_offset = batch.nextOffset;
      if (until !== undefined && result.changes.at(-1)?.operation === until) break;
    }
    return result;
  },
};

async function runCommand(command: Command): Promise<object> {
  try {
    return { result: await calls[command.call](command.arguments) };
  } catch (error) {
    const message = String(error);
    if (error instanceof packlog.RejectionError) return { error: 'rejected', status: error.status };
    if (error instanceof packlog.NotAppliedError) return { error: 'not_applied', message };
    return { error: error instanceof packlog.OutcomeUnknownError ? 'unknown' : 'unexpected', message };
  }
}

for await (const line of createInterface({ input: process.stdin })) {
  const command = JSON.parse(line, convertKeys) as Command;
  void runCommand(command).then((answer) => console.log(JSON.stringify({ id: command.id, ...answer })));
}
await client.close();
reader.close();
