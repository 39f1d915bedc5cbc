// Usage: node node_clients.js PACKAGE MODE PORT PREFIX. See test_complete_answers.py.
const { once } = require("node:events");

const KEY_COUNT = 300;
const [packageName, mode, port, prefix] = process.argv.slice(2);
const library = require(packageName);
const address = { host: "127.0.0.1", port: Number(port) };
const prefersReplicas = mode === "replica";
const match = `${prefix}*`;

// Each of these returns the client and its ways to pipeline gets, to scan and to close.

async function connectIoredis() {
  const scaleReads = prefersReplicas ? "slave" : "master";
  const client = new library.Cluster([address], { scaleReads });
  const pipeliningClient = client.duplicate([], { enableAutoPipelining: true });
  await once(client, "ready");
  return {
    client,
    getPipelined: (keys) => Promise.all(keys.map((key) => pipeliningClient.get(key))),
    async *scanKeys() {
      for (const node of client.nodes("master")) yield* node.scanStream({ match });
    },
    close: () => [client, pipeliningClient].forEach((cluster) => cluster.disconnect()),
  };
}

async function connectNodeRedis() {
  const client = library.createCluster({
    rootNodes: [{ socket: address }],
    useReplicas: prefersReplicas,
  });
  await client.connect();
  return {
    client,
    getPipelined: (keys) => Promise.all(keys.map((key) => client.get(key))),
    async *scanKeys() {
      for (const node of client.masters) {
        yield* (await client.nodeClient(node)).scanIterator({ MATCH: match });
      }
    },
    close: () => client.disconnect(),
  };
}

async function connectGlide() {
  const client = await library.GlideClusterClient.createClient({
    addresses: [address],
    readFrom: prefersReplicas ? "preferReplica" : "primary",
    requestTimeout: 60000,
    advancedConfiguration: { connectionTimeout: 60000 },
  });
  return {
    client,
    getPipelined(keys) {
      const batch = new library.ClusterBatch(/* isAtomic= */ false);
      keys.forEach((key) => batch.get(key));
      return client.exec(batch, /* raiseOnError= */ true);
    },
    async *scanKeys() {
      for (let cursor = new library.ClusterScanCursor(), keys; !cursor.isFinished(); yield keys) {
        [cursor, keys] = await client.scan(cursor, { match });
      }
    },
    close: () => client.close(),
  };
}

function connectClient() {
  if (packageName.startsWith("ioredis")) return connectIoredis();
  return packageName.startsWith("node-redis") ? connectNodeRedis() : connectGlide();
}

async function main() {
  const { client, getPipelined, scanKeys, close } = await connectClient();
  const keys = Array.from({ length: KEY_COUNT }, (_, index) => `${prefix}${index}`);
  await Promise.all(keys.map((key) => client.set(key, key)));
  const values = [];
  for (const key of keys) values.push(await client.get(key));
  console.log(...values);
  console.log(...(await getPipelined(keys)));
  const pages = [];
  for await (const page of scanKeys()) pages.push(page);
  console.log(...pages.flat());
  await close();
}

main();
