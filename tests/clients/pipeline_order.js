// Usage: node pipeline_order.js PACKAGE MODE PORT [--shared-client]. See test_pipeline_order.py.
const { createInterface } = require("node:readline");
const { setTimeout: sleep } = require("node:timers/promises");

const TASK_COUNT = 64;
const STABLE_KEY_COUNT = 300;
const [packageName, mode, port] = process.argv.slice(2);
const library = require(packageName);
const address = { host: "127.0.0.1", port: Number(port) };
const isCluster = mode === "cluster";
const scanOptions = { match: "stable*", count: 50 };

// Each of these returns the client and its way to scan. Cluster clients reload their maps often.

async function connectIoredis() {
  const client = isCluster ? new library.Cluster([address], { slotsRefreshInterval: 200 })
                           : new library(address);
  await client.on("error", () => {}).ping();
  async function* scanKeys() {
    const nodes = isCluster ? client.nodes("master") : [client];
    if (nodes.length === 0) throw new Error("the client has no connection");
    for (const node of nodes) yield* node.scanStream(scanOptions);
  }
  return { client, scanKeys };
}

async function connectNodeRedis() {
  const client = isCluster
    ? library.createCluster({ rootNodes: [{ socket: address }], defaults: { socket: {} } })
    : library.createClient({ socket: address });
  await client.on("error", () => {}).connect();
  async function* scanKeys() {
    const nodes = isCluster ? client.masters.map((node) => client.nodeClient(node)) : [client];
    for await (const node of nodes) {
      yield* node.scanIterator({ MATCH: scanOptions.match, COUNT: scanOptions.count });
    }
  }
  return { client, scanKeys };
}

async function connectGlide() {
  library.Logger.setLoggerConfig("off");
  const connect = () => (isCluster ? library.GlideClusterClient : library.GlideClient).createClient({
    addresses: [address],
    requestTimeout: 20000,
    periodicChecks: { duration_in_sec: 1 },
    advancedConfiguration: { connectionTimeout: 20000 },
  });
  // glide deadlocks if it ends a scan while a failed command makes it reload its map.
  const client = await connect();
  const scanClient = process.argv.includes("--shared-client") ? client : await connect();
  async function* scanKeys() {
    let cursor = isCluster ? new library.ClusterScanCursor() : "0";
    do {
      const page = await scanClient.scan(cursor, scanOptions);
      cursor = page[0];
      yield page[1];
    } while (isCluster ? !cursor.isFinished() : cursor !== "0");
  }
  // Outside a batch, glide sends concurrent commands in any order, also to Valkey.
  function sendSequence(key, value) {
    const batch = new (isCluster ? library.ClusterBatch : library.Batch)(/* isAtomic= */ false);
    return client.exec(batch.set(key, value).get(key).del([key]), /* raiseOnError= */ true);
  }
  return { client, scanKeys, sendSequence };
}

function connectClient() {
  if (packageName.startsWith("ioredis")) return connectIoredis();
  return packageName.startsWith("node-redis") ? connectNodeRedis() : connectGlide();
}

async function main() {
  async function sendUnawaited(key, value) {
    const commands = [client.set(key, value), client.get(key), client.del(key)];
    await Promise.allSettled(commands);
    return Promise.all(commands);
  }
  const { client, scanKeys, sendSequence = sendUnawaited } = await connectClient();
  const makeReport = () => ({ errors: [], wrong_sequences: [], incomplete_scans: [] });
  let report = makeReport();

  async function checkSequence(key, round) {
    const value = `${key}:${round}`;
    const replies = await sendSequence(key, value);
    if (replies.join() !== `OK,${value},1`) report.wrong_sequences.push(replies);
  }
  async function checkScan() {
    const pages = [];
    for await (const page of scanKeys()) pages.push(page);
    const keyCount = new Set(pages.flat()).size;
    if (keyCount !== STABLE_KEY_COUNT) report.incomplete_scans.push(keyCount);
  }

  const successCounts = Array(TASK_COUNT).fill(0);
  successCounts.forEach(async (_, task) => {
    let keyGeneration = 0;
    for (let round = 0; ; ++round) {
      try {
        await (task === 0 ? checkScan() : checkSequence(`{${task}}${keyGeneration}`, round));
        ++successCounts[task];
        await sleep(Math.random() * 4);
      } catch (error) {
        report.errors.push(error.message);
        ++keyGeneration;  // A failed write may still take effect.
        await sleep(100);
      }
    }
  });
  for await (const _ of createInterface({ input: process.stdin })) {
    const oldCounts = [...successCounts];
    while (successCounts.some((count, task) => count < oldCounts[task] + 2)) await sleep(10);
    console.log(JSON.stringify(report));
    report = makeReport();
  }
  process.exit(0);
}

main();
