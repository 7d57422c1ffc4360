"""An application on psqlODBC. It leaves two invoices, which total 70."""
import os
import sys
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal
from pathlib import Path

import pyodbc

driver = next(Path(sys.prefix, "lib").rglob("psqlodbcw.so"))


def connect(options=""):
    login = "Server={PGHOST};Port={PGPORT};Database={PGDATABASE};Uid={PGUSER};Pwd={PGPASSWORD}".format(**os.environ)
    return pyodbc.connect(f"Driver={driver};{login};{options}")


cursor = connect().cursor()
cursor.execute("CREATE TABLE customer (id SERIAL PRIMARY KEY, name VARCHAR(40) UNIQUE)")
cursor.execute("CREATE TABLE invoice (id SERIAL PRIMARY KEY, customer_id INT REFERENCES customer, total NUMERIC(14,2))")
ada = cursor.execute("INSERT INTO customer (name) VALUES (?) RETURNING id", "Åse").fetchval()
cursor.executemany("INSERT INTO invoice (customer_id, total) VALUES (?, ?)", [(ada, Decimal(10)), (ada, Decimal(20))])
try:
    cursor.execute("INSERT INTO customer (name) VALUES (?)", "Åse")
    raise AssertionError("the name is taken")
except pyodbc.IntegrityError:
    pass
assert cursor.execute("SELECT sum(total) FROM invoice").fetchval() == 30
cursor.commit()

schema = os.environ["PGUSER"]
assert [row.table_name for row in cursor.tables(schema=schema)] == ["customer", "invoice"]
assert [(row.column_name, row.type_name) for row in cursor.columns("customer", schema=schema)][1] == ("name", "varchar")
assert [row.column_name for row in cursor.primaryKeys("invoice", schema=schema)] == ["id"]
assert [row[2] for row in cursor.foreignKeys(foreignTable="invoice", foreignSchema=schema)] == ["customer"]
assert {row.column_name for row in cursor.statistics("customer", schema=schema, unique=True)} == {"id", "name"}
cursor.commit()


def edit(_):
    own = connect().cursor()
    for _ in range(5):
        total = own.execute("SELECT total FROM invoice WHERE id = 1 FOR UPDATE").fetchval()
        own.execute("UPDATE invoice SET total = ? WHERE id = 1", total + 1)
        own.commit()


with ThreadPoolExecutor(8) as writers:
    list(writers.map(edit, range(8)))
paged = connect("UseDeclareFetch=1;Fetch=1")
assert [row.total for row in paged.execute("SELECT total FROM invoice ORDER BY id")] == [50, 20]
