// Usage: node dead_primary_order.js PACKAGE PORT... For each line of input, a cluster client with
// default options sends SET, GET and DEL of many keys without waiting in between, and prints the
// errors and the wrong sequences of replies. It is idle otherwise. When the input ends, ioredis
// prints the number of its primaries.
const { createInterface } = require("node:readline");

const KEY_COUNT = 100;
const [packageName, ...ports] = process.argv.slice(2);
const library = require(packageName);
const addresses = ports.map((port) => ({ host: "127.0.0.1", port: Number(port) }));

// Each of these returns a function that sends the three commands for a key.

async function connectIoredis() {
  const client = new library.Cluster(addresses).on("error", () => {});
  process.on("exit", () => console.log(client.nodes("master").length));
  return (key) => Promise.all([client.set(key, "value"), client.get(key), client.del(key)]);
}

async function connectGlide() {
  library.Logger.setLoggerConfig("off");
  const client = await library.GlideClusterClient.createClient({
    addresses,
    requestTimeout: 20000,
    advancedConfiguration: { connectionTimeout: 20000 },
  });
  return (key) => {
    const batch = new library.ClusterBatch(/* isAtomic= */ false);
    return client.exec(batch.set(key, "value").get(key).del([key]), /* raiseOnError= */ true);
  };
}

async function main() {
  const sendSequence = await (packageName.startsWith("ioredis") ? connectIoredis : connectGlide)();
  let keyIndex = 0;
  for await (const _ of createInterface({ input: process.stdin })) {
    const results = await Promise.allSettled(
      Array.from({ length: KEY_COUNT }, () => sendSequence(`key${keyIndex++}`)));
    console.log(JSON.stringify({
      errors: results.flatMap(({ reason }) => reason?.message ?? []),
      wrong_sequences: results.flatMap(({ value }) => value?.join() ?? [])
                           .filter((replies) => replies !== "OK,value,1"),
    }));
  }
  process.exit(0);
}

main();
