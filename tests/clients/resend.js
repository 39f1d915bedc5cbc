// Usage: node resend.js PACKAGE cluster|standalone PORT. Connects with the default settings, sets
// a key once a line of input arrives, and prints the outcome.
const { once } = require("node:events");

const [packageName, mode, portText] = process.argv.slice(2);
const address = { host: "127.0.0.1", port: Number(portText) };
const library = require(packageName);
const isCluster = mode === "cluster";

async function connectClient() {
  if (packageName.startsWith("ioredis")) {
    return (isCluster ? new library.Cluster([address]) : new library(address)).on("error", () => {});
  }
  if (packageName.startsWith("node-redis")) {
    const client = isCluster ? library.createCluster({ rootNodes: [{ socket: address }] })
                             : library.createClient({ socket: address });
    await client.on("error", () => {}).connect();
    return client;
  }
  const clientClass = isCluster ? library.GlideClusterClient : library.GlideClient;
  return clientClass.createClient({ addresses: [address] });
}

async function main() {
  const client = await connectClient();
  await client.get("key");
  console.log("connected");
  await once(process.stdin, "data");
  console.log(await client.set("key", "value").catch((error) => `error: ${error.message}`));
  process.exit(0);
}

main();
