// Usage: node stall.js PACKAGE PORT WRITE_COUNT. With the default settings of ioredis, sends that
// many SETs and then 32 MB of other commands. Reads once its standard input ends, and prints how
// many SETs have succeeded.
const [packageName, port, writeCount] = process.argv.slice(2);

async function main() {
  const client = new (require(packageName))(Number(port), "127.0.0.1").on("error", () => {});
  await client.ping();
  const socket = client.stream.pause();
  process.stdin.on("end", () => socket.resume()).resume();
  const calls = [];
  for (let index = 0; index < Number(writeCount); ++index) {
    calls.push(client.set(`{tag}${index}`, "value"));
  }
  for (let index = 0; index < 8000; ++index) calls.push(client.echo("x".repeat(4096)));
  console.log((await Promise.allSettled(calls)).filter(({ value }) => value === "OK").length);
  process.exit(0);
}

main();
