#!/usr/bin/env python3
"""Sends an album's plays, waits for their release, and prints each track's count and the album's.

Start a cluster first: bin/hushcount up --dir DIR
Usage: examples/album.py DIR/cluster.json [TIME]
"""

import json
import sys
import time
import urllib.error
import urllib.request
import uuid
from datetime import datetime, timezone
from pathlib import Path
from typing import Any

LISTENERS = {"opener": 6000, "single": 9000, "outro": 1500}


def call(url: str, token: str, body: object = None) -> Any:
    """Asks until the cluster has an answer. Sending events again is always safe."""
    request = urllib.request.Request(
        url,
        data=None if body is None else json.dumps(body).encode(),
        headers={"Authorization": f"Bearer {token}", "Content-Type": "application/json"},
    )
    while True:
        try:
            with urllib.request.urlopen(request, timeout=60) as answer:
                return json.load(answer)
        except urllib.error.HTTPError as error:
            if error.code not in (429, 503):
                sys.exit(f"{error.code}: {json.load(error)['detail']}")
            time.sleep(int(error.headers["Retry-After"]))


def main(cluster_file: str, now: str) -> None:
    cluster = json.loads(Path(cluster_file).read_text())
    url, tokens = cluster["nodes"][0]["url"], cluster["tokens"]

    events = [
        {"event_id": str(uuid.uuid4()), "user": f"fan{fan}", "track": track, "region": "US", "time": now}
        for track, fans in LISTENERS.items()
        for fan in range(fans)
    ]
    results = call(f"{url}/v1/events", tokens["ingest"], events)["results"]
    minutes = [result["minute"] for result in results if result["status"] in ("counted", "duplicate")]
    if not minutes:
        sys.exit(f"Every play was refused: {results[0]['reason']}")
    minute = max(minutes)
    print(f"{len(minutes)} of {len(events)} plays are counted. Waiting for the release {minute}.", flush=True)
    call(f"{url}/v1/releases/stream?from={minute}&to={minute}", tokens["analyst"])

    keys = [{"track": track, "region": "US"} for track in LISTENERS]
    counts = call(f"{url}/v1/counts", tokens["analyst"], {"minute": minute, "keys": keys})
    for row in [*counts["rows"], {**counts["sum"], "track": "the album"}]:
        print(f"{row['track']:>10} {row['count']:>7}   between {row['low']} and {row['high']}")


if __name__ == "__main__":
    if len(sys.argv) not in (2, 3):
        sys.exit(__doc__)
    main(sys.argv[1], sys.argv[2] if len(sys.argv) == 3 else datetime.now(timezone.utc).isoformat())
