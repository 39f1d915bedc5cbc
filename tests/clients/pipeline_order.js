// Usage: node pipeline_order.js PACKAGE PORT. See test_pipeline_order.py.
const assert = require("node:assert");

const [packageName, port] = process.argv.slice(2);
const Redis = require(packageName);
const client = new Redis.Cluster([{ host: "127.0.0.1", port: Number(port) }]);
client.on("error", (error) => console.error(error.message));

// Sends the three commands without waiting, so ioredis retries each refused one by itself.
async function checkKey(key, value) {
  const replies = await Promise.all([client.set(key, value), client.get(key), client.del(key)]);
  assert.deepStrictEqual(replies, ["OK", value, 1], key);
}

async function main() {
  let isRunning = true;
  process.stdin.on("data", () => {}).on("end", () => (isRunning = false));
  const keys = Array.from({ length: 200 }, (_, index) => `key-${index}`);
  for (let round = 0; isRunning; ++round) {
    await Promise.all(keys.map((key) => checkKey(key, String(round))));
    if (round === 0) console.log("started");
  }
  client.disconnect();
}

main();
