// As served.py, in two workers of Node's cluster module.
const cluster = require("node:cluster");
const { createServer } = require("node:http");
const { connect } = require("./walks.cjs");

async function serve() {
  const read = await connect();
  createServer(async (request, reply) => {
    reply.end(JSON.stringify(await read(request.url.slice(1))));
  }).listen(process.argv[2], "127.0.0.1");
}

if (cluster.isPrimary) {
  cluster.fork();
  cluster.fork();
} else {
  serve();
}
