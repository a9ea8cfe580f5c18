#!/usr/bin/env bash
# Sends plays and reads counts with curl. Start a cluster first: bin/hushcount up --dir DIR
# Usage: examples/curl.sh URL INGEST_TOKEN ANALYST_TOKEN [TIME]    (DIR/cluster.json has the first three)
set -euo pipefail
url=${1:?the URL of a node} ingest=${2:?an ingest token} analyst=${3:?an analyst token}
time=${4:-$(date -u +%Y-%m-%dT%H:%M:%SZ)}

echo "A play, the same play again, and a line with no user:"
curl -sS --fail-with-body "$url/v1/events" -H "Authorization: Bearer $ingest" \
  -H 'Content-Type: application/x-ndjson' --data-binary @- <<END
{"event_id": "$time", "user": "u42", "track": "trk:77", "region": "US", "time": "$time"}
{"event_id": "$time", "user": "u42", "track": "trk:77", "region": "US", "time": "$time"}
{"event_id": "9f1c", "track": "trk:77", "region": "US", "time": "$time"}
END

ask() { curl -sS --fail-with-body -H "Authorization: Bearer $analyst" "$@"; }

echo "Waiting for that minute's release:"
ask "$url/v1/releases/stream?from=$time&to=$time" | grep .

echo "The key's count. One play is lost in the noise, as it should be:"
ask "$url/v1/counts?minute=latest&track=trk:77&region=US"

echo "The track in two regions, and their sum:"
ask "$url/v1/counts" -H 'Content-Type: application/json' \
  -d '{"minute": "latest", "keys": [{"track": "trk:77", "region": "US"}, {"track": "trk:77", "region": "SE"}]}'

echo "The five largest listed keys, as CSV:"
ask "$url/v1/top?n=5&format=csv"
