import assert from 'node:assert/strict';
import { copyFile, mkdir, writeFile } from 'node:fs/promises';
import { join } from 'node:path';
import { it } from 'node:test';
import { Cluster } from './support/cluster.js';
import { PACKAGE_DIRECTORY, runProgram } from './support/helpers.js';

it('installs from its tarball, type-checks and runs the example', async (context) => {
  const cluster = await Cluster.start(false);
  context.after(() => cluster.stop());
  await writeFile(join(cluster.directory, 'venue.csv'), 'section,capacity\nLawn,500\n');
  await cluster.runCommand('import', 'venue.csv', '--show', '2');

  const cwd = join(cluster.directory, 'project');
  await mkdir(cwd);
  await writeFile(join(cwd, 'package.json'), '{"type": "module"}');
  await copyFile(join(PACKAGE_DIRECTORY, 'examples/checkout.ts'), join(cwd, 'checkout.ts'));
  const packed = await runProgram('npm', ['pack', '--silent', '--pack-destination', cwd], { cwd: PACKAGE_DIRECTORY });
  await runProgram('npm', ['install', '--prefix', cwd, '--prefer-offline', '--no-audit', `./${packed.stdout.trim()}`], {
    cwd,
  });
  const modules = join(PACKAGE_DIRECTORY, 'node_modules');
  const typeOptions = ['--typeRoots', join(modules, '@types'), '--types', 'node'];
  await runProgram(join(modules, '.bin/tsc'), ['--strict', '--module', 'nodenext', ...typeOptions, 'checkout.ts'], {
    cwd,
  });

  // The process exits by itself only if close releases the socket and all timers.
  const { stdout } = await runProgram(process.execPath, ['checkout.js', ...cluster.getClientConfig().addresses], {
    cwd,
    timeout: 25_000,
  });
  assert.equal(stdout, '2 tickets are sold, and 498 are free\n');
});
