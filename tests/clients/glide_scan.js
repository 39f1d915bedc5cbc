// Usage: node glide_scan.js PORT TAG... See test_glide_scan.py.
const { setTimeout: sleep } = require("node:timers/promises");
const glide = require("@valkey/valkey-glide");

const [port, ...tags] = process.argv.slice(2);
let isRunning = true;
process.stdin.on("data", () => {}).on("end", () => (isRunning = false));

// Only a timeout ends the process.
function handleError(error) {
  if (error instanceof glide.TimeoutError) throw error;
}

async function writeKey(client, key) {
  for (let version = 0; isRunning; ++version) {
    await client.set(key, String(version)).catch(handleError);
    await sleep(Math.random() * 6);
  }
}

async function scanKeys(client) {
  while (isRunning) await client.scan(new glide.ClusterScanCursor()).catch(handleError);
}

async function main() {
  glide.Logger.setLoggerConfig("off");
  const client = await glide.GlideClusterClient.createClient({
    addresses: [{ host: "127.0.0.1", port: Number(port) }],
    requestTimeout: 5000,
  });
  console.log("started");
  const tasks = Array.from({ length: 32 }, (_, index) =>
    writeKey(client, `{${tags[index % tags.length]}}${index}`));
  await Promise.all([...tasks, scanKeys(client)]);
  client.close();
}

main();
