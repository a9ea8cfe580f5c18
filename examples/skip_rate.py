#!/usr/bin/env python3
"""Prints a track's skips for each play today, with a 95% interval. The cluster needs the rollup ["track", "type"].

Usage: HUSHCOUNT_URL=... HUSHCOUNT_TOKEN=... examples/skip_rate.py TRACK_ID [SINCE]
For HTTPS, set HUSHCOUNT_CA to the cluster's ca.pem.
"""

import json
import os
import ssl
import sys
import urllib.error
import urllib.parse
import urllib.request
from typing import Any


def ask(path: str, body: object = None) -> Any:
    request = urllib.request.Request(
        os.environ["HUSHCOUNT_URL"] + path,
        data=None if body is None else json.dumps(body).encode(),
        headers={"Authorization": "Bearer " + os.environ["HUSHCOUNT_TOKEN"], "Content-Type": "application/json"},
    )
    trust = ssl.create_default_context(cafile=os.environ.get("HUSHCOUNT_CA"))
    with urllib.request.urlopen(request, timeout=120, context=trust) as answer:
        return json.load(answer)


def ids_of(title: str) -> list[str]:
    """The cluster refuses a title that its catalogue lacks, and any title if it has no catalogue."""
    try:
        return [row["track"] for row in ask("/v1/counts", {"keys": [{"title": title, "type": "play"}]})["rows"]]
    except urllib.error.HTTPError:
        return []


def main(track: str, since: str | None = None) -> None:
    # Dividing two counts would mislead, since the caps refuse skips more often than plays. The cluster allows for that.
    query = {"track": track, "type": "skip", "over.type": "play"} | ({"since": since} if since else {})
    try:
        rate = ask("/v1/ratio?" + urllib.parse.urlencode(query))
    except urllib.error.HTTPError as error:
        sys.exit(json.load(error)["detail"])
    if rate["ratio"] is None:
        # Any text can be looked up as an id. A wrong one reads as noise, like a track that few people play.
        ids = [other for other in ids_of(track) if other != track]
        if ids:
            sys.exit(f'"{track}" is a title. Give its id: {", ".join(ids)}')
        hint = "" if rate["delayed"] or rate["incomplete"] else " A misspelt id reads like a track that nobody plays."
        sys.exit(f"The track has no rate. {rate['withheld']}{hint}")
    print(f"{rate['ratio']:.1%} skipped, {rate['ratio_low']:.1%} to {rate['ratio_high']:.1%}")


if __name__ == "__main__":
    if len(sys.argv) not in (2, 3):
        sys.exit(__doc__)
    main(*sys.argv[1:])
