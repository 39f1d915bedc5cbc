// Usage: node node_redis_failover.js SEED KEY. Writes KEY at once, and again when its input ends.
const { once } = require("node:events");
const { createCluster } = require("node-redis5");

const [seed, key] = process.argv.slice(2);
const TIMEOUT_MS = 5000;

async function main() {
  const client = createCluster({ rootNodes: [{ url: `redis://${seed}` }] });
  await client.on("error", () => {}).connect();
  await client.set(key, "1");
  console.log("started");
  await once(process.stdin.resume(), "end");
  setTimeout(() => {
    throw new Error(`SET got no reply within ${TIMEOUT_MS} ms`);
  }, TIMEOUT_MS);
  await client.set(key, "2");
  process.exit(0);
}

main();
