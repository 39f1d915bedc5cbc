// Usage: node record_history.js PACKAGE cluster|standalone PORT HISTORY_PATH. The same as
// record_history.py, for ioredis, with several commands in flight.
const { randomInt } = require("node:crypto");
const fs = require("node:fs");
const { setTimeout: sleep } = require("node:timers/promises");

const KEY_COUNT = 8;
const KEY_LIFETIME_NS = 1e10;
const TASK_COUNT = 3;
const [packageName, mode, port, historyPath] = process.argv.slice(2);
const Redis = require(packageName);
const address = { host: "127.0.0.1", port: Number(port) };
const caPath = process.env.SLOTKV_TLS_CA_FILE;
const redisOptions = {
  password: process.env.SLOTKV_PASSWORD,
  tls: caPath && { ca: fs.readFileSync(caPath) },
};
const client = mode === "cluster" ? new Redis.Cluster([address], { redisOptions })
                                  : new Redis({ ...address, ...redisOptions });
client.on("error", () => {});
const history = fs.openSync(historyPath, "w");
const getTime = () => Number(process.hrtime.bigint());
let putCount = 0;
let isRunning = true;
process.stdin.on("end", () => (isRunning = false)).resume();

async function recordCommands() {
  while (isRunning) {
    const start = getTime();
    const type = ["get", "get", "put", "put", "delete"][randomInt(5)];
    const key = `stock:${Math.floor(start / KEY_LIFETIME_NS) - randomInt(2)}:${randomInt(KEY_COUNT)}`;
    const operation = { key, type, start, outcome: "ok" };
    try {
      if (type === "get") operation.value = await client.get(key);
      else if (type === "delete") await client.del(key);
      else await client.set(key, (operation.value = `${process.pid}-${++putCount}`));
    } catch (error) {
      Object.assign(operation, { outcome: "unknown", error: error.message });
    }
    fs.writeSync(history, `${JSON.stringify({ ...operation, end: getTime() })}\n`);
    await sleep(20);
  }
}

Promise.all(Array.from({ length: TASK_COUNT }, recordCommands)).then(() => process.exit(0));
