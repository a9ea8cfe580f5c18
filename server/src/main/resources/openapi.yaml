openapi: 3.1.0
info:
  title: hushcount
  version: "1"
  description: >-
    Differentially private running counts over a live event stream. Any node answers any request.
    The fields of a key are the cluster's own; this document shows the default key, track and region.

    To learn of other nodes, send the header Hushcount-Dialled with the HOST:PORT that you used. The answer's Hushcount-Nodes then names
    up to eight. Behind a proxy, only an ingest token gets them, and only if none is on loopback. It also gets Hushcount-Run, which it
    must repeat to those nodes. They answer 503 if the run is not theirs, so that a rehearsal's events never reach the live cluster.

    Times are read with any offset, and written in UTC. HEAD gives the headers of a GET.
security:
  - token: []
paths:
  /v1/events:
    post:
      summary: Send events and get a verdict for each (role ingest)
      description: >-
        Up to 100,000 events and 16 MiB. The body may have Content-Encoding gzip. Verdicts come with the header Hushcount-Write-Offs,
        whose text changes when an operator has given up acknowledged events. Sending those again counts none twice.
      parameters:
        - {name: Hushcount-Receipt, in: header, description: "The last answer's header of this name, or none at first. A cluster whose disks were put back cannot honour it, and halts. Once a second is enough.", schema: {type: string}}
        - {name: refusals_ok, in: query, description: "Answer 200 in place of 207, for log shippers that would send again.", schema: {type: boolean, default: false}}
        - $ref: "#/components/parameters/csv"
      requestBody:
        required: true
        content:
          application/x-ndjson: {schema: {$ref: "#/components/schemas/Event"}}
          application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Event"}}}
          text/csv: {schema: {type: string}}
      responses:
        "200":
          description: Every event is acknowledged.
          content: {application/json: {schema: {$ref: "#/components/schemas/Results"}}}
        "207":
          description: Some events are refused.
          content: {application/json: {schema: {$ref: "#/components/schemas/Results"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/ingest/cluster:
    get:
      summary: The cluster's id (role ingest)
      responses:
        "200":
          description: For producers that keep a position for each cluster, as the Kafka connector does. The run tells a cluster from one that was restored from its backup.
          content: {application/json: {schema: {type: object, required: [cluster, run], properties: {cluster: {type: string}, run: {type: string}}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/ingest/clock:
    get:
      summary: The cluster's clock, and how far from it an event's time may be (role ingest)
      responses:
        "200":
          description: The limits are today's. A test clock moves only when an operator moves it.
          content:
            application/json:
              schema:
                type: object
                required: [clock, test_clock, lateness_seconds, earliness_seconds]
                properties:
                  clock: {type: string, format: date-time}
                  test_clock: {type: boolean}
                  lateness_seconds: {description: How far behind the clock an event may be just now., type: integer}
                  earliness_seconds: {type: integer}
        default: {$ref: "#/components/responses/Problem"}
  /v1/ingest/bookmarks:
    get:
      summary: How far a connector has read each partition (role ingest)
      parameters:
        - {name: reader, in: query, required: true, schema: {type: string}, example: plays}
      responses:
        "200":
          description: None for a reader that has saved none.
          content: {application/json: {schema: {$ref: "#/components/schemas/Bookmarks"}}}
        default: {$ref: "#/components/responses/Problem"}
    post:
      summary: Save how far a connector has read (role ingest)
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Bookmarks"}
            example: {places: [{reader: plays, partition: 0, log: a-topic-id, offset: 1200}]}
      responses:
        "200":
          description: Most of the controller's nodes have synced them.
          content: {application/json: {schema: {$ref: "#/components/schemas/Bookmarks"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/ingest/fields:
    get:
      summary: The key fields of each retained or planned day (role ingest)
      responses:
        "200":
          description: For producers that make event ids from the fields. Days are counted from 1970.
          content:
            application/json:
              schema:
                type: object
                required: [days, today]
                properties:
                  today: {type: integer}
                  days:
                    type: array
                    items:
                      type: object
                      required: [day, fields]
                      properties: {day: {type: integer}, fields: {type: array, items: {type: string}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/ingest/route:
    get:
      summary: The route table of the binary protocol (role ingest)
      responses:
        "200":
          description: For the Java client.
          content: {application/octet-stream: {}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/releases/latest:
    get:
      summary: The newest published minute (role analyst)
      responses:
        "200":
          description: The minute.
          headers:
            Hushcount-Clock: {description: "The time that most nodes' clocks show, or a test cluster's clock.", schema: {$ref: "#/components/schemas/Time"}}
          content:
            application/json:
              schema:
                type: object
                required: [minute]
                additionalProperties: false
                properties: {minute: {$ref: "#/components/schemas/Time"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/releases/{minute}/counts:
    get:
      summary: Every listed key's row, in a fixed order (role analyst)
      description: NDJSON unless another format is asked for. Its since must lie within the release's day.
      parameters:
        - {name: error_parts, in: query, description: "Adds the part_ columns of the change or, without since, of the total.", schema: {type: boolean}}
        - {name: as_published, in: query, description: Keeps records hidden that were released after this minute., schema: {type: boolean, default: false}}
        - {name: with_minute, in: query, description: Puts the minute in each row., schema: {type: boolean, default: false}}
        - {name: minute, in: path, required: true, schema: {type: string}, example: latest}
        - $ref: "#/components/parameters/since"
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/search"
        - $ref: "#/components/parameters/without"
        - $ref: "#/components/parameters/fields"
        - $ref: "#/components/parameters/format"
      responses:
        "200": {$ref: "#/components/responses/Rows"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/releases/stream:
    get:
      summary: Releases as they are published, without gaps (role analyst)
      description: >-
        It starts at from, by default the next minute, and ends at to, by default never. It breaks if its node cannot reach the
        controller, or at a lost minute that may yet be restored. A range that holds a day which can still be imported gives 404.
      parameters:
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/to"
        - {name: rows, in: query, description: Send each release's rows before its marker., schema: {type: boolean}, example: true}
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/search"
        - $ref: "#/components/parameters/without"
        - $ref: "#/components/parameters/fields"
      responses:
        "200":
          description: Rows and markers. Blank lines are heartbeats.
          content:
            application/x-ndjson:
              schema:
                oneOf: [{$ref: "#/components/schemas/Row"}, {$ref: "#/components/schemas/Marker"}]
        default: {$ref: "#/components/responses/Problem"}
  /v1/counts:
    get:
      summary: One row, for any key at all (role analyst)
      parameters:
        - $ref: "#/components/parameters/minute"
        - $ref: "#/components/parameters/zone"
        - $ref: "#/components/parameters/since"
        - $ref: "#/components/parameters/fields"
        - $ref: "#/components/parameters/format"
      responses:
        "200":
          description: The row.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Row"}}
            application/x-ndjson: {schema: {$ref: "#/components/schemas/Row"}}
            text/csv: {}
            application/vnd.apache.parquet: {}
        default: {$ref: "#/components/responses/Problem"}
    post:
      summary: Rows, groups and the sum of up to 250,000 keys (role analyst)
      parameters:
        - $ref: "#/components/parameters/format"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [keys]
              additionalProperties: false
              properties:
                minute: {type: string, default: latest}
                since: {$ref: "#/components/schemas/Since"}
                zone: {$ref: "#/components/schemas/Zone"}
                group_by: {$ref: "#/components/schemas/GroupBy"}
                keys: {$ref: "#/components/schemas/Keys"}
            example: {minute: latest, since: "2026-03-06T04:00:00Z", group_by: [album], keys: [{track: hit, region: US, album: First}]}
      responses:
        "200": {$ref: "#/components/responses/Rows"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/ratio:
    get:
      summary: One key's estimate over another's, with an interval that allows for the caps (role analyst)
      parameters:
        - $ref: "#/components/parameters/minute"
        - $ref: "#/components/parameters/zone"
        - $ref: "#/components/parameters/since"
        - $ref: "#/components/parameters/fields"
        - {name: over.region, in: query, description: "The denominator's value of this field. Any field may follow over., and one must.", schema: {type: string}, example: SE}
        - $ref: "#/components/parameters/format"
      responses:
        "200":
          description: The ratio, or why it is withheld.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Ratio"}}
            application/x-ndjson: {schema: {$ref: "#/components/schemas/Ratio"}}
            text/csv: {}
            application/vnd.apache.parquet: {}
        default: {$ref: "#/components/responses/Problem"}
  /v1/series:
    get:
      summary: One key's rows through time (role analyst)
      description: By default to is the latest minute, and from the start of its day. They may span midnights.
      parameters:
        - $ref: "#/components/parameters/day"
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/to"
        - $ref: "#/components/parameters/zone"
        - {name: step, in: query, description: "Minutes, hours or days.", schema: {type: string, default: 1m}, example: 15m}
        - {name: per, in: query, description: "In place of step: a row for each such period, with its change. It divides a day, or is whole days, weeks or months: 1h, 7d, 1w, 1mo.", schema: {type: string}}
        - $ref: "#/components/parameters/fields"
        - $ref: "#/components/parameters/format"
      responses:
        "200": {$ref: "#/components/responses/Rows"}
        default: {$ref: "#/components/responses/Problem"}
    post:
      summary: Many keys' or groups' rows through time, with the options of GET (role analyst)
      parameters:
        - $ref: "#/components/parameters/format"
        - {name: error_parts, in: query, description: "With per and group_by: adds the part_ columns, from which intervals of sums follow.", schema: {type: boolean}}
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [keys]
              additionalProperties: false
              properties:
                day: {type: string}
                from: {type: string}
                to: {type: string}
                step: {type: string}
                per: {type: string}
                zone: {$ref: "#/components/schemas/Zone"}
                group_by: {$ref: "#/components/schemas/GroupBy"}
                keys: {$ref: "#/components/schemas/Keys"}
            example: {from: "2026-03-05", per: 1d, keys: [{track: hit, region: US}]}
      responses:
        "200": {$ref: "#/components/responses/Rows"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/movers:
    post:
      summary: Keys or groups ranked by how far they moved from one period to another (role analyst)
      parameters:
        - $ref: "#/components/parameters/format"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [keys, since]
              additionalProperties: false
              properties:
                minute: {type: string, default: latest}
                since: {$ref: "#/components/schemas/Since"}
                against: {description: "How much earlier the other period ends, or its last minute. By default it ends where this one starts.", type: string}
                zone: {$ref: "#/components/schemas/Zone"}
                group_by: {$ref: "#/components/schemas/GroupBy"}
                keys: {$ref: "#/components/schemas/Keys"}
            example: {since: 1h, keys: [{track: hit, region: US}]}
      responses:
        "200":
          description: Those that moved first, and larger movements first. Other formats have the rows alone.
          content:
            application/json:
              schema:
                type: object
                required: [minute, rows]
                properties:
                  minute: {$ref: "#/components/schemas/Time"}
                  rows: {type: array, items: {$ref: "#/components/schemas/Mover"}}
            application/x-ndjson: {schema: {$ref: "#/components/schemas/Mover"}}
            text/csv: {}
            application/vnd.apache.parquet: {}
        default: {$ref: "#/components/responses/Problem"}
  /v1/top:
    get:
      summary: The largest listed keys (role analyst)
      parameters:
        - $ref: "#/components/parameters/minute"
        - $ref: "#/components/parameters/zone"
        - $ref: "#/components/parameters/n"
        - $ref: "#/components/parameters/group_by"
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/search"
        - $ref: "#/components/parameters/without"
        - $ref: "#/components/parameters/fields"
        - $ref: "#/components/parameters/format"
      responses:
        "200": {$ref: "#/components/responses/Rows"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/risers:
    get:
      summary: The listed keys that rose most since an earlier minute (role analyst)
      description: Over several days, they rank a key that is confirmed on any of them. Under lookups = "listed", hidden counts rank as 0.
      parameters:
        - $ref: "#/components/parameters/minute"
        - $ref: "#/components/parameters/zone"
        - {name: since, in: query, required: true, schema: {$ref: "#/components/schemas/Since"}, example: "2026-03-06T04:00:00Z"}
        - $ref: "#/components/parameters/n"
        - $ref: "#/components/parameters/group_by"
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/search"
        - $ref: "#/components/parameters/without"
        - $ref: "#/components/parameters/fields"
        - $ref: "#/components/parameters/format"
      responses:
        "200": {$ref: "#/components/responses/Rows"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/catalogue:
    get:
      summary: What the stored catalogue holds (role analyst)
      responses:
        "200": {$ref: "#/components/responses/Catalogue"}
        default: {$ref: "#/components/responses/Problem"}
    post:
      summary: Replace the catalogue (role operator)
      description: It gives 409 if the first day that is counted with a catalogue is planned meanwhile. Send it again.
      parameters:
        - $ref: "#/components/parameters/ticket"
        - {name: field, in: query, description: The key field that it describes. By default the first., schema: {type: string}}
        - {name: split_artist, in: query, description: "What stands between several artists in one cell, or empty text for nothing. The other columns have such a parameter too.", schema: {type: string, default: "; "}}
        - {name: date_format, in: query, description: "For release dates that do not start with their year, such as M/d/yyyy.", schema: {type: string}}
        - {name: keep_spaces, in: query, description: Spaces around an id are part of it., schema: {type: boolean, default: false}}
        - $ref: "#/components/parameters/csv"
        - {name: names, in: query, description: "For the field or a column, its name in the body, as in track=isrc.", style: form, explode: true, schema: {type: object, additionalProperties: {type: string}}}
      requestBody:
        description: Records with the field and any of title, artist, album, label, released, artist_id and album_id. Several artists are a list in one, or have one each.
        required: true
        content:
          text/csv: {}
          application/x-ndjson: {}
          application/json:
            schema: {type: [array, object]}
            example: {track: hit, title: Paper Lanterns, artist: Low Tide, released: "2026-03-06"}
      responses:
        "200": {$ref: "#/components/responses/Catalogue"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/incidents:
    get:
      summary: The incidents that mark figures as incomplete (role analyst)
      parameters:
        - {name: key, in: query, description: "The fields of the one key that the reader copies, with commas between them.", schema: {type: string}}
      responses:
        "200":
          description: Those that can mark a key within the token's scope. A condition that names what the token may not see is left out.
          content:
            application/json:
              schema:
                type: object
                required: [incidents]
                properties:
                  incidents:
                    type: array
                    items:
                      type: object
                      required: [first_minute, last_minute, where]
                      properties:
                        first_minute: {$ref: "#/components/schemas/Time"}
                        last_minute: {$ref: "#/components/schemas/Time"}
                        where: {type: object, additionalProperties: {type: string}}
                        unrecorded: {type: string, description: "The catalogue's field, if its condition is left out because the token has no record of that value. No value with a record is meant."}
        default: {$ref: "#/components/responses/Problem"}
  /v1/days:
    get:
      summary: How far each day is published, for a reader who keeps a copy (role analyst)
      parameters:
        - {name: from, in: query, description: The first date., schema: {type: string}}
      responses:
        "200":
          description: The retained days that have a release, in order.
          content:
            application/json:
              schema:
                type: object
                required: [cluster, sees_ahead, expired_through, in_doubt, days]
                additionalProperties: false
                properties:
                  cluster: {description: Its id., type: string}
                  sees_ahead: {description: Whether no embargo binds the token., type: boolean}
                  expired_through: {description: The last date that is past the retention., type: [string, "null"]}
                  in_doubt: {description: The newest date of which a restore may yet bring back releases., type: [string, "null"]}
                  days:
                    type: array
                    items:
                      type: object
                      required: [first_minute, last_minute, ended, given_up, keys]
                      additionalProperties: false
                      properties:
                        first_minute: {$ref: "#/components/schemas/Time"}
                        last_minute: {$ref: "#/components/schemas/Time"}
                        ended: {description: False while the day is open or in doubt., type: boolean}
                        given_up: {description: "Whether a part of the day is lost, so that it cannot be read whole.", type: boolean}
                        keys:
                          description: The main key and then the rollups, without the watch list.
                          type: array
                          items:
                            type: object
                            required: [fields, minutes_per_release, from_catalogue, filtered_by]
                            additionalProperties: false
                            properties:
                              fields: {type: array, items: {type: string}}
                              minutes_per_release: {type: integer}
                              from_catalogue: {type: boolean}
                              filtered_by: {type: array, items: {type: string}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/catalogue/records:
    get:
      summary: The catalogue's records that the token may see (role analyst)
      parameters:
        - {name: after, in: query, description: The version of an earlier answer., schema: {type: string}}
      responses:
        "200":
          description: A line that describes the answer, and then one for each record.
          content:
            application/x-ndjson:
              schema:
                oneOf:
                  - type: object
                    required: [field, version, whole, released_up_to]
                    properties:
                      field: {type: [string, "null"]}
                      version: {type: string}
                      whole: {description: False if the records add to those of the earlier answer., type: boolean}
                      released_up_to: {description: The minute up to which embargoes have ended., type: string}
                  - {type: object, required: [id], additionalProperties: {type: string}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/catalogue/names:
    get:
      summary: Find the catalogue's artists, albums and labels, listed or not (role analyst)
      parameters:
        - {name: search, in: query, description: "Words of a name, or of an album's name and artist, in any case. Give this or name.", schema: {type: string}, example: tide}
        - {name: name, in: query, description: An exact name., schema: {type: string}}
        - {name: id, in: query, description: Chooses among those that have the name., schema: {type: string}}
        - {name: columns, in: query, description: "Any of artist, album and label, apart by commas. By default all.", schema: {type: string}}
        - {name: n, in: query, schema: {type: integer, minimum: 1, maximum: 100, default: 20}}
      responses:
        "200":
          description: The best matches first
          content:
            application/json:
              schema:
                type: object
                required: [names]
                properties:
                  names:
                    type: array
                    items:
                      type: object
                      required: [column, name, id, artists, labels]
                      properties:
                        column: {enum: [artist, album, label]}
                        name: {type: string}
                        id: {description: Null unless another has the same name., type: [string, "null"]}
                        artists: {description: Up to four of an album's., type: array, items: {type: string}}
                        labels: {description: Up to four of an artist's or an album's., type: array, items: {type: string}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/catalogue/update:
    post:
      summary: Add, change and withdraw records, wholly or not at all (role operator)
      description: It also takes the options with which POST /v1/catalogue reads its body, but for field.
      parameters:
        - $ref: "#/components/parameters/ticket"
      requestBody:
        description: Records as for POST /v1/catalogue. An id's records replace all that it had, and one whose withdrawn is true takes it out.
        required: true
        content:
          text/csv: {}
          application/x-ndjson: {}
          application/json:
            schema: {type: [array, object]}
            example: {track: b-side, title: Velvet Highway, artist: Low Tide, released: "2024"}
      responses:
        "200": {$ref: "#/components/responses/Catalogue"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/catalogue/remove:
    post:
      summary: Remove the catalogue (role operator)
      parameters:
        - $ref: "#/components/parameters/ticket"
        - {name: forget, in: query, description: Also give up the records that earlier days were counted with., schema: {type: boolean, default: false}}
      responses:
        "200": {$ref: "#/components/responses/Catalogue"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/privacy:
    get:
      summary: A day's public parameters (role analyst)
      parameters:
        - $ref: "#/components/parameters/day"
      responses:
        "200":
          description: The budget, the caps and the noise.
          content: {application/json: {schema: {$ref: "#/components/schemas/Privacy"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/privacy/budget:
    get:
      summary: The guarantee over a range of days (role analyst)
      description: By default all days so far. A day that has no plan yet gives 404.
      parameters:
        - {name: from, in: query, schema: {type: string, format: date}, example: "2026-03-05"}
        - {name: to, in: query, schema: {type: string, format: date}, example: "2026-03-06"}
      responses:
        "200":
          description: For a listener who was active on each day.
          content: {application/json: {schema: {$ref: "#/components/schemas/Budget"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/openapi.yaml:
    get:
      summary: This document (role analyst)
      responses:
        "200": {description: This document., content: {application/yaml: {}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/status:
    get:
      summary: The published minute, the lag, the nodes, and why a release is withheld (role operator)
      responses:
        "200":
          description: The cluster as its controller sees it.
          content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/verdicts:
    get:
      summary: A day's verdicts for each ingest token (role operator)
      parameters:
        - $ref: "#/components/parameters/day"
      responses:
        "200":
          description: Exact totals, which are not private.
          content: {application/json: {schema: {$ref: "#/components/schemas/Verdicts"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/ticket:
    get:
      summary: A ticket for one order (role operator)
      responses:
        "200":
          description: The ticket.
          content: {application/json: {schema: {type: object, required: [ticket], properties: {ticket: {type: string}}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/challenge:
    get:
      summary: What the commands sign with ca.key, while a halted cluster may have forgotten its tokens
      security: []
      responses:
        "200":
          description: At any other time the answer is 409.
          content: {application/json: {schema: {type: object, required: [cluster, nonce], properties: {cluster: {type: string}, nonce: {type: string}}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/{action}:
    post:
      summary: Change or inspect the cluster (role operator)
      description: The command hushcount admin makes these requests.
      parameters:
        - name: action
          in: path
          required: true
          schema:
            enum: [clock, add-node, drain, retire-certificates, retire-join-secrets, show-upgrade, finalize-upgrade, begin-maintenance, end-maintenance, show-maintenance, add-incident, remove-incident, list-incidents, check-import, show-trouble, give-up, give-up-days, list-removed-nodes, declare-lost, declare-moved, skip-store-check, take-over-store, declare-rehearsal, claim, begin, abandon-day, create-token, revoke-token, list-tokens, apply-config, show-config, audit-log]
          example: clock
        - $ref: "#/components/parameters/ticket"
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                now: {description: clock, $ref: "#/components/schemas/Time"}
                node: {description: "add-node: its id, host, port and zone. drain, give-up and retire-certificates: its id.", type: [object, string]}
                nodes: {description: "begin-maintenance and end-maintenance: their ids. To end-maintenance, none means all.", type: array, items: {type: string}}
                length: {description: "begin-maintenance: how long the mark lasts, such as PT1H", type: string}
                before: {description: "retire-certificates and retire-join-secrets: those that became valid earlier are refused", $ref: "#/components/schemas/Time"}
                even_in_use: {description: "retire-join-secrets: also if that cuts running nodes off", type: boolean}
                proof: {description: "claim: a signature of the challenge by admin/ca.key, which the commands make", type: string}
                from: {description: "take-over-store: the other_store_writer of the status. check-import: the first day.", type: [integer, string]}
                to: {description: "check-import: the last day", type: string, format: date}
                incident: {description: "add-incident and remove-incident: its firstMinute and lastMinute, counted from 1970, and where, the values of the lost events by field", type: object}
                shard: {description: declare-lost, type: integer}
                survivor: {description: declare-lost, type: string}
                gone: {description: "declare-lost and abandon-day: the nodes that show-trouble named. The order is refused once one is back.", type: array, items: {type: string}}
                halted: {description: "abandon-day: it is meant for a halt, and is refused once that is over", type: boolean}
                day: {description: abandon-day, type: string, format: date}
                token: {description: "create-token: its name, its role (ingest, analyst, monitor or operator), the sha256 of its secret and, if it is to end, the time when it expires. An analyst's may have a grant, with where (lists of values by name), sees_ahead and its rate in reads a second. With sign_on (issuer, client, group and perhaps claim and scopes) it is for that group's members, and its secret opens nothing. With where_from there (a claim by name), each person's claims give her scope, and the group may be left out.", type: object}
                name: {description: revoke-token, type: string}
                settings: {description: "apply-config: as show-config gives them.", type: object}
            example: {now: "2026-03-06T05:01:00Z"}
      responses:
        "200": {description: What was done., content: {application/json: {schema: {type: object}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/backups:
    get:
      summary: The closed days that can be backed up (role operator)
      responses:
        "200":
          description: Each day has a plan and one file for each counter shard.
          content:
            application/json:
              schema:
                type: object
                required: [cluster, counter_shards, days, counter_shards_by_day, releases_by_day]
                properties:
                  cluster: {type: string}
                  counter_shards: {description: Of the cluster's first day. No day has fewer., type: integer}
                  counter_shards_by_day: {type: object, additionalProperties: {type: integer}}
                  releases_by_day: {description: "A fingerprint of each day's releases, to tell whether a backup holds the same.", type: object, additionalProperties: {type: string}}
                  whole_releases_by_day: {description: "For a day that was cut back, the fingerprint that it will have if its end returns.", type: object, additionalProperties: {type: string}}
                  days: {type: array, items: {type: string, format: date}}
                  controller: {description: "The file with the settings, tokens, audit log and spent budget; null while the cluster is halted.", type: [string, "null"]}
        default: {$ref: "#/components/responses/Problem"}
  /v1/backups/{file}:
    get:
      summary: One file of a backup (role operator)
      parameters:
        - {name: file, in: path, required: true, description: "DAY.plan, DAY.SHARD for a counter shard, or the controller's file.", schema: {type: string}, example: 2026-03-05.plan}
      responses:
        "200": {description: "Encrypted for the cluster's ca.key, except TIME.editions, which lists the days that TIME.catalogue serves.", content: {application/octet-stream: {}}}
        default: {$ref: "#/components/responses/Problem"}
    post:
      summary: Restore one file of a backup, the day's plan first (role operator)
      description: >-
        The header Hushcount-File-Key carries the file's key, which hushcount admin restore derives from ca.key. With
        Hushcount-Keep-Own-Token set to true, the controller's file does not revoke the caller's token yet.
      parameters:
        - {name: file, in: path, required: true, description: "DAY.plan, DAY.SHARD for a counter shard, or the controller's file.", schema: {type: string}, example: 2026-03-05.plan}
      requestBody: {content: {application/octet-stream: {}}}
      responses:
        "200": {description: The cluster has it on a disk., content: {application/json: {schema: {type: object}}}}
        default: {$ref: "#/components/responses/Problem"}
  /metrics:
    get:
      summary: This node's metrics (role monitor)
      responses:
        "200": {description: Prometheus's text format., content: {text/plain: {}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sign-on:
    get:
      summary: The OpenID Connect providers at which people can sign in
      security: []
      responses:
        "200": {description: "Under providers, each one's issuer and client.", content: {application/json: {schema: {type: object}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sign-on/{step}:
    post:
      summary: A step towards an ID token, which serves as a bearer token
      security: []
      parameters:
        - name: step
          in: path
          required: true
          schema:
            enum: [start, finish, renew, start-device, finish-device]
          example: start-device
        - name: Hushcount-Sign-On
          in: header
          description: >-
            The step's parameters, encoded as a query is. Where there are several providers, issuer and client choose one.
            start takes redirect_uri. finish takes that, the code from the provider, and start's code_verifier and nonce.
            renew takes refresh_token, and finish-device takes device_code and code_verifier.
          schema: {type: string}
      responses:
        "200":
          description: >-
            start gives url, state, nonce and code_verifier, and start-device the answer of RFC 8628 with a code_verifier. The others give token,
            expires_in and perhaps refresh_token, or pending while nobody has answered a device's request (with slow_down, ask less often).
          content: {application/json: {schema: {type: object}}}
        default: {$ref: "#/components/responses/Problem"}
  /healthz:
    get:
      summary: Whether the process answers
      security: []
      responses:
        "200": {description: It does., content: {application/json: {}}}
  /readyz:
    get:
      summary: Whether this node has reached the cluster and caught up after its start
      security: []
      parameters:
        - {name: sound, in: query, description: "Also fail while this node is impaired and a peer is not.", schema: {type: boolean}}
      responses:
        "200": {description: "It has. Its warnings may name memory_nearly_full, memory_full, disk_nearly_full and clock_wrong.", content: {application/json: {}}}
        default: {$ref: "#/components/responses/Problem"}
  /:
    get:
      summary: The dashboard
      security: []
      responses:
        "200": {description: Its page., content: {text/html: {}}}
  /assets/{file}:
    get:
      summary: The dashboard's files
      security: []
      parameters:
        - {name: file, in: path, required: true, schema: {type: string}, example: uPlot.min.css}
      responses:
        "200": {description: The file., content: {text/css: {}, text/javascript: {}, image/svg+xml: {}}}
        default: {$ref: "#/components/responses/Problem"}
components:
  securitySchemes:
    token: {type: http, scheme: bearer}
  parameters:
    ticket: {name: Hushcount-Ticket, in: header, description: "From /v1/ticket. With it the order acts at most once, and gets 412 if it is overtaken or late.", schema: {type: string}}
    minute: {name: minute, in: query, description: "A minute's start, or latest.", schema: {type: string, default: latest}, example: "2026-03-06T05:00:00Z"}
    since: {name: since, in: query, description: Adds the change since this earlier minute., schema: {$ref: "#/components/schemas/Since"}, example: "2026-03-06T04:00:00Z"}
    zone: {name: zone, in: query, schema: {$ref: "#/components/schemas/Zone"}, example: UTC}
    day: {name: day, in: query, description: "A day, in UTC unless a series has a zone.", schema: {type: string, format: date}, example: "2026-03-06"}
    from: {name: from, in: query, description: A time in the first minute., schema: {type: string}, example: "2026-03-06T04:00:00Z"}
    to: {name: to, in: query, description: "A time in the last minute, or latest.", schema: {type: string}, example: latest}
    n: {name: n, in: query, description: "An answer has at most 10,000 rows. A larger n is refused only if there are that many.", schema: {type: integer, minimum: 1, default: 10}, example: 5}
    key: {name: key, in: query, description: "The fields of a rollup, with commas between.", schema: {type: string}, example: "track,region"}
    group_by: {name: group_by, in: query, description: "Key fields or the catalogue's columns, with commas between. The rows are then sums, for each group that has a listed key.", schema: {type: string}}
    search: {name: search, in: query, description: "Words that must all occur in the fields, title, artist, album or label, whatever the case, accents and apostrophes.", schema: {type: string}, example: hit}
    without: {name: without, in: query, description: "Columns of the catalogue, apart by commas, that must tell nothing of the track.", schema: {type: string}}
    csv: {name: csv, in: query, description: "The habits of a CSV body, apart by commas: spare-separator, backslashes, backslash-quotes, restore or as-written.", schema: {type: string}}
    format: {name: format, in: query, schema: {enum: [json, ndjson, csv, parquet]}}
    fields:
      name: fields
      in: query
      description: A value for each field of a key in a look-up, and for any of them in a listing. The catalogue's columns filter a listing, and in place of the track they make a look-up the sum of their tracks.
      style: form
      explode: true
      schema: {type: object, additionalProperties: {type: string}}
      example: {track: hit, region: US}
  responses:
    Problem:
      description: An RFC 9457 problem. With 429 and 503 comes Retry-After.
      content:
        application/problem+json:
          schema:
            type: object
            required: [type, title, status, detail]
            additionalProperties: false
            properties:
              type: {type: string}
              title: {type: string}
              status: {type: integer}
              detail: {type: string}
              results: {description: Of a request with events to send again., type: array, items: {$ref: "#/components/schemas/Result"}}
    Catalogue:
      description: It has no rows if there is none.
      content:
        application/json:
          schema:
            type: object
            required: [field, columns, rows, stored]
            additionalProperties: false
            properties:
              field: {type: [string, "null"]}
              columns: {type: array, items: {enum: [title, artist, album, label, released, artist_id, album_id]}}
              rows: {description: Null for a token with a scope., type: [integer, "null"]}
              where: {description: "The token's scope, if it has one.", type: object, additionalProperties: {type: array, items: {type: string}}}
              stored: {type: [string, "null"], format: date-time}
              warnings: {type: array, items: {type: string}, description: After a replacement. Cells that may mean something else than they were read as.}
    Rows:
      description: Rows. Only JSON has the members beside them.
      headers:
        Hushcount-Minute: {description: The release that was read., schema: {$ref: "#/components/schemas/Time"}}
        Hushcount-Counts: {description: It is listeners if per_key is 1 on every day that is read., schema: {enum: [events, listeners]}}
        Hushcount-Rollup: {description: Given if the answer is a rollup's latest release and the cluster has a later one., schema: {enum: [hourly, daily]}}
        Hushcount-Latest: {description: That later release., schema: {$ref: "#/components/schemas/Time"}}
      content:
        application/json:
          schema:
            type: object
            required: [rows]
            additionalProperties: false
            properties:
              minute: {$ref: "#/components/schemas/Time"}
              sum: {$ref: "#/components/schemas/Row"}
              rows: {type: array, items: {$ref: "#/components/schemas/Row"}}
        application/x-ndjson: {schema: {$ref: "#/components/schemas/Row"}}
        text/csv: {}
        application/vnd.apache.parquet: {}
  schemas:
    Bookmarks:
      type: object
      required: [places]
      properties:
        places:
          type: array
          items:
            type: object
            required: [reader, partition, log, offset]
            properties:
              reader: {type: string, maxLength: 64}
              partition: {type: integer}
              log: {type: string, maxLength: 64, description: Tells a partition from an earlier one of its name.}
              offset: {type: integer, description: The first that was not read.}
    Since: {description: "A minute's start, a date, or a length of time before the release, such as 1h.", type: string}
    Zone: {description: "Of plain dates and of per's periods, such as America/New_York or -05:00. The default is UTC or, with per, the offset of from or else of to.", type: string}
    Time: {type: string, format: date-time}
    Text: {description: "Up to 1,024 bytes. An integer means its digits.", type: [string, integer], minLength: 1}
    Event:
      type: object
      required: [event_id, user, time]
      properties:
        event_id: {$ref: "#/components/schemas/Text"}
        user: {$ref: "#/components/schemas/Text"}
        time: {$ref: "#/components/schemas/Time"}
        track: {$ref: "#/components/schemas/Text"}
        region: {$ref: "#/components/schemas/Text"}
    Results:
      type: object
      required: [results]
      additionalProperties: false
      properties:
        results: {type: array, items: {$ref: "#/components/schemas/Result"}}
    Result:
      type: object
      required: [status]
      additionalProperties: false
      properties:
        status: {enum: [invalid, duplicate, late, early, capped, counted, retry]}
        minute: {$ref: "#/components/schemas/Time"}
        reason: {type: string}
        may_have_counted: {description: "Given for a late event of a day whose ids are erased, so that an earlier send may have counted.", const: true}
    Row:
      description: The key's fields, and its published count. Numbers are null for unlisted keys under lookups = "listed", and in a series on a day that a rollup of listeners lacks.
      type: object
      required: [count, stddev, low, high]
      additionalProperties: {description: "A field or label, or one of the catalogue's columns, which is left out where it says nothing.", type: string}
      properties:
        minute: {$ref: "#/components/schemas/Time"}
        count: {description: It may be negative., type: [integer, "null"]}
        stddev: {type: [number, "null"]}
        low: {description: "With high, a 95% interval for the capped count.", type: [integer, "null"]}
        high: {type: [integer, "null"]}
        estimate: {description: "Of the raw, uncapped count, on days with estimates.", type: [integer, "null"]}
        estimate_low: {description: "With estimate_high, a 95% interval for the raw count that allows for noise and bias.", type: [integer, "null"]}
        estimate_high: {description: Null also if the estimate is saturated., type: [integer, "null"]}
        refused_percent: {description: "The private share of events that the caps refused, in the key's group.", type: [integer, "null"]}
        saturated: {description: "The estimate could be several times off, and has no upper bound. From estimator_version 3 on, it and refused_percent are null.", type: [boolean, "null"]}
        change: {type: [integer, "null"]}
        change_stddev: {type: [number, "null"]}
        change_low: {type: [integer, "null"]}
        change_high: {type: [integer, "null"]}
        change_estimate: {description: Of the period's raw events. The next four are as for estimate., type: [integer, "null"]}
        change_estimate_low: {type: [integer, "null"]}
        change_estimate_high: {type: [integer, "null"]}
        change_refused_percent: {type: [integer, "null"]}
        change_saturated: {type: [boolean, "null"]}
        change_since: {$ref: "#/components/schemas/Time"}
        period_start: {description: "With per in a zone other than UTC: when the row's period starts there.", type: string, format: date-time}
        missing_minutes: {description: "How many minutes of the period asked for have no release, and so are not in the change: those before the cluster began, past the retention, abandoned or, with per, still to come.", type: integer}
        delayed: {description: "Whether many delayed events moved into the change's period or out of it. Null if one of its days has an estimator_version under 4.", type: [boolean, "null"]}
        delayed_as_of: {description: The last release whose events delayed takes in. It moves on until the lateness has passed., type: [string, "null"], format: date-time}
        counted_until: {description: "Of the watch list: the last minute whose events are in the row. Null before the watch.", type: [string, "null"], format: date-time}
        watched_minutes: {description: "Of the watch list: how many minutes of the period, or of the day so far, lie in the watch. With 0, nothing was measured.", type: [integer, "null"]}
        incomplete: {description: "Whether the total lacks events, by an incident or because a backlog came after its watch. Rows have this and the next once the cluster has an incident, and those of the watch list always.", type: boolean}
        change_incomplete: {description: The same for the change., type: boolean}
        listed: {type: boolean}
        unconfirmed: {description: "Whether noise alone may have listed this known key, so that rankings leave it out. Absent under lookups = listed, at an epsilon of 1e7 or more, and on days that 3.0.0 or earlier planned.", type: boolean}
        keys: {description: How many counts a sum or group adds up., type: integer}
        listed_only: {description: "Of a sum: whether it leaves out unlisted keys, and so may be too low. Absent where no sum can.", type: boolean}
    GroupBy: {description: "Key fields, the catalogue's columns, or labels that each key carries. The rows are then the groups.", type: array, maxItems: 8, items: {type: string}}
    Keys: {description: "A key may be repeated only for another group. A catalogue's column in place of the track stands for all such tracks, and gives 404 if there are none.", type: array, maxItems: 250000, items: {type: object, additionalProperties: {$ref: "#/components/schemas/Text"}}}
    Ratio:
      type: object
      required: [minute, ratio, ratio_low, ratio_high, numerator, denominator, delayed, incomplete]
      additionalProperties: false
      properties:
        minute: {$ref: "#/components/schemas/Time"}
        ratio: {type: [number, "null"]}
        ratio_low: {type: [number, "null"]}
        ratio_high: {type: [number, "null"]}
        numerator: {type: [integer, "null"], description: Its estimate of raw events.}
        denominator: {type: [integer, "null"]}
        withheld: {type: string, description: "Why there is no ratio, if there is none."}
        delayed: {type: boolean, description: Whether either figure has this mark.}
        incomplete: {type: boolean}
    Mover:
      description: A key's fields or a group's labels, and its events in two periods. They are estimates, unless listeners are counted or estimates are turned off. They are null if a period lacks a key or an estimate.
      type: object
      additionalProperties: {type: string}
      properties:
        movement: {description: period_events less earlier_events., type: [integer, "null"]}
        movement_low: {description: "With movement_high, a 95% interval. Null if a period is delayed or incomplete.", type: [integer, "null"]}
        movement_high: {type: [integer, "null"]}
        moved: {description: "True for those chosen at a false discovery rate of 5%. Null if a period is delayed or incomplete.", type: [boolean, "null"]}
        period_events: {type: [integer, "null"]}
        earlier_events: {type: [integer, "null"]}
        change_since: {$ref: "#/components/schemas/Time"}
        minute: {$ref: "#/components/schemas/Time"}
        earlier_minute: {$ref: "#/components/schemas/Time"}
        saturated: {description: "One period's estimate could be several times off. Null if a change is, or if nothing measured what the caps refused.", type: [boolean, "null"]}
        incomplete: {description: Whether an incident says that either period lacks events., type: boolean}
        delayed: {description: Whether many delayed events moved into either period or out of it., type: [boolean, "null"]}
        delayed_as_of: {description: The last release whose events delayed takes in., type: [string, "null"], format: date-time}
        counted_until: {description: "Of the watch list: the last minute whose events are in the row. Null before the watch.", type: [string, "null"], format: date-time}
        watched_minutes: {description: "Of the watch list: how many minutes of the period, or of the day so far, lie in the watch. With 0, nothing was measured.", type: [integer, "null"]}
        earlier_watched_minutes: {description: "The same for the earlier period. If the two differ, the watch alone can explain the movement.", type: [integer, "null"]}
    Marker:
      description: Ends a minute of the stream.
      type: object
      required: [release, published]
      additionalProperties: false
      properties:
        release: {$ref: "#/components/schemas/Time"}
        published: {description: False for a minute that will never have a release., type: boolean}
        rows: {type: integer}
    KeyNoise:
      type: object
      required: [key, share, caps, floor, min_stddev, max_stddev, min_threshold, max_threshold]
      properties:
        key: {type: array, items: {type: string}}
        share: {type: number}
        caps:
          type: object
          additionalProperties: false
          properties:
            points: {type: integer}
            per_key: {type: integer}
            per_hour: {type: [integer, "null"]}
            repeats: {enum: [squared, spaced, exact]}
            self_set: {description: "Whether the caps followed from the day before, and pace heavy listeners.", type: boolean}
        floor: {type: integer}
        min_stddev: {description: Over the day's minutes. The watch list gives its largest here too., type: number}
        max_stddev: {type: number}
        min_threshold: {description: The published count at which a key becomes listed., type: integer}
        max_threshold: {type: integer}
        from_catalogue: {description: "The fields that the day's catalogue gives. A plain rollup has none of these four members.", type: array, items: {type: string}}
        filtered_by: {description: The fields of its filter., type: array, items: {type: string}}
        types: {description: "The types of event that it counts, if it is filtered by type.", type: array, items: {type: string}}
        publish: {description: The watch list has the last., enum: [minutely, hourly, daily, watched]}
    Privacy:
      $ref: "#/components/schemas/KeyNoise"
      required: [day, epsilon, delta, lookups, rollups]
      unevaluatedProperties: false
      properties:
        day: {type: string, format: date}
        epsilon: {type: number}
        delta: {type: number}
        lookups: {enum: [any, listed]}
        estimate:
          type: object
          additionalProperties: false
          properties:
            share: {description: Of the budget. It is 0 on a day without estimates., type: number}
            by: {type: array, items: {type: string}}
        rollups: {type: array, items: {$ref: "#/components/schemas/KeyNoise"}}
        known_keys:
          description: Whether keys that were public before the day, such as the day before's, are listed below the thresholds and the floor.
          type: boolean
        preferred_keys:
          description: Whether the last 30% of each listener's points were kept for the day before's largest keys. Only a day that 3.0.0 planned can say so.
          type: boolean
        known_key_stddevs:
          description: The standard deviations from which a known main key is listed, if it was not listed the day before and is no new release. Only days that 4.0.0 or later planned with known keys have it.
          type: number
        mean_price:
          description: Over 1 on a day with prices by key, whose points were multiplied by it. The noise and thresholds here are those of a key of price 1, and each row has its own `stddev`.
          type: number
        paced: {description: "Whether heavy listeners are thinned, so that their points last until midnight.", type: boolean}
        caps_may_rise: {description: Whether the caps can rise within this day., type: boolean}
        rises:
          description: The rises of the main key's caps so far. `caps` has those that the day began with.
          type: array
          items:
            type: object
            properties:
              from: {type: string, format: date-time}
              points: {type: integer}
              per_key: {type: integer}
        cap_rule_version: {description: A day keeps the rules that it began with., type: integer}
        estimator_version: {type: integer}
        lateness_seconds: {type: integer}
        accepts_whole_day: {description: "Present if older events count too while their own UTC day is open.", type: boolean}
        earliness_seconds: {type: integer}
    Budget:
      type: object
      required: [from, to, days, epsilon, delta, complete, unrecorded_days, days_on_operators_word]
      additionalProperties: false
      properties:
        from: {type: string, format: date}
        to: {type: string, format: date}
        days: {type: integer}
        epsilon: {type: number}
        delta: {type: number}
        ceiling: {description: "The most that a day's budget can ever be set to, if the cluster was created with that.", type: object, properties: {epsilon: {type: number}, delta: {type: number}, window: {description: "The most that any so many days in a row add up to.", type: object, properties: {epsilon: {type: number}, days: {type: integer}}}}}
        complete: {type: boolean, description: "If false, epsilon and delta may be too small."}
        unrecorded_days:
          type: array
          description: Days that a lost cluster may have published, under settings that were lost with it.
          items: {type: string, format: date}
        days_on_operators_word:
          type: array
          description: Days that were published twice, each time under a whole budget, if an operator's order was wrong.
          items: {type: string, format: date}
    Status:
      type: object
      required: [published_minute, lag_seconds, withheld, nodes, problems]
      properties:
        published_minute: {type: [string, "null"], format: date-time}
        backed_up_minute: {description: "The newest release that the object store holds whole, if the settings name a store.", type: string, format: date-time}
        other_store_writer: {description: "Present while the store's folder belongs to another run of this cluster, with that writer's generation.", type: integer}
        lag_seconds: {description: Since the end of the oldest unpublished minute., type: number}
        oldest_report_seconds: {description: How old the news of some node may be., type: [number, "null"]}
        withheld:
          type: [object, "null"]
          required: [minute, reason, shards, remedy, halted]
          properties:
            minute: {$ref: "#/components/schemas/Time"}
            reason: {type: string}
            shards: {type: array, items: {type: string}}
            remedy: {type: string}
            halted: {description: Whether events are refused too., type: boolean}
        nodes: {type: array, items: {type: object, required: [id, state, version]}}
        problems: {type: array, items: {type: string}}
    Verdicts:
      type: object
      required: [day, rows, missing_nodes, losses]
      additionalProperties: false
      properties:
        day: {type: string, format: date}
        losses: {description: "A sentence for each crash, emptied disk or former node that may have taken verdicts of the day with it.", type: array, items: {type: string}}
        missing_nodes: {description: "Nodes that did not answer, whose verdicts are left out.", type: array, items: {type: string}}
        rows:
          type: array
          items:
            type: object
            required: [source, invalid, duplicate, late, early, capped, counted, retry]
            properties: {source: {type: string}}
            additionalProperties: {type: integer}
