import assert from 'node:assert/strict';
import { readFileSync } from 'node:fs';
import { join } from 'node:path';
import { it } from 'node:test';
import { ReplyHasher } from '../src/checksum.js';
import {
  createNameLookup,
  OPERATION_CODES,
  REPLY_STATUS_CODES,
  SEAT_STATE_CODES,
  STATUS_CODES,
  TABLE_CODES,
} from '../src/codes.js';
import { decodeResults, encodeEvents } from '../src/events.js';
import {
  encodeClose,
  encodeHello,
  encodePing,
  encodeRequest,
  FrameReader,
  type GatewayFrame,
  HELLO_FLAGS,
  PING_FLAGS,
} from '../src/frames.js';
import type { Event, Operation } from '../src/index.js';
import { createRandom, parseGateway, REPOSITORY_DIRECTORY } from './support/helpers.js';

type Fields = Record<string, string | number | boolean | undefined>;

const vectors = JSON.parse(readFileSync(join(REPOSITORY_DIRECTORY, 'testdata/protocol-vectors.json'), 'utf8')) as {
  format_version: number;
  operations: unknown;
  event_statuses: unknown;
  reply_statuses: unknown;
  tables: unknown;
  xxh3: { size: number; hash: string }[];
  frames: { type: string; bytes: string; fields: Fields }[];
  exchanges: (Record<'session' | 'sequence' | 'checksum' | 'request_frame' | 'reply_frame', string> &
    Record<'events' | 'results', Fields[]>)[];
};
const hasher = await ReplyHasher.create();

const getNumber = (value: Fields[string]): number => Number(value ?? 0);
const getBytes = (value: Fields[string]): Buffer => Buffer.from(String(value ?? ''), 'hex');
const getId = (value: Fields[string]): string => String(value ?? '0'.repeat(32));

function readFrames(...chunks: Buffer[]): (GatewayFrame | Error)[] {
  const reader = new FrameReader();
  const frames: (GatewayFrame | Error)[] = [];
  for (const chunk of chunks) {
    reader.appendChunk(chunk);
    for (let frame = reader.readFrame(); frame !== undefined; frame = reader.readFrame()) {
      frames.push(frame);
      if (frame instanceof Error) return frames;
    }
  }
  return frames;
}

function convertEvent(fields: Fields): Event {
  return {
    operation: createNameLookup(OPERATION_CODES)(getNumber(fields.Operation)) as Operation,
    flags: getNumber(fields.Flags),
    quantity: getNumber(fields.Quantity),
    seat: getNumber(fields.Seat),
    ...(fields.Show !== undefined && { show: getNumber(fields.Show) }),
    section: getNumber(fields.Section),
    timeoutSeconds: getNumber(fields.TimeoutSeconds),
    value: getNumber(fields.Value),
    reservationId: getId(fields.ReservationID),
    customerId: getId(fields.CustomerID),
    userData: getBytes(fields.UserData),
    targetReservationId: getId(fields.TargetReservationID),
    operationId: getId(fields.OperationID),
  };
}

const encoders: Record<string, (fields: Fields) => Buffer> = {
  hello: (fields) =>
    encodeHello({
      clusterId: fields.ClusterID as string | undefined,
      session: BigInt(fields.Session ?? 0),
      secret: getBytes(fields.Secret),
      token: getBytes(fields.Token).toString(),
      flags:
        (fields.AcceptsGateways ? HELLO_FLAGS.acceptsGateways : 0) |
        (fields.AcceptsTopology ? HELLO_FLAGS.acceptsTopology : 0) |
        (fields.AcceptsHistory ? HELLO_FLAGS.acceptsHistory : 0) |
        (fields.IsStandby ? HELLO_FLAGS.standby : 0),
    }),
  request: (fields) =>
    encodeRequest({
      sequence: getNumber(fields.Sequence),
      lowestUnanswered: getNumber(fields.LowestUnanswered),
      events: getBytes(fields.Events),
      timeoutMs: getNumber(fields.TimeoutMicroseconds) / 1000 || Infinity,
      priority: getNumber(fields.Priority),
    }),
  ping: (fields) =>
    encodePing((fields.RefreshSession ? PING_FLAGS.refreshSession : 0) | (fields.IsStandby ? PING_FLAGS.standby : 0)),
  close: encodeClose,
};

const expectedFields: Record<string, (fields: Fields) => object> = {
  welcome: (fields) => ({
    clusterId: fields.ClusterID,
    session: BigInt(fields.Session ?? 0),
    keepAliveIntervalMs: getNumber(fields.KeepAliveIntervalMicroseconds) / 1000,
  }),
  reply: (fields) => ({
    status: fields.Status,
    sequence: getNumber(fields.Sequence),
    checksum: BigInt(fields.Checksum ?? 0),
    results: getBytes(fields.Results),
    queueDelayMs: getNumber(fields.QueueDelayMicroseconds) / 1000,
  }),
  refusal: (fields) => ({
    isForbidden: false,
    isOverloaded: fields.IsOverloaded,
    sequence: getNumber(fields.Sequence),
    retryAfterMs: getNumber(fields.RetryAfterMicroseconds) / 1000,
    text: fields.Text,
  }),
  error: (fields) => ({ code: fields.Code, text: fields.Text }),
  pong: (fields) => ({
    outageMs: getNumber(fields.PrimaryOutageMicroseconds) / 1000,
    ...(fields.HasLatency === true && { recentLatencyMs: getNumber(fields.RecentLatencyMicroseconds) / 1000 }),
  }),
  gateways: (fields) => ({
    type: 'topology',
    connectionCount: 0,
    sender: undefined,
    gateways: String(fields.Addresses).split(' ').map(parseGateway),
  }),
  topology: (fields) => ({
    connectionCount: fields.ConnectionCount,
    sender: parseGateway(String(fields.Sender)),
    gateways: String(fields.Gateways).split(' ').map(parseGateway),
  }),
  history: (fields) => ({ id: fields.ID, root: fields.Root, forkNumber: getNumber(fields.ForkNumber) }),
  close: () => ({}),
};

it('has the codes of the vectors', () => {
  assert.equal(vectors.format_version, 1);
  assert.deepEqual(OPERATION_CODES, vectors.operations);
  assert.deepEqual(STATUS_CODES, vectors.event_statuses);
  assert.deepEqual(TABLE_CODES, vectors.tables);
  assert.deepEqual(REPLY_STATUS_CODES, vectors.reply_statuses);
});

it('computes the XXH3 vectors', () => {
  for (const { size, hash } of vectors.xxh3) {
    assert.equal(hasher.computeHash(Uint8Array.from({ length: size }, (_, index) => index % 251)), BigInt(hash));
  }
});

it('encodes or decodes every frame vector', () => {
  for (const { type, bytes, fields } of vectors.frames) {
    const encodeFrame = encoders[type];
    const getExpected = expectedFields[type];
    assert.ok(encodeFrame ?? getExpected, `unknown frame type ${type}`);
    if (encodeFrame) assert.equal(encodeFrame(fields).toString('hex'), bytes);
    if (getExpected) assert.deepEqual(readFrames(getBytes(bytes)), [{ type, ...getExpected(fields) }]);
  }
});

it('reproduces every exchange', () => {
  for (const exchange of vectors.exchanges) {
    const sequence = Number(exchange.sequence);
    const events = encodeEvents(exchange.events.map(convertEvent));
    assert.equal(
      encodeRequest({ sequence, lowestUnanswered: sequence, events }).toString('hex'),
      exchange.request_frame,
    );
    const [reply] = readFrames(getBytes(exchange.reply_frame));
    assert.ok(!(reply instanceof Error) && reply?.type === 'reply');
    assert.equal(reply.checksum, BigInt(exchange.checksum));
    assert.equal(hasher.computeChecksum(BigInt(exchange.session), sequence, events, reply.results), reply.checksum);
    const expected = exchange.results.map((fields) => ({
      status: createNameLookup(STATUS_CODES)(getNumber(fields.Status)),
      state: createNameLookup(SEAT_STATE_CODES)(getNumber(fields.State)),
      quantity: getNumber(fields.Quantity),
      seat: getNumber(fields.Seat),
      sequence: getNumber(fields.Sequence),
      expiresAt: getNumber(fields.ExpiresAt),
      payload: getId(fields.ReservationID),
    }));
    assert.deepEqual(decodeResults(reply.results), expected);
  }
});

it('reads a damaged stream without throwing, and the same at any split', () => {
  const gatewayFrames = vectors.frames.filter(({ type }) => type in expectedFields).map(({ bytes }) => bytes);
  const stream = [...gatewayFrames, ...vectors.exchanges.map((exchange) => exchange.reply_frame)].join('');
  const getRandom = createRandom(1);
  for (let iteration = 0; iteration < 3000; iteration++) {
    const bytes = getBytes(stream);
    for (let count = getRandom(4); count > 0; count--) bytes[getRandom(200)] = getRandom(256);
    const split = getRandom(bytes.length);
    assert.deepEqual(readFrames(bytes.subarray(0, split), bytes.subarray(split)), readFrames(bytes));
  }
});
