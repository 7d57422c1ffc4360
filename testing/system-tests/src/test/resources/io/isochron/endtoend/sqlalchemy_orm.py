"""An invoicing service on SQLAlchemy's ORM. It leaves two invoices, which total 70."""
import datetime
import decimal
from concurrent.futures import ThreadPoolExecutor

import sqlalchemy as sa
from sqlalchemy.dialects.postgresql import JSONB
from sqlalchemy.orm import DeclarativeBase, Mapped, Session, mapped_column, relationship

assert sa.__version__.startswith("2.1.")


class Base(DeclarativeBase):
    pass


class Customer(Base):
    __tablename__ = "customer"
    id: Mapped[int] = mapped_column(primary_key=True)
    name: Mapped[str] = mapped_column(sa.String(40), unique=True)
    address: Mapped[dict | None] = mapped_column(JSONB)
    created_at: Mapped[datetime.datetime] = mapped_column(server_default=sa.func.now())
    invoices: Mapped[list["Invoice"]] = relationship(cascade="all, delete-orphan")


class Invoice(Base):
    __tablename__ = "invoice"
    id: Mapped[int] = mapped_column(sa.Identity(), primary_key=True)
    customer_id: Mapped[int] = mapped_column(sa.ForeignKey("customer.id"))
    total: Mapped[decimal.Decimal] = mapped_column(sa.Numeric(14, 2))


engine = sa.create_engine("postgresql+psycopg://", pool_size=8)
Base.metadata.create_all(engine)
Base.metadata.drop_all(engine)
Base.metadata.create_all(engine)

with Session(engine) as session, session.begin():
    ada = Customer(name="Ada", address={"city": "Oslo"}, invoices=[Invoice(total=9), Invoice(total=21)])
    session.add_all([ada, Customer(name="Bo", invoices=[Invoice(total=5)])])
    assert session.scalar(sa.select(sa.func.sum(Invoice.total))) == 35
    assert session.scalars(sa.select(Customer).where(Customer.address["city"].astext == "Oslo")).one() is ada
    assert ada.created_at is not None
    with Session(engine) as other:
        assert other.query(Invoice).count() == 0
    try:
        with session.begin_nested():
            ada.invoices[0].total = 999
            session.flush()
            session.add(Customer(name="Ada"))
        raise AssertionError("the name is taken")
    except sa.exc.IntegrityError:
        pass
    session.delete(session.scalars(sa.select(Customer).filter_by(name="Bo")).one())
    first, second = sorted(invoice.id for invoice in ada.invoices)

with Session(engine) as session, session.begin():
    session.get(Invoice, first).total += 1
    session.get(Invoice, second).total -= 1
    with Session(engine) as other:
        try:
            other.get(Invoice, first, with_for_update={"nowait": True})
            raise AssertionError("the row is locked")
        except sa.exc.OperationalError as refusal:
            assert refusal.orig.sqlstate == "55P03"


def edit(turn):
    with Session(engine) as session, session.begin():
        session.get(Invoice, first, with_for_update=True).total += 1
    with Session(engine) as session, session.begin():
        session.scalars(sa.select(Customer)).one().address = {"turn": turn}


with ThreadPoolExecutor(8) as writers:
    list(writers.map(edit, range(40)))
