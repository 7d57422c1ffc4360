"""An import through psqlODBC with its default settings. It connects by the PG* variables."""

import os
import sys
from pathlib import Path

import pyodbc

driver = next(Path(sys.prefix, "lib").rglob("psqlodbcw.so"))
connection = pyodbc.connect(
    "Driver={};Server={PGHOST};Port={PGPORT};Database={PGDATABASE};Uid={PGUSER};Pwd={PGPASSWORD}".format(driver, **os.environ)
)

# The driver sets a savepoint around each statement and when a cursor closes, and ignores their errors.
refused = []
for payment in (1, 2, 1, 3):
    cursor = connection.cursor()
    try:
        cursor.execute("INSERT INTO payments VALUES (?)", payment)
    except pyodbc.IntegrityError:
        refused.append(payment)
    cursor.close()
connection.commit()
assert refused == [1], refused
