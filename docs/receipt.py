#!/usr/bin/env python3
"""Checks a sealed tag against its receipt, as formats/receipts.md defines it.

Usage: receipt.py TAG RECEIPT [FROM_DELTA]

It needs only Python 3.9 and psql, which takes its connection from the PG* variables. The user must
have SELECT and AUDIT on the tag's tables. It exits with 1 if anything differs, or if sealed
history is gone from FROM_DELTA on, which is 0 unless it is given.
"""
import collections
import hashlib
import json
import os
import re
import subprocess
import sys

ESCAPES = {"\\": "\\", "\b": "b", "\f": "f", "\n": "n", "\r": "r", "\t": "t", "\v": "v"}
QUOTED = r'"(?:[^"]|"")*"'
BUILT_IN = r"(boolean|smallint|integer|bigint|numeric|text|character|date|time|timestamp|uuid|bytea)([ (\[]|$)"


def sha(data):
    return hashlib.sha256(data).digest()


def line(*fields):
    texts = ("".join("\\" + ESCAPES[c] if c in ESCAPES else c for c in str(f)) for f in fields)
    return ("\t".join(texts) + "\n").encode()


def fields(row):
    plain = {letter: c for c, letter in ESCAPES.items()}
    return [re.sub(r"\\(.)", lambda m: plain.get(m[1], ""), f) for f in row[:-1].decode().split("\t")]


def literal(text):
    return "'" + text.replace("'", "''") + "'"


def quoted(table):
    return ".".join('"' + part.replace('"', '""') + '"' for part in table.split(".", 1))


def copy(query, delta="latest"):
    """The lines of a query's answer, each with its end."""
    command = ["psql", "-XqAt", "-v", "ON_ERROR_STOP=1", "-c", f"SET delta = '{delta}'"]
    settings = {**os.environ, "PGTZ": "UTC", "PGCLIENTENCODING": "UTF8"}
    with subprocess.Popen(command + ["-c", f"COPY ({query}) TO STDOUT"], stdout=subprocess.PIPE, env=settings) as psql:
        yield from psql.stdout
    require(psql.returncode == 0, "psql failed")


def require(holds, otherwise):
    if not holds:
        sys.exit(otherwise)


def salt(span, ended, rank):
    def bits(number, count):
        return "".join(str(number >> place & 1) for place in reversed(range(count)))

    length = (rank + 1).bit_length() - 1
    path = bits(ended and ended - span.after, (span.through - span.after).bit_length())
    path += bits(length, 6) + bits(rank + 1, length)
    known = next((n for n in range(len(path) + 1) if path[:n] in span.salts), None)
    require(known is not None, f"{span.table} has a version that has no salt")
    node = span.salts[path[:known]]
    require(len(node) == 16, f"{span.table} has a salt of another length")
    for bit in path[known:]:
        node = sha(node)[16:] if bit == "1" else sha(node)[:16]
    return node


class Leaves:
    """The digest of some leaves."""

    def __init__(self):
        self.hash, self.count = hashlib.sha256(), 0

    def add(self, leaf):
        self.hash.update(leaf)
        self.count += 1

    def hex(self):
        return self.hash.hexdigest()


def versions(span, first):
    """For each version in key order: the delta that ended it or 0, the one that wrote it, and its line."""
    columns, key = span.columns.rsplit(", PRIMARY KEY (", 1)
    types = dict(re.findall(f'({QUOTED}) (.*?)(?:, (?=")|$)', columns, re.S))
    key = re.findall(QUOTED, key)
    table = quoted(span.name)
    ended, source = "0::bigint", table  # Below the floor, a tagged delta can only be read alone.
    if max(first, span.built) < span.through:
        ended, source = "coalesce(sys_to, 0)", f"each_version({literal(table)}, {max(first, span.built)}, {span.through})"
    query = f"SELECT {ended} AS sys_ended, sys_from AS sys_written, {', '.join(types)} FROM {source}"
    order = (k if re.match(BUILT_IN, types[k]) else k + ("::text[]" if types[k].endswith("[]") else "::text") for k in key)
    for row in copy(f"SELECT * FROM ({query}) v ORDER BY {', '.join(order)}", span.through):
        ended, rest = row.split(b"\t", 1)
        yield int(ended), int(rest.split(b"\t", 1)[0]), rest


def check_rows(span, head):
    """Follows the chain from the oldest delta that is left, and returns that delta."""
    first = span.first
    written, ended = collections.defaultdict(Leaves), collections.defaultdict(Leaves)
    for by, since, row in versions(span, first):
        leaf = sha(salt(span, by, ended[by].count) + row)
        ended[by].add(leaf)
        if since > first:
            written[since].add(leaf)

    last, chain = span.after, head
    for delta, digest in span.marks:
        if delta <= first or span.thinned and last < first:
            last, chain = delta, digest
    first = max(first, last)
    marks, deltas = dict(span.marks), sorted(d for d in {*written, *ended} if d > first)
    authors = "SELECT delta, committed_at, user_name, login, client_addr, application_name FROM sys.deltas"
    records = {int(fields(r)[0]): r for r in copy(f"{authors} WHERE delta > {first} AND delta <= {span.through}")}
    for delta in deltas:
        start = line(last, chain, written[delta].hex(), ended[delta].hex())[:-1]
        last, chain = delta, sha(start + b"\t" + records.get(delta, b"")).hex()
        require(marks.get(delta, chain) == chain, f"{span.table} differs at delta {delta} or before")
    require([last, chain] == span.end(head), f"{span.table} differs after delta {last}")
    require(ended[0].hex() == span.rows, f"the rows of {span.table} at delta {span.through} differ")
    return first


class Span:
    COLUMNS = """tag_name, table_name, name_then, after_delta, through_delta, from_delta, built_by,
        table_columns, previous_digest, digest, rows_digest, marks, thinned, salts"""

    def __init__(self, row):
        self.tag, self.table, self.name = row[:3]
        self.after, self.through, self.first, self.built = (int(n) if n else None for n in row[3:7])
        self.columns, self.previous, self.digest, self.rows = row[7:11]
        self.marks, self.thinned = json.loads(row[11]), row[12] == "t"
        self.salts = {path: bytes.fromhex(secret) for path, secret in json.loads(row[13])}

    def end(self, head):
        return self.marks[-1] if self.marks else [self.after, head]


def digest_of_all(table, delta):
    return sha(b"".join(sorted(map(sha, copy(f"SELECT sys_from, * FROM {quoted(table)}", delta)))))


def check_table(span, by_digest, delta):
    """Returns the delta before which some sealed history is gone, or 0."""
    require(span.first is not None, f"the rows of {span.table} cannot be read")
    if span.through < delta:  # It had not changed since an earlier seal.
        same = digest_of_all(span.name, span.through) == digest_of_all(span.table, delta)
        require(same, f"{span.table} has changed between deltas {span.through} and {delta}")
    whole_from = 0
    while True:
        head = sha(line(span.previous, span.after, span.through, span.columns)).hex()
        require(sha(line(head, *span.end(head), span.rows)).hex() == span.digest, "a span's digest is wrong")
        if span.first is None:
            since = span.through + 1
        else:
            since = check_rows(span, head)
            print(f"{span.table}: deltas {max(since, span.built)} to {span.through}")
        if since > span.after:
            whole_from = max(whole_from, since)
        if span.previous == "0" * 64:
            return whole_from
        require(span.previous in by_digest, f"an earlier span of {span.table} is missing")
        span = by_digest[span.previous]


def main(tag, receipt, accepted="0"):
    found = [int(row) for row in copy(f"SELECT delta FROM sys.tags WHERE name = {literal(tag)}")]
    require(found, f"there is no tag {tag}")
    spans = [Span(fields(row)) for row in copy(f"SELECT {Span.COLUMNS} FROM sys.receipts ORDER BY through_delta")]
    last = {span.table: span for span in spans if span.tag == tag}
    names = sorted(last, key=str.encode)
    text = line("isochron receipt 1", found[0]) + b"".join(line(name, last[name].digest) for name in names)
    require(sha(text).hex() == receipt.lower(), "this is not the tag's receipt")
    by_digest = {span.digest: span for span in spans}
    since, name = max(((check_table(last[name], by_digest, found[0]), name) for name in names), default=(0, ""))
    require(since <= int(accepted), f"sealed history of {name} before delta {since} is gone, and proves nothing."
            f" If it was meant to go, give {since} as FROM_DELTA")
    print(f"tag {tag} is verified")


if __name__ == "__main__":
    require(len(sys.argv) in (3, 4) and all(map(str.isdecimal, sys.argv[3:])), __doc__)
    main(*sys.argv[1:])
