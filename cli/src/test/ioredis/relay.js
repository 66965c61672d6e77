// Runs each line of standard input as a command through ioredis on its default settings.
// A reply is one line: "+" and its words, or "-" and the server's error.
const Redis = require("ioredis");
const readline = require("node:readline");

const redis = new Redis(Number(process.argv[2]), "127.0.0.1");

// ioredis would reconnect and resend in silence, which is what the gateway must never provoke.
redis.on("reconnecting", () => process.exit(1));

(async () => {
  for await (const line of readline.createInterface({ input: process.stdin })) {
    try {
      const reply = await redis.call(...line.split(" "));
      console.log("+" + [reply].flat().join(" "));
    } catch (error) {
      console.log("-" + error.message);
    }
  }
  redis.disconnect();
})();
