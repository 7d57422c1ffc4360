// What an application does with node-postgres. It connects by the PG* variables.
const assert = require("node:assert/strict");
const { Pool } = require("pg");

async function main(pool) {
  await pool.query(`CREATE TABLE node (id INTEGER PRIMARY KEY, name TEXT, charge DECIMAL(12,2),
    paid BOOLEAN, at TIMESTAMPTZ, data BYTEA)`);
  const row = { id: 1, name: "a😀", charge: "120.50", paid: true, at: new Date(1e12), data: Buffer.of(0, 255) };
  const inserted = await pool.query("INSERT INTO node VALUES ($1, $2, $3, $4, $5, $6) RETURNING *", Object.values(row));
  assert.deepEqual([inserted.command, inserted.rowCount, inserted.rows], ["INSERT", 1, [row]]);

  const client = await pool.connect();
  await client.query("BEGIN");
  await client.query(
    `INSERT INTO node (id, name) SELECT * FROM unnest($1::int[], $2::text[])
     ON CONFLICT (id) DO UPDATE SET name = excluded.name`, [[1, 2], ['b "c"', null]]);
  await client.query("COMMIT");
  client.release();

  const byKeys = { name: "by keys", text: "SELECT name FROM node WHERE id = ANY($1) ORDER BY id", values: [[2, 1, 9]] };
  for (const { rows } of await Promise.all([1, 2, 3].map(() => pool.query(byKeys)))) {
    assert.deepEqual(rows, [{ name: 'b "c"' }, { name: null }]);
  }
  await assert.rejects(pool.query("INSERT INTO node (id) VALUES (1)"), { code: "23505" });
  await pool.end();
}

main(new Pool({ max: 2 }));
