-- The tables of every export, which only their owner reads. Layout fills in the names in double braces.

-- The terms of one key's figure in one period that add up over keys and days. `whole` is false in the views that lack unlisted keys.
CREATE TYPE hushcount_parts AS (
    key text[], first_minute timestamptz, last_minute timestamptz, whole boolean, incomplete boolean, delayed boolean,
    listeners boolean, unmeasured boolean, count bigint, stddev float8, roundings integer, estimate bigint, variance float8,
    bias_down float8, upper_variance float8, upper_bias float8, early float8, early_variance float8, late float8, untimed float8,
    weight float8, refused_weight float8, unbounded boolean, guess boolean, withholds_guess boolean,
    missing_minutes integer,
    -- Those of the key's values that the events carried. Two keys that differ only in names from the catalogue can share events.
    event_values text[],
    -- The values beside the track, such as its region.
    other_values text[],
    -- Those that the sum is meant to cover, if hushcount_in has named them.
    named_values text[]);

-- `estimated` is true if the figure estimates all events, with both ends of its interval. `days` counts the UTC days of its rows,
-- and `missing_minutes` their minutes without a release.
CREATE TYPE hushcount_figure AS (figure bigint, low bigint, high bigint, quality text, estimated boolean, days integer, missing_minutes integer);

CREATE TYPE hushcount_quotient AS (ratio float8, low float8, high float8, delayed boolean, withheld text);

-- Its one row is the cursor. Every transaction of an exporter starts by locking it.
CREATE TABLE hushcount_export (
    layout text NOT NULL,
    -- The newest release that has been dealt with, and the newest that had the key.
    last_minute timestamptz,
    last_release timestamptz,
    catalogue_version text,
    -- Embargoes have ended up to this minute. It is written as in the catalogue, so a date sorts before its minutes.
    released_up_to text COLLATE "C",
    revision integer,
    cluster text,
    -- The start of the first day that the tables are meant to have.
    first_day timestamptz,
    latest_is_stale boolean NOT NULL DEFAULT false,
    -- Whether the events themselves carried the key's artist, label or the like on every day.
    names_from_events boolean,
    -- Whether the token that copied the catalogue did.
    sees_ahead boolean);

-- The hours and days that have been copied. `copied_at` was the cluster's latest release then, and dates their marks of delays.
CREATE TABLE hushcount_periods (
    kind text, first_minute timestamptz, last_minute timestamptz NOT NULL, copied_at timestamptz NOT NULL,
    -- The token may see other keys of it than it did then.
    stale boolean NOT NULL DEFAULT false,
    -- It was copied after the last look at the catalogue, so perhaps under a newer one.
    unchecked boolean NOT NULL DEFAULT true,
    PRIMARY KEY (kind, first_minute));

-- Who may read. A row without a label gives every key, and a role's rows add up.
CREATE TABLE readers (reader regrole NOT NULL, label text, see_ahead boolean NOT NULL DEFAULT false);

-- The records that are out lie apart, so that their indexes and statistics hold nothing of the others. CatalogueCopy pads those.
CREATE TABLE catalogue_rows (
    {{item}} text COLLATE "C" NOT NULL,
    title text, artist text, album text, label text, released text COLLATE "C", artist_id text, album_id text,
    embargoed boolean NOT NULL) PARTITION BY LIST (embargoed);
CREATE TABLE catalogue_out PARTITION OF catalogue_rows FOR VALUES IN (false);
CREATE TABLE catalogue_ahead PARTITION OF catalogue_rows FOR VALUES IN (true);
CREATE INDEX ON catalogue_rows ({{item}});
CREATE INDEX ON catalogue_rows (label);

-- A null stands for any value of its field.
CREATE TABLE incident_rows ({{conditions}}, first_minute timestamptz NOT NULL, last_minute timestamptz NOT NULL);

-- FigureRows writes these columns, in this order.
CREATE TABLE latest_rows (
    {{key_columns}}, first_minute timestamptz NOT NULL, last_minute timestamptz NOT NULL,
    figure bigint, low bigint, high bigint, quality text NOT NULL,
    missing_minutes integer, delayed boolean, delayed_as_of timestamptz, listeners boolean, unmeasured boolean,
    count bigint, stddev float8, part_roundings integer, part_estimate bigint, part_variance float8, part_bias_down float8,
    part_upper_variance float8, part_upper_bias float8, part_early float8, part_early_variance float8, part_late float8,
    part_untimed float8, part_weight float8, part_refused_weight float8,
    part_unbounded boolean, part_guess boolean, part_withholds_guess boolean);
CREATE TABLE hourly_rows (LIKE latest_rows);
CREATE TABLE daily_rows (LIKE latest_rows);
CREATE INDEX ON latest_rows ({{leading}});
CREATE INDEX ON hourly_rows ({{leading}}, first_minute);
CREATE INDEX ON hourly_rows (first_minute);
CREATE INDEX ON daily_rows ({{leading}}, first_minute);
CREATE INDEX ON daily_rows (first_minute);

-- Without a policy, a broad grant such as ON ALL TABLES gives no row of these. Their owner is not bound.
ALTER TABLE hushcount_periods ENABLE ROW LEVEL SECURITY;
ALTER TABLE readers ENABLE ROW LEVEL SECURITY;
ALTER TABLE catalogue_rows ENABLE ROW LEVEL SECURITY;
ALTER TABLE catalogue_out ENABLE ROW LEVEL SECURITY;
ALTER TABLE catalogue_ahead ENABLE ROW LEVEL SECURITY;
ALTER TABLE incident_rows ENABLE ROW LEVEL SECURITY;
ALTER TABLE latest_rows ENABLE ROW LEVEL SECURITY;
ALTER TABLE hourly_rows ENABLE ROW LEVEL SECURITY;
ALTER TABLE daily_rows ENABLE ROW LEVEL SECURITY;
