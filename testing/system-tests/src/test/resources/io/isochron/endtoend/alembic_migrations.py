"""Runs three revisions with Alembic, compares the schema with the models, and runs one that fails."""
import inspect
import pathlib

import sqlalchemy as sa
from alembic import command, op
from alembic.autogenerate import compare_metadata
from alembic.config import Config
from alembic.migration import MigrationContext


def customers():
    table = op.create_table(
        "customer",
        sa.Column("id", sa.BigInteger, sa.Identity(), primary_key=True),
        sa.Column("name", sa.String(20), nullable=False),
        sa.Column("vat_no", sa.String(20), unique=True, comment="With its country"),
        sa.Column("created_at", sa.DateTime(timezone=True), server_default=sa.func.now()),
        comment="Who is billed")
    op.bulk_insert(table, [{"name": "Ada"}, {"name": "Bo"}])


def invoices():
    op.create_table(
        "invoice",
        sa.Column("id", sa.Integer, primary_key=True),
        sa.Column("customer_id", sa.BigInteger, sa.ForeignKey("customer.id"), index=True),
        sa.Column("total", sa.Numeric(14, 2)),
        sa.CheckConstraint("total >= 0", name="not_negative"))
    op.execute("INSERT INTO invoice (customer_id, total) SELECT id, 10 * id FROM customer")


def currencies():
    op.alter_column("customer", "name", type_=sa.String(200))
    op.add_column("invoice", sa.Column("currency", sa.CHAR(3)))
    op.execute("UPDATE invoice SET currency = 'EUR'")
    op.alter_column("invoice", "currency", nullable=False)


def fails():
    op.create_table("leftover", sa.Column("id", sa.Integer, primary_key=True))
    op.add_column("invoice", sa.Column("leftover", sa.Integer))
    op.execute("UPDATE invoice SET currency = 'XXX'")
    op.execute("INSERT INTO leftover VALUES (1), (1)")


versions = pathlib.Path("revisions/versions")
versions.mkdir(parents=True)
(versions.parent / "env.py").write_text("""
import sqlalchemy
from alembic import context
with sqlalchemy.create_engine("postgresql+psycopg://").connect() as connection:
    context.configure(connection=connection)
    with context.begin_transaction():
        context.run_migrations()
""")
previous = None
for step in customers, invoices, currencies, fails:
    name = step.__name__
    (versions / f"{name}.py").write_text(
        f"import sqlalchemy as sa\nfrom alembic import op\n{inspect.getsource(step)}\n"
        f"revision, down_revision, upgrade = {name!r}, {previous!r}, {name}\n")
    previous = name
config = Config()
config.set_main_option("script_location", "revisions")
command.upgrade(config, "customers")
command.upgrade(config, "currencies")
try:
    command.upgrade(config, "head")
    raise AssertionError("the last revision must fail")
except sa.exc.IntegrityError:
    pass

models = sa.MetaData()
sa.Table(
    "customer", models,
    sa.Column("id", sa.BigInteger, sa.Identity(), primary_key=True),
    sa.Column("name", sa.String(200), nullable=False),
    sa.Column("vat_no", sa.String(20), unique=True, comment="With its country"),
    sa.Column("created_at", sa.DateTime(timezone=True), server_default=sa.func.now()),
    comment="Who is billed")
sa.Table(
    "invoice", models,
    sa.Column("id", sa.Integer, primary_key=True),
    sa.Column("customer_id", sa.BigInteger, sa.ForeignKey("customer.id"), index=True),
    sa.Column("total", sa.Numeric(14, 2)),
    sa.Column("currency", sa.CHAR(3), nullable=False),
    sa.CheckConstraint("total >= 0", name="not_negative"))
with sa.create_engine("postgresql+psycopg://").connect() as connection:
    context = MigrationContext.configure(connection, opts={"compare_server_default": True})
    assert context.get_current_revision() == "currencies"
    differences = compare_metadata(context, models)
    assert differences == [], differences
    checks = sa.inspect(connection).get_check_constraints("invoice")
    assert [check["name"] for check in checks] == ["not_negative"], checks
