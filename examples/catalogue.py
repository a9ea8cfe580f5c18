#!/usr/bin/env python3
"""Sums a label's catalogue by one of its columns, and prints CSV with an interval for each group.

The catalogue is CSV. Its header names the fields of a key or rollup, and the column to group by.
Usage: HUSHCOUNT_URL=... HUSHCOUNT_TOKEN=... examples/catalogue.py FILE COLUMN [SINCE]
For HTTPS, set HUSHCOUNT_CA to the cluster's ca.pem.
"""

import csv
import json
import os
import ssl
import sys
import urllib.error
import urllib.request


def main(file: str, column: str, since: str | None = None) -> None:
    with open(file, newline="", encoding="utf-8-sig") as lines:
        question: dict[str, object] = {"keys": list(csv.DictReader(lines)), "group_by": [column]}
    if since:
        question["since"] = since
    request = urllib.request.Request(
        os.environ["HUSHCOUNT_URL"] + "/v1/counts?format=csv",
        data=json.dumps(question).encode(),
        headers={"Authorization": "Bearer " + os.environ["HUSHCOUNT_TOKEN"], "Content-Type": "application/json"},
    )
    trust = ssl.create_default_context(cafile=os.environ.get("HUSHCOUNT_CA"))
    try:
        with urllib.request.urlopen(request, timeout=120, context=trust) as answer:
            sys.stdout.buffer.write(answer.read())
    except urllib.error.HTTPError as error:
        sys.exit(f"{error.code}: {json.load(error)['detail']}")


if __name__ == "__main__":
    if len(sys.argv) not in (3, 4):
        sys.exit(__doc__)
    main(*sys.argv[1:])
