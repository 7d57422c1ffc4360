"""What an application does with psycopg 3. It connects by the PG* variables."""

from datetime import date, datetime, timezone
from decimal import Decimal
from uuid import UUID

import psycopg

ROW = (1, "a😀", Decimal("120.50"), 0.1, True, date(2027, 1, 5),
       datetime(2027, 1, 5, 12, tzinfo=timezone.utc), UUID(int=7), b"\x00\xff")

with psycopg.connect(autocommit=True) as db:
    db.execute("""CREATE TABLE python (id BIGINT PRIMARY KEY, name TEXT, charge DECIMAL(12,2),
        weight FLOAT8, paid BOOLEAN, day DATE, at TIMESTAMPTZ, token UUID, data BYTEA)""")

with psycopg.connect() as db:
    cursor = db.cursor()
    cursor.execute("INSERT INTO python VALUES (%s, %s, %s, %s, %s, %s, %s, %s, %s)", ROW)
    cursor.executemany("INSERT INTO python (id, name) VALUES (%s, %s)", [(i, "x") for i in range(2, 50)])
    with cursor.copy("COPY python (id, name) FROM STDIN") as copy:
        copy.write_row((50, "copied"))
    db.commit()

    for binary in (False, True):
        assert cursor.execute("SELECT * FROM python WHERE id = %s", (1,), binary=binary).fetchone() == ROW
        cursor.execute("SELECT array_agg(name) FROM python WHERE id = ANY(%s)", ([1, 50, 99],), binary=binary)
        assert sorted(cursor.fetchone()[0]) == ["a😀", "copied"]
    assert cursor.execute("SELECT count(*) FROM python WHERE name = ANY(%s)", (["x"],)).fetchone() == (48,)

    for query, expected in (("SELECT id, name FROM python WHERE id < 3 ORDER BY id", [(1, "a😀"), (2, "x")]),
                            ("SELECT id, name FROM python WHERE id < 0", [])):
        with cursor.copy(f"COPY ({query}) TO STDOUT (FORMAT binary)") as copy:
            copy.set_types(["int8", "text"])
            assert list(copy.rows()) == expected

    try:
        cursor.execute("INSERT INTO python (id) VALUES (%s)", (1,))
        raise AssertionError("a key was inserted twice")
    except psycopg.errors.UniqueViolation:
        db.rollback()

    cursor.execute("DELETE FROM python WHERE id = ANY(%s) RETURNING name", ([50],))
    assert (cursor.fetchall(), cursor.statusmessage) == ([("copied",)], "DELETE 1")
