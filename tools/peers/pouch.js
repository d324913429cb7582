// One device: a PouchDB on LevelDB, served as CouchDB would serve it.   node pouch.js API_PORT LINK_PORT
const http = require("http");
const express = require("express");
const PouchDB = require("pouchdb");

const db = new PouchDB("d");
const replications = new Map();
const app = express();

app.post("/meet/:peer/:port/:way", (request, response) => {
  const { peer, port, way } = request.params;
  const agent = new http.Agent({ keepAlive: true });
  const fetch = (url, options) => PouchDB.fetch(url, { ...options, agent });
  const remote = new PouchDB(`http://127.0.0.1:${port}/d`, { skip_setup: true, fetch });
  const options = {
    live: true,
    heartbeat: false,
    timeout: false,
    // Larger batches compress better, and a cut wastes what is in flight.
    batch_size: 250,
    // Only on this side of the link, where it costs no bytes.
    checkpoint: way === "pull" ? "target" : "source",
  };
  // Responses are gzipped and requests are not, so across a contact each side pulls.
  const replication = way === "pull" ? db.replicate.from(remote, options) : db.replicate.to(remote, options);
  replication.catch(() => {});
  replications.set(peer, { replication, agent });
  response.end();
});

app.post("/part/:peer", (request, response) => {
  const { replication, agent } = replications.get(request.params.peer);
  replication.cancel();
  agent.destroy();
  response.end();
});

// Checkpoints are filed under the server's uuid. Without one they go by its address, which is new at every contact.
app.get("/", (_, response) => response.json({ uuid: process.argv[2] }));
app.use(require("express-pouchdb")(PouchDB, { mode: "minimumForPouchDB" }));
// A link that is cut fails whatever was using it.
process.on("unhandledRejection", () => {});

db.info().then(() => {
  for (const port of process.argv.slice(2).reverse()) {
    // The lab's clock is not this one, so nothing may time out.
    http.createServer({ keepAliveTimeout: 0, requestTimeout: 0, headersTimeout: 0 }, app).listen(port, "127.0.0.1");
  }
});
