"""What an application does with SQLAlchemy 2 and its default settings. It connects by the PG* variables."""

import sys
from decimal import Decimal

from sqlalchemy import BigInteger, MetaData, Numeric, String, create_engine, inspect, select, text
from sqlalchemy.exc import IntegrityError
from sqlalchemy.orm import DeclarativeBase, Mapped, Session, mapped_column

DRIVER = sys.argv[1]
TABLE = "alchemy_" + DRIVER


class Base(DeclarativeBase):
    pass


class Line(Base):
    __tablename__ = TABLE
    line: Mapped[int] = mapped_column(primary_key=True, autoincrement=False)
    invoice: Mapped[int] = mapped_column(BigInteger, primary_key=True, autoincrement=False)
    item: Mapped[str | None] = mapped_column(String(12), server_default="none")
    amount: Mapped[Decimal] = mapped_column(Numeric(12, 2))


engine = create_engine(f"postgresql+{DRIVER}://")
# A table is made outside any transaction.
Base.metadata.create_all(engine.execution_options(isolation_level="AUTOCOMMIT"))

with Session(engine) as session:
    session.add_all(Line(invoice=n // 10, line=n % 10, item="x", amount=n) for n in range(3000))
    session.commit()
    session.get(Line, (1, 2)).amount = Decimal("0.50")
    try:
        with session.begin_nested():
            session.execute(Line.__table__.insert().values(invoice=-1, line=0, amount=0))
            session.execute(Line.__table__.insert().values(invoice=0, line=0, amount=0))
        raise AssertionError("a key was inserted twice")
    except IntegrityError:
        pass  # The outer block's change stays, and the nested one's row goes.
    session.commit()

with engine.connect().execution_options(isolation_level="AUTOCOMMIT") as connection:
    connection.execute(text(f"CREATE VIEW {TABLE}_view AS SELECT invoice FROM {TABLE}"))
    connection.execute(text(f"CREATE INDEX {TABLE}_items ON {TABLE} (item, invoice)"))

reflected = MetaData()
reflected.reflect(engine, views=True)
lines = reflected.tables[TABLE]
assert [(c.name, str(c.type), c.nullable) for c in lines.columns] == [
    ("line", "INTEGER", False), ("invoice", "BIGINT", False),
    ("item", "VARCHAR(12)", True), ("amount", "NUMERIC(12, 2)", False)]
assert [c.name for c in lines.primary_key] == ["line", "invoice"]
assert [[c.name for c in index.columns] for index in lines.indexes] == [["item", "invoice"]]
assert "'none'" in lines.c.item.server_default.arg.text
assert [c.name for c in reflected.tables[TABLE + "_view"].columns] == ["invoice"]

inspector = inspect(engine)
assert "public" in inspector.get_schema_names()
assert inspector.get_sequence_names() == inspector.get_foreign_keys(TABLE) == []
assert "invoice" in inspector.get_view_definition(TABLE + "_view")

with engine.connect().execution_options(yield_per=700) as connection:
    parts = list(connection.execute(select(lines.c.amount).where(lines.c.invoice >= 0)).partitions())
    assert [len(part) for part in parts] == [700, 700, 700, 700, 200]
    assert sum(row.amount for part in parts for row in part) == sum(range(3000)) - 21 + Decimal("0.50")
