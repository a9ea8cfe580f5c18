#!/usr/bin/env python3
"""Prints a track's skips for each play today, with a 95% interval. The cluster needs the rollup ["track", "type"].

Usage: HUSHCOUNT_URL=... HUSHCOUNT_TOKEN=... examples/skip_rate.py TRACK_ID [SINCE]
For HTTPS, set HUSHCOUNT_CA to the cluster's ca.pem.
"""

import json
import math
import os
import ssl
import sys
import urllib.error
import urllib.request
from typing import Any

Z_95 = 1.96


def fieller(skips: float, plays: float, stddev: float) -> tuple[float, float] | None:
    """The rates r for which skips - r * plays is within its noise of zero. None if that has no ends."""
    reach = Z_95 * stddev
    if plays <= reach:
        return None
    half = reach * math.sqrt(skips**2 + plays**2 - reach**2)
    return (skips * plays - half) / (plays**2 - reach**2), (skips * plays + half) / (plays**2 - reach**2)


def counts(question: dict[str, object]) -> list[dict[str, Any]]:
    request = urllib.request.Request(
        os.environ["HUSHCOUNT_URL"] + "/v1/counts",
        data=json.dumps(question).encode(),
        headers={"Authorization": "Bearer " + os.environ["HUSHCOUNT_TOKEN"], "Content-Type": "application/json"},
    )
    trust = ssl.create_default_context(cafile=os.environ.get("HUSHCOUNT_CA"))
    with urllib.request.urlopen(request, timeout=120, context=trust) as answer:
        return list(json.load(answer)["rows"])


def ids_of(title: str) -> list[str]:
    """The cluster refuses a title that its catalogue lacks, and any title if it has no catalogue."""
    try:
        return [row["track"] for row in counts({"keys": [{"title": title, "type": "play"}]})]
    except urllib.error.HTTPError:
        return []


def main(track: str, since: str | None = None) -> None:
    question: dict[str, object] = {"keys": [{"track": track, "type": kind} for kind in ("skip", "play")]}
    if since:
        question["since"] = since
    try:
        skips, plays = counts(question)
    except urllib.error.HTTPError as error:
        sys.exit(json.load(error)["detail"])
    # Any text can be looked up as an id. A wrong one reads as noise, like a track that few people play.
    known = plays["listed"] or plays.get("title")
    if not known and (ids := ids_of(track)):
        sys.exit(f'"{track}" is a title. Give its id: {", ".join(ids)}')
    # Two keys of one rollup have independent noise of the same size.
    value, stddev = ("change", "change_stddev") if since else ("count", "stddev")
    hidden = skips[value] is None or plays[value] is None
    interval = None if hidden else fieller(skips[value], plays[value], plays[stddev])
    if interval is None:
        doubt = "" if known else " Check its id, since a misspelt one reads the same way."
        sys.exit("The track is too small for a rate: it is not listed, or its plays cannot be told from zero." + doubt)
    print(f"{skips[value] / plays[value]:.1%} skipped, {interval[0]:.1%} to {interval[1]:.1%}")


if __name__ == "__main__":
    if len(sys.argv) not in (2, 3):
        sys.exit(__doc__)
    main(*sys.argv[1:])
