"""An invoicing service on Django, with its own migrations. It leaves two invoices, which total 70."""
import io
import os
import pathlib
import sys
from concurrent.futures import ThreadPoolExecutor

import django
from django.conf import settings
from django.core.management import call_command
from django.db import IntegrityError, connection, transaction
from django.db.models import Count, F, Sum

pathlib.Path("billing").mkdir()
pathlib.Path("billing/__init__.py").touch()
pathlib.Path("billing/models.py").write_text("""
from django.db import models

class Customer(models.Model):
    name = models.CharField(max_length=40, unique=True)
    address = models.JSONField(default=dict)
    visits = models.PositiveIntegerField(default=0)
    created_at = models.DateTimeField(auto_now_add=True)

class Invoice(models.Model):
    customer = models.ForeignKey(Customer, models.CASCADE)
    total = models.DecimalField(max_digits=14, decimal_places=2)

    class Meta:
        db_table = "invoice"
""")
sys.path.insert(0, os.getcwd())
settings.configure(
    SECRET_KEY="test",
    DATABASES={"default": {"ENGINE": "django.db.backends.postgresql", "NAME": os.environ["PGDATABASE"]}},
    INSTALLED_APPS=["django.contrib.contenttypes", "django.contrib.auth", "django.contrib.sessions", "billing"])
django.setup()
call_command("makemigrations", "billing", verbosity=0)
call_command("migrate", verbosity=0)
call_command("migrate", check_unapplied=True, verbosity=0)

from billing.models import Customer, Invoice
from django.contrib.auth.models import Group, Permission, User

clerks = Group.objects.create(name="clerks")
clerks.permissions.add(Permission.objects.get(codename="add_invoice"))
clerk = User.objects.create_user("clerk")
clerk.groups.add(clerks)
assert clerk.get_all_permissions() == {"billing.add_invoice"}

with transaction.atomic():
    ada = Customer.objects.create(name="Ada", address={"city": "Oslo"})
    bo, created = Customer.objects.get_or_create(name="Bo")
    first, second, _ = Invoice.objects.bulk_create(
        [Invoice(customer=ada, total=10), Invoice(customer=ada, total=20), Invoice(customer=bo, total=5)])
    assert created and Invoice.objects.aggregate(all=Sum("total")) == {"all": 35}
    assert Customer.objects.annotate(n=Count("invoice")).get(address__city="Oslo", name__iexact="ADA").n == 2
    try:
        with transaction.atomic():
            Invoice.objects.update(total=F("total") + 999)
            Customer.objects.create(name="Ada")
        raise AssertionError("the name is taken")
    except IntegrityError:
        pass
    Customer.objects.update_or_create(name="Bo", defaults={"visits": 1})
    bo.delete()


def edit(turn):
    with transaction.atomic():
        invoice = Invoice.objects.select_for_update().get(pk=first.pk)
        invoice.total += 1
        invoice.save()
    with transaction.atomic():
        customer = Customer.objects.get()
        customer.visits = turn
        customer.save()
    connection.close()


with ThreadPoolExecutor(8) as writers:
    list(writers.map(edit, range(40)))
assert [invoice.total for invoice in Invoice.objects.order_by("pk").iterator(chunk_size=1)] == [50, 20]

models = io.StringIO()
call_command("inspectdb", "invoice", "billing_customer", stdout=models)
for field in "BigAutoField(primary_key=True)", "ForeignKey('BillingCustomer'", "CharField(unique=True, max_length=40)":
    assert field in models.getvalue(), models.getvalue()
