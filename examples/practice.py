#!/usr/bin/env python3
"""Plays invented listening into a test cluster, from the time on its clock until TIME, and moves the clock along.

Usage: examples/practice.py DIR TIME
docs/guides/release-day.md starts the cluster.
The tracks are those of practice.csv, and every run makes the same events.
"""

import csv
import json
import math
import random
import sys
import urllib.error
import urllib.request
from collections import Counter, defaultdict
from collections.abc import Iterator
from datetime import datetime, timedelta, timezone
from http import HTTPStatus
from pathlib import Path
from time import sleep
from typing import Any

EXAMPLES = Path(__file__).resolve().parent
sys.path.insert(0, str(EXAMPLES.parent / "python"))
import hushcount  # noqa: E402

HOUR = timedelta(hours=1)
LISTENERS = 150_000
REGIONS = {"US": 45, "DE": 25, "BR": 18, "SE": 12, "IS": 0.02}
SESSIONS_AN_HOUR = {"First Light": 250, "High Noon": 200, "Postcards": 60, "Night Bus": 450, "Low Tide": 500}
# Fans add so many sessions an hour at the moment of release. The rush halves every two hours.
RUSH = {"High Noon": 3000, "Low Tide": 9000}
# An old track takes off with no announcement.
SLEEPER, SLEEPER_FROM, SLEEPER_SESSIONS_AN_HOUR = "trk:31", datetime(2026, 3, 4, tzinfo=timezone.utc), 300


def moment(text: str) -> datetime:
    time = datetime.fromisoformat(text.replace("Z", "+00:00"))
    return time.astimezone(timezone.utc) if time.tzinfo else time.replace(tzinfo=timezone.utc)


def read_albums() -> dict[tuple[str, datetime], list[str]]:
    """Each album's name and time of release, with its tracks."""
    albums = defaultdict(list)
    with open(EXAMPLES / "practice.csv", encoding="utf-8", newline="") as file:
        for row in csv.DictReader(file):
            albums[row["album"], moment(row["released"])].append(row["track"])
    return albums


def step(now: datetime) -> timedelta:
    """Events are sent once an hour, which is quick, and once a quarter in a release's first hour."""
    return HOUR / 4 if any(released <= now < released + HOUR for _, released in read_albums()) else HOUR


def sessions(now: datetime) -> Iterator[list[str]]:
    """The tracks of each session that begins in the step from `now`."""
    hours = step(now) / HOUR
    rhythm = 1 + 0.6 * math.cos((now.hour - 19) * math.pi / 12)
    for (album, released), tracks in read_albums().items():
        if now >= released:
            rush = RUSH.get(album, 0) * 0.5 ** ((now - released) / HOUR / 2)
            yield from [tracks] * round((SESSIONS_AN_HOUR[album] * rhythm + rush) * hours)
    if now >= SLEEPER_FROM:
        yield from [[SLEEPER]] * round(SLEEPER_SESSIONS_AN_HOUR * rhythm * hours)


def events(now: datetime) -> Iterator[dict[str, object]]:
    time = now.isoformat()
    dice = random.Random(time)
    for session, tracks in enumerate(sessions(now)):
        [region] = dice.choices(list(REGIONS), list(REGIONS.values()))
        listener = {"user": f"u{dice.randrange(LISTENERS)}", "region": region, "time": time}
        for track in tracks:
            for kind in dice.choices([["play"], ["play", "skip"], ["play", "save"]], [70, 20, 10])[0]:
                yield {**listener, "event_id": f"{time}/{session}/{track}/{kind}", "track": track, "type": kind}
            if dice.random() < 0.3:
                break


def main(folder: str, until: datetime) -> None:
    cluster = json.loads(Path(folder, "cluster.json").read_text())
    url, tokens = cluster["nodes"][0]["url"], cluster["tokens"]

    def operate(path: str, body: bytes | None = None) -> Any:
        headers = {"Authorization": f"Bearer {tokens['operator']}", "Content-Type": "application/json"}
        while True:
            try:
                with urllib.request.urlopen(urllib.request.Request(url + path, body, headers), timeout=120) as answer:
                    return json.load(answer)
            except urllib.error.HTTPError as error:
                if error.code != HTTPStatus.SERVICE_UNAVAILABLE:
                    sys.exit(json.load(error)["detail"])
                sleep(1)

    now = moment(operate("/v1/status")["clock"])
    producer = hushcount.Client(url, tokens["ingest"])
    verdicts: Counter[str] = Counter()
    while now < until:
        verdicts.update(verdict.status for verdict in producer.send(events(now)))
        now += step(now)
        operate("/v1/admin/clock", json.dumps({"now": now.isoformat()}).encode())
    last = f"{now - timedelta(minutes=1):%Y-%m-%dT%H:%M:00Z}"
    operate(f"/v1/releases/stream?from={last}&to={last}")
    print(f"Sent {verdicts.total():,} events, of which {verdicts['capped']:,} were capped.")
    print(f"It is now {now:%A %Y-%m-%d %H:%M} UTC.")


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    try:
        main(sys.argv[1], moment(sys.argv[2]))
    except (OSError, ValueError) as error:
        sys.exit(f"practice.py: {error}")
