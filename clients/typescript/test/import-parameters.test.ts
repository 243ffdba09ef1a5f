import assert from 'node:assert/strict';
import { once } from 'node:events';
import { createServer } from 'node:http';
import type { AddressInfo } from 'node:net';
import { it } from 'node:test';
import { HttpClient, type ImportParameters } from '../src/index.js';

it('sends the import parameters of getters, and omits undefined ones', async () => {
  const paths: (string | undefined)[] = [];
  const server = createServer((request, response) => {
    paths.push(request.url);
    response.end('{"sections":[]}');
  });
  await once(server.listen(0, '127.0.0.1').unref(), 'listening');
  const client = await HttpClient.create({ addresses: [`127.0.0.1:${(server.address() as AddressInfo).port}`] });
  class Parameters {
    encoding = undefined;
    readonly #isPaused = true;
    get paused(): boolean {
      return this.#isPaused;
    }
  }
  try {
    await client.importManifest(1, '', new Parameters() as unknown as ImportParameters);
    assert.deepEqual(paths, ['/v1/shows/1/manifest?paused=true']);
  } finally {
    client.close();
    server.close();
  }
});
