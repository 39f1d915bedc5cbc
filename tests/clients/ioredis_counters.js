// Usage: node ioredis_counters.js PACKAGE PORT. See test_cluster_clients.py.
const assert = require("node:assert");
const { setTimeout: sleep } = require("node:timers/promises");

const KEY_COUNT = 200;
const [packageName, port] = process.argv.slice(2);
const Redis = require(packageName);
const client = new Redis.Cluster([{ host: "127.0.0.1", port: Number(port) }]);
client.on("error", (error) => console.error(error.message));

// Raises the counter from `count`, and returns once the new value is visible.
async function incrementCounter(key, count) {
  const condition = count > 0 ? ["IFEQ", count, "KEEPTTL"] : ["NX", "EX", 10000];
  for (;;) {
    const isAcknowledged = await client.set(key, count + 1, ...condition).catch(() => null);
    try {
      const value = Number(await client.get(key));
      assert(value === count + 1 || (value === count && !isAcknowledged), `${key} is ${value}`);
      if (value === count + 1) {
        assert((await client.ttl(key)) > 0);
        assert.strictEqual(await client.get(`brief-${key}-${count - 1}`), null);
        await client.set(`brief-${key}-${count}`, "value", "PX", 1);
        return;
      }
    } catch (error) {
      if (error instanceof assert.AssertionError) throw error;
      await sleep(50);
    }
  }
}

async function main() {
  let requestCount = 0;
  let isRunning = true;
  process.stdin.on("data", () => ++requestCount).on("end", () => (isRunning = false));
  const keys = Array.from({ length: KEY_COUNT }, (_, index) => `${packageName}-${index}`);
  for (let count = 0; isRunning; ++count) {
    const hasRequest = requestCount > 0;
    await Promise.all(keys.map((key) => incrementCounter(key, count)));
    await sleep(3);
    if (hasRequest) {
      --requestCount;
      console.log(count + 1);
    }
  }
  client.disconnect();
  // ioredis can leave a connection to a restarted node open, which would keep the process alive.
  process.exit(0);
}

main();
