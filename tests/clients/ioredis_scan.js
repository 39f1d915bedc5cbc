// Usage: node ioredis_scan.js PACKAGE PORT PATTERN. Prints the matching keys of the cluster.
const { once } = require("node:events");

const [packageName, port, match] = process.argv.slice(2);
const Redis = require(packageName);

async function main() {
  const client = new Redis.Cluster([{ host: "127.0.0.1", port: Number(port) }]);
  await once(client, "ready");
  for (const node of client.nodes("master")) {
    for await (const keys of node.scanStream({ match })) keys.forEach((key) => console.log(key));
  }
  client.disconnect();
}

main();
