import { json } from 'node:stream/consumers';
import { forwardAbort } from './abort.js';
import { getErrorMessage, OutcomeUnknownError, PacklogError } from './errors.js';
import { convertErrorBody, type HttpTransport } from './http-transport.js';
import type { RequestOptions } from './types.js';

/** It exceeds the 5 minutes after which a node ends an import. */
const IMPORT_TIMEOUT_MS = 360_000;
/** They reject the request itself, so every node would return them. */
const FINAL_STATUS_CODES = [400, 409, 413, 422];

/** The query parameters of POST /v1/shows/{show}/manifest, such as paused. */
export type ImportParameters = Record<string, string | number | boolean | undefined>;

const PARAMETER_NAMES = [
  'dry_run',
  'paused',
  'unblock',
  'overwrite',
  'odd_even_up_to',
  'literal_labels',
  'customer_limit',
  'allow_anonymous',
  'hold_limit_seconds',
  'encoding',
  'columns',
];

/** Reads the known names also from a prototype. It keeps unknown own names, which the node rejects. */
export function encodeImportQuery(parameters: ImportParameters): string {
  const query = new URLSearchParams();
  for (const name of new Set([...PARAMETER_NAMES, ...Object.keys(parameters)])) {
    const value = parameters[name];
    if (value !== undefined) query.set(name, String(value));
  }
  return query.toString();
}

/** The response to an import. A dry run has no report. */
export interface ImportResult {
  sections: { section: string; is_pool: boolean; capacity: number }[];
  ignored_columns?: string[];
  /** The values that the show would keep. Only a dry run returns them: an import with a conflict throws. */
  conflicts?: Record<string, string | number>[];
  report?: Record<string, number | boolean>;
}

type ImportBody = ImportResult & { error?: string; message?: string; outcome?: string };

/** Sends a manifest to the current node. After a failure of that node, transport uses another one. */
export async function postManifest(
  transport: HttpTransport,
  path: string,
  manifest: string | Uint8Array,
  { signal, timeoutMs = IMPORT_TIMEOUT_MS }: RequestOptions = {},
): Promise<ImportResult> {
  const index = transport.addressIndex;
  const controller = new AbortController();
  const timeout = AbortSignal.timeout(timeoutMs);
  const subscriptions = [signal, timeout].map((source) => forwardAbort(source, controller));
  let isFinal = false;
  try {
    const response = await transport.sendRequest(path, controller.signal, manifest);
    isFinal = FINAL_STATUS_CODES.includes(response.statusCode ?? 0);
    const body = (await json(response)) as ImportBody;
    if (response.statusCode === 200) {
      await transport.refreshGateways(response);
      return body;
    }
    isFinal ||= !['unreachable', 'access_denied'].includes(convertErrorBody(body).code);
    if (body.outcome === 'not_applied') throw convertErrorBody(body);
    const message = body.report
      ? `the show contradicts the manifest: ${JSON.stringify({ ...body.report, conflicts: body.conflicts })}`
      : String(body.message);
    throw new OutcomeUnknownError(response.statusCode === 409 ? 'rejected' : 'unreachable', message);
  } catch (error) {
    if (!isFinal) transport.leaveNode(index);
    if (error instanceof PacklogError) {
      await transport.searchHistory(error, signal);
      throw error;
    }
    const code = timeout.aborted ? 'timeout' : 'unreachable';
    throw new OutcomeUnknownError(signal?.aborted ? 'aborted' : code, getErrorMessage(error), { cause: error });
  } finally {
    for (const unsubscribe of subscriptions) unsubscribe();
  }
}
