#!/usr/bin/env python3
"""Sends a CSV file's events, or prints a label's days, with the Python client and pandas.

    week.py send events.csv      with an ingest token in HUSHCOUNT_TOKEN
    week.py Harbour 2026-03-02   with an analyst's
"""

import sys
from collections import Counter
from csv import DictReader
from datetime import date, timedelta

import hushcount

client = hushcount.Client()
if sys.argv[1] == "send":
    with open(sys.argv[2], encoding="utf-8-sig", newline="") as file:
        print(dict(Counter(verdict.status for verdict in client.send(DictReader(file)))))
else:
    monday = date.fromisoformat(sys.argv[2])
    rows = client.series({"label": sys.argv[1]}, start=monday, end=monday + timedelta(6), per="1d", group_by="album")
    print(rows.to_pandas().pivot(index="minute", columns="album", values="change").to_csv(date_format="%a"), end="")
