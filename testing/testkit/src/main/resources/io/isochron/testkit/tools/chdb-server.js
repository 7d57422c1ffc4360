// Serves the embedded ClickHouse over HTTP, as far as the tests need: a statement in the body, or
// an INSERT in the parameter "query" with its rows in the body. Other parameters are settings.
const fs = require("fs");
const http = require("http");
const path = require("path");
const { Session } = require("chdb");

const OF_HTTP = ["query", "wait_end_of_query", "buffer_size"];
const login = "Basic " + fs.readFileSync("login").toString("base64");
const open = () => new Session(path.resolve("data"));

// The engine ends with its last session, so the first is kept. The others are kept by their settings.
const first = open();
const idle = new Map();
let files = 0;

async function run(parameters, body) {
  const settings = [...parameters]
    .filter(([name]) => !OF_HTTP.includes(name))
    .map(([name, value]) => `${name} = '${value}'`)
    .join(", ");
  if (!idle.has(settings)) idle.set(settings, []);
  let session = idle.get(settings).pop();
  if (!session) {
    session = open();
    if (settings) session.query("SET " + settings);
  }
  const file = parameters.has("query") && path.resolve("rows-" + files++);
  try {
    if (file) fs.writeFileSync(file, body);
    const sql = file ? parameters.get("query").replace(" FORMAT ", ` FROM INFILE '${file}' FORMAT `) : body.toString();
    return (await session.queryAsync(sql, { format: "TSV" })).bytes();
  } finally {
    if (file) fs.rmSync(file);
    idle.get(settings).push(session);
  }
}

http
  .createServer({ keepAliveTimeout: 600_000, maxHeaderSize: 1 << 20 }, async (request, response) => {
    try {
      if (request.headers.authorization !== login) throw new Error("Code: 516. Authentication failed");
      const body = Buffer.concat(await request.toArray());
      response.end(await run(new URL(request.url, "http://127.0.0.1").searchParams, body));
    } catch (error) {
      response.writeHead(500).end(error.message);
    }
  })
  .listen(Number(process.argv[2]), "127.0.0.1", () => console.log("Ready for connections,", first.query("SELECT version()")));
